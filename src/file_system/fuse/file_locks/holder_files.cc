#include "fuse/file_locks/holder_files.h"

#include <algorithm>

namespace wutong::fuse {
namespace {

using UsersByInode = std::map<fs::InodeNumber, std::vector<FileWriters::User>>;

// No request names the process that stores through a mapping, which it may have inherited.
Task<UsersByInode> FindUsers(HandlerContext& context, const FileWriters& writers, uint64_t device,
                             std::vector<fs::InodeNumber> inodes) {
  UsersByInode users;
  std::set<FileIdentity> mappable_files;
  std::map<FileIdentity, fs::InodeNumber> inodes_by_file;
  for (const fs::InodeNumber inode : inodes) {
    users[inode] = writers.ListUsers(inode);
    const InodePointer record = context.policy.inodes.FindRecord(FuseNodeId{inode});
    if (!record || !writers.GetMappableFiles().contains(inode)) continue;
    const FileIdentity file{device, record->GetAttributes().serial_number};
    mappable_files.insert(file);
    inodes_by_file[file] = inode;
  }
  if (mappable_files.empty()) co_return users;
  const std::vector<FileWriter> mappers =
      co_await context.processes.FindFileWriters(std::move(mappable_files));
  for (const FileWriter& mapper : mappers) {
    users[inodes_by_file.at(mapper.file)].push_back(
        {.process_id = mapper.process_id, .may_map = true, .is_mapping = mapper.is_mapping});
  }
  co_return users;
}

Task<std::set<ThreadId>> FindHolders(ProcessInspector& processes,
                                     std::vector<std::shared_ptr<LockProcesses>> locks,
                                     std::vector<ThreadId> candidate_ids) {
  std::erase_if(locks, [](const auto& lock) { return lock->users.is_gateway; });
  std::vector<FileUsers> users;
  for (const std::shared_ptr<LockProcesses>& lock : locks) {
    users.emplace_back(lock->users).includes_exited = true;
  }
  users = co_await processes.SelectFileUsers(std::move(users), std::move(candidate_ids));
  std::set<ThreadId> holder_ids;
  for (const FileUsers& selected : users) {
    holder_ids.insert(selected.process_ids.begin(), selected.process_ids.end());
  }
  for (const std::shared_ptr<LockProcesses>& lock : locks) {
    holder_ids.insert(lock->closer_ids.begin(), lock->closer_ids.end());
  }
  co_return holder_ids;
}

// The mapping of such stores can have ended.
bool MayHaveUncommittedStores(const HandlerContext& context, fs::InodeNumber inode) {
  const InodePointer record = context.policy.inodes.FindRecord(FuseNodeId{inode});
  return record && record->was_written_back &&
         (record->writeback_count > 0 || context.file_system.HasUncommittedChanges(inode));
}

}  // namespace

Task<HolderFiles> SelectHolderFiles(HandlerContext& context, FileWriters& writers, uint64_t device,
                                    std::vector<std::shared_ptr<LockProcesses>> locks,
                                    std::vector<fs::InodeNumber> inodes) {
  const UsersByInode users_by_inode =
      co_await FindUsers(context, writers, device, std::move(inodes));
  // Each list starts with the process itself, and is empty if that has exited unobserved.
  std::map<ThreadId, std::vector<ThreadId>> ancestors_by_process;
  std::set<ThreadId> candidate_ids;
  for (const auto& [inode, users] : users_by_inode) {
    for (const FileWriters::User& user : users) {
      const auto [ancestors, is_new] = ancestors_by_process.try_emplace(user.process_id);
      if (!is_new) continue;
      ancestors->second = co_await writers.ReadAncestors(user.process_id);
      candidate_ids.insert(ancestors->second.begin(), ancestors->second.end());
    }
  }
  const std::set<ThreadId> holder_ids = co_await FindHolders(
      context.processes, std::move(locks), {candidate_ids.begin(), candidate_ids.end()});
  const auto is_holder = [&](ThreadId process_id) { return holder_ids.contains(process_id); };

  HolderFiles files;
  for (const auto& [inode, users] : users_by_inode) {
    bool has_holder = false;
    bool may_holder_map = false;
    bool has_other_writer = false;
    bool has_other_mapper = false;
    for (const FileWriters::User& user : users) {
      const std::vector<ThreadId>& ancestor_ids = ancestors_by_process.at(user.process_id);
      if (is_holder(user.process_id) || std::ranges::any_of(ancestor_ids, is_holder)) {
        has_holder = true;
        may_holder_map |= user.may_map;
      } else if (!ancestor_ids.empty()) {
        has_other_writer |= user.has_written;
        has_other_mapper |=
            user.is_mapping || (user.may_map && MayHaveUncommittedStores(context, inode));
      }
    }
    // Dropping the holder's dirty pages then loses no write of the other process.
    if (may_holder_map && !context.file_system.HasUncommittedChanges(inode))
      has_other_writer = false;
    if (has_holder && !has_other_writer && !has_other_mapper) {
      files.unshared_inodes.insert(inode);
    } else if (may_holder_map) {
      files.shared_mappable_inodes.insert(inode);
    }
  }
  co_return files;
}

}  // namespace wutong::fuse
