#include "fuse/file_locks/file_writers.h"

#include <algorithm>

namespace wutong::fuse {

void FileWriters::AddHandle(fs::InodeNumber inode, fs::HandleId handle, ThreadId opener_id,
                            bool is_mappable) {
  File& file = files_[inode];
  file.handles[handle] = {.opener_id = opener_id, .is_mappable = is_mappable};
  processes_by_id_[opener_id].inodes.insert(inode);
  if (!is_mappable) return;
  ++file.mappable_handle_count;
  file.has_new_mapper = true;
  mappable_inodes_.insert(inode);
}

void FileWriters::RemoveHandle(fs::InodeNumber inode, fs::HandleId handle) {
  const auto found = files_.find(inode);
  if (found == files_.end()) return;
  File& file = found->second;
  const auto removed = file.handles.extract(handle);
  if (!removed) return;
  if (const auto opener_id = removed.mapped().opener_id) RemoveReference(*opener_id, inode);
  file.mappable_handle_count -= removed.mapped().is_mappable;
  if (file.mappable_handle_count == 0) mappable_inodes_.erase(inode);
  if (!file.handles.empty()) return;
  for (const auto& [process_id, writer] : file.writers) RemoveReference(process_id, inode);
  files_.erase(found);
}

void FileWriters::RecordLock(fs::InodeNumber inode, fs::HandleId handle, ThreadId process_id) {
  files_[inode].handles[handle].locker_id = process_id;
}

ThreadId FileWriters::BeginChange(fs::InodeNumber inode, fs::HandleId handle, ThreadId thread_id) {
  File& file = files_[inode];
  file.handles.try_emplace(handle);
  if (!file.last_thread || file.last_thread->first != thread_id) {
    file.last_thread.emplace(thread_id, processes_.FindProcessId(thread_id));
  }
  const ThreadId process_id = file.last_thread->second;
  if (file.writers.size() > file.writers.count(process_id)) RemoveCommittedWriters(inode, file);
  const auto [writer, is_new] = file.writers.try_emplace(process_id);
  if (is_new) processes_by_id_[process_id].inodes.insert(inode);
  writer->second.handle = handle;
  ++writer->second.call_count;
  return process_id;
}

void FileWriters::EndChange(fs::InodeNumber inode, ThreadId process_id, bool has_written) {
  // The handle of a killed caller can have been closed.
  const auto file = files_.find(inode);
  if (file == files_.end() || !file->second.writers.contains(process_id)) return;
  Writer& writer = file->second.writers.at(process_id);
  --writer.call_count;
  writer.end_time = loop_.GetTime();
  writer.has_written |= has_written;
}

void FileWriters::RecordWriteBack(fs::InodeNumber inode) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  if (!file->second.writers.empty()) RemoveCommittedWriters(inode, file->second);
  if (!std::exchange(file->second.has_new_mapper, false)) return;
  // The exit of a mapper that has closed its descriptor does not wait for a commit.
  for (const auto& [id, handle] : file->second.handles) {
    if (handle.is_mappable && handle.opener_id &&
        processes_by_id_.at(*handle.opener_id).ancestor_ids.empty()) {
      tasks_.Spawn(SaveAncestors(*handle.opener_id));
    }
  }
}

void FileWriters::RecordFlush(fs::InodeNumber inode, TimePoint start_time) {
  const auto file = files_.find(inode);
  if (file != files_.end()) RemoveWritersBefore(inode, file->second, start_time);
}

void FileWriters::RecordCommit(fs::InodeNumber inode) {
  const auto file = files_.find(inode);
  if (file != files_.end()) RemoveCommittedWriters(inode, file->second);
}

bool FileWriters::HasWritesOfIdleProcess(fs::InodeNumber inode) const {
  const auto file = files_.find(inode);
  return file != files_.end() && std::ranges::any_of(file->second.writers, [](const auto& item) {
           return item.second.has_written && item.second.call_count == 0;
         });
}

std::vector<FileWriters::User> FileWriters::ListUsers(fs::InodeNumber inode) const {
  std::vector<User> users;
  const auto file = files_.find(inode);
  if (file == files_.end()) return users;
  for (const auto& [id, handle] : file->second.handles) {
    if (!handle.opener_id) continue;
    users.push_back({.process_id = *handle.opener_id, .may_map = handle.is_mappable});
  }
  for (const auto& [process_id, writer] : file->second.writers) {
    users.push_back({.process_id = process_id, .has_written = writer.has_written});
  }
  return users;
}

bool FileWriters::IsWrittenWithoutLock(fs::InodeNumber inode) const {
  const auto found = files_.find(inode);
  if (found == files_.end()) return false;
  const File& file = found->second;
  std::set<ThreadId> locker_ids;
  std::set<fs::HandleId> locked_handles;
  for (const auto& [id, handle] : file.handles) {
    if (!handle.locker_id) continue;
    locker_ids.insert(*handle.locker_id);
    locked_handles.insert(id);
  }
  // NFS 3 clients share one descriptor without a lock, which must work for the next holder.
  if (!locker_ids.empty() && !file_system_.HasUncommittedChanges(inode) &&
      std::ranges::all_of(locker_ids, [this](ThreadId id) { return processes_.IsGateway(id); })) {
    return true;
  }
  const auto has_lock = [&](fs::HandleId handle, ThreadId process_id) {
    return locked_handles.contains(handle) || locker_ids.contains(process_id);
  };
  bool may_locker_write = false;
  for (const auto& [process_id, writer] : file.writers) {
    if (has_lock(writer.handle, process_id)) {
      may_locker_write = true;
    } else if (writer.has_written) {
      return true;
    }
  }
  for (const auto& [id, handle] : file.handles) {
    if (!handle.opener_id) continue;
    if (has_lock(id, *handle.opener_id)) {
      may_locker_write = true;
    } else if (handle.is_mappable) {
      return true;
    }
  }
  return !may_locker_write;
}

Task<std::vector<ThreadId>> FileWriters::ReadAncestors(ThreadId process_id) {
  std::vector<ThreadId> ancestor_ids = co_await processes_.ListAncestors(process_id);
  const auto process = processes_by_id_.find(process_id);
  if (process == processes_by_id_.end()) co_return ancestor_ids;
  if (!ancestor_ids.empty()) process->second.ancestor_ids = std::move(ancestor_ids);
  co_return process->second.ancestor_ids;
}

Task<> FileWriters::SaveAncestors(ThreadId thread_id) {
  const ThreadId process_id = processes_.FindProcessId(thread_id);
  if (processes_by_id_.contains(process_id)) std::ignore = co_await ReadAncestors(process_id);
}

void FileWriters::RemoveCommittedWriters(fs::InodeNumber inode, File& file) {
  if (!file_system_.HasUncommittedChanges(inode))
    RemoveWritersBefore(inode, file, TimePoint::max());
}

void FileWriters::RemoveWritersBefore(fs::InodeNumber inode, File& file, TimePoint time) {
  std::erase_if(file.writers, [&](const auto& item) {
    const auto& [process_id, writer] = item;
    if (writer.call_count > 0 || writer.end_time >= time) return false;
    RemoveReference(process_id, inode);
    return true;
  });
  if (file.writers.empty()) file.last_thread.reset();  // Its id can be reused.
}

void FileWriters::RemoveReference(ThreadId process_id, fs::InodeNumber inode) {
  std::multiset<fs::InodeNumber>& inodes = processes_by_id_.at(process_id).inodes;
  inodes.erase(inodes.find(inode));
  if (inodes.empty()) processes_by_id_.erase(process_id);
}

}  // namespace wutong::fuse
