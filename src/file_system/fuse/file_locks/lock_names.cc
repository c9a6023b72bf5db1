#include "fuse/file_locks/lock_names.h"

#include <algorithm>
#include <array>

#include "base/bit_mixing.h"

namespace wutong::fuse {
namespace {

constexpr size_t kMaxRecentNameCount = 16384;
// 2 MiB. After a million evicted names, 2% of other removals commit files needlessly.
constexpr size_t kFilterBitCount = size_t{1} << 24;
constexpr size_t kBitsPerName = 4;

std::array<size_t, kBitsPerName> ComputeBitIndexes(fs::InodeNumber directory,
                                                   const std::string& name, ThreadId process_id) {
  uint64_t hash =
      MixBits(EntryKey{FuseNodeId{directory}, name}.ComputeHash()) + std::to_underlying(process_id);
  std::array<size_t, kBitsPerName> indexes{};
  for (size_t& index : indexes) {
    hash += kGoldenRatio;
    index = MixBits(hash) % kFilterBitCount;
  }
  return indexes;
}

}  // namespace

void LockNames::RecordExclusiveName(const Request& request, fs::InodeNumber directory,
                                    const std::string& name, fs::InodeNumber inode) {
  RecordRemovedName(directory, name);  // A peer may have removed an earlier one.
  InsertCreation({directory, name},
                 {.inode = inode,
                  .time = request.start_time,
                  .process_id = context_.processes.FindProcessId(request.call->thread_id),
                  .is_exclusive = true});
}

void LockNames::RecordRenamedName(const Request& request, fs::InodeNumber directory,
                                  const std::string& name, fs::InodeNumber inode) {
  std::optional<Creation> creation = ExtractCreation({directory, name});
  if (!creation) {
    creation = {.time = request.start_time,
                .process_id = context_.processes.FindProcessId(request.call->thread_id)};
  }
  creation->inode = inode;
  InsertCreation({directory, name}, *creation);
}

void LockNames::RecordRemovedName(fs::InodeNumber directory, const std::string& name) {
  std::ignore = ExtractCreation({directory, name});
}

Task<> LockNames::CommitBeforeRemoval(Removal removal) {
  TimePoint time = TimePoint::max();
  std::set<ThreadId> holder_ids;
  for (std::string& name : removal.names) {
    for (const Creation& creation : FindCreations({removal.directory, std::move(name)})) {
      time = std::min(time, creation.time);
      holder_ids.insert(creation.process_id);
    }
  }
  if (holder_ids.empty()) co_return;
  std::set<fs::InodeNumber> inodes = guarded_writes_.ListChangedFiles(time);
  inodes.erase(removal.omitted_inode);
  if (inodes.empty()) co_return;

  std::vector<std::shared_ptr<void>> kernel_locks;
  kernel_locks.reserve(removal.kernel_locked_inodes.size());
  for (const fs::InodeNumber inode : removal.kernel_locked_inodes) {
    kernel_locks.push_back(guarded_writes_.RecordKernelLock(inode));
  }
  GuardedWrites::PendingCommits commits = co_await guarded_writes_.CommitFiles(std::move(inodes));
  commits = co_await guarded_writes_.WaitForLeaseRenewal(std::move(commits));
  if (commits.empty()) co_return;
  // The remover can be a command such as rm(1), whose parent is the holder.
  const ThreadId remover_id = context_.processes.FindProcessId(removal.thread_id);
  if (holder_ids.insert(remover_id).second) {
    const std::vector<ThreadId> ancestor_ids =
        co_await context_.processes.ListAncestors(remover_id);
    if (ancestor_ids.size() > 1) holder_ids.insert(ancestor_ids[1]);
  }
  std::set<fs::InodeNumber> holder_inodes;
  for (const ThreadId id : holder_ids)
    holder_inodes.merge(guarded_writes_.ListChangedFiles(time, id));
  std::erase_if(commits, [&](const auto& commit) { return !holder_inodes.contains(commit.first); });
  co_await guarded_writes_.WaitForCommits(std::move(commits));
}

Task<> LockNames::CommitBeforeRemovalByPeer(fs::InodeNumber inode) {
  std::set<fs::InodeNumber> inodes;
  for (const Creation& creation :
       std::ranges::subrange(creations_by_inode_.lower_bound({inode}),
                             creations_by_inode_.lower_bound({inode + 1}))) {
    inodes.merge(guarded_writes_.ListChangedFiles(creation.time));
  }
  inodes.erase(inode);
  std::ignore = co_await guarded_writes_.CommitFiles(std::move(inodes));
}

void LockNames::InsertCreation(Key key, const Creation& creation) {
  if (recent_names_.size() == kMaxRecentNameCount) {
    for (const auto& [old_key, old] :
         std::exchange(older_names_, std::exchange(recent_names_, {}))) {
      evicted_bits_.resize(kFilterBitCount);
      if (old.inode != 0) creations_by_inode_.erase(creations_by_inode_.find(old));
      for (const ThreadId process_id : {ThreadId::kInvisible, old.process_id}) {
        for (const size_t index : ComputeBitIndexes(old_key.first, old_key.second, process_id)) {
          evicted_bits_[index] = true;
        }
      }
    }
  }
  if (creation.inode != 0) creations_by_inode_.insert(creation);
  recent_names_.emplace(std::move(key), creation);
}

std::optional<LockNames::Creation> LockNames::ExtractCreation(const Key& key) {
  auto entry = recent_names_.extract(key);
  if (!entry) entry = older_names_.extract(key);
  if (!entry) return std::nullopt;
  const Creation& creation = entry.mapped();
  if (creation.inode != 0) creations_by_inode_.erase(creations_by_inode_.find(creation));
  return creation;
}

std::vector<LockNames::Creation> LockNames::FindCreations(const Key& key) const {
  std::vector<Creation> creations;
  for (const std::map<Key, Creation>* names : {&recent_names_, &older_names_}) {
    if (const auto found = names->find(key); found != names->end()) creations = {found->second};
  }
  // A rename can have refreshed an evicted name.
  const bool is_exclusive = !creations.empty() && creations.front().is_exclusive;
  if (is_exclusive || !MayBeEvicted(key, ThreadId::kInvisible)) return creations;
  creations.emplace_back();
  for (const ThreadId process_id : writers_.ListProcesses()) {
    if (MayBeEvicted(key, process_id)) creations.push_back({.process_id = process_id});
  }
  return creations;
}

bool LockNames::MayBeEvicted(const Key& key, ThreadId process_id) const {
  return !evicted_bits_.empty() &&
         std::ranges::all_of(ComputeBitIndexes(key.first, key.second, process_id),
                             [this](size_t index) { return evicted_bits_[index]; });
}

}  // namespace wutong::fuse
