#include "fs/files/open_file_table.h"

namespace wutong::fs {

HandleId OpenFileTable::AddHandle(InodeNumber inode, bool is_writable) {
  std::shared_ptr<OpenFile>& file = files_[inode];
  if (!file) file = std::make_shared<OpenFile>();
  file->inode = inode;
  ++file->handle_count;
  handles_[++last_handle_id_] =
      std::make_shared<Handle>(Handle{file, is_writable, false, file->failure_count});
  return last_handle_id_;
}

bool OpenFileTable::RemoveHandle(HandleId id) {
  const std::shared_ptr<OpenFile> file = handles_.extract(id).mapped()->file;
  if (--file->handle_count > 0) return false;
  buffered_bytes_ -= std::exchange(file->accounted_bytes, 0);
  files_.erase(file->inode);
  return true;
}

std::shared_ptr<Handle> OpenFileTable::FindHandle(HandleId id) const {
  const auto handle = handles_.find(id);
  return handle == handles_.end() ? nullptr : handle->second;
}

std::shared_ptr<OpenFile> OpenFileTable::FindFile(InodeNumber inode) const {
  const auto file = files_.find(inode);
  return file == files_.end() ? nullptr : file->second;
}

void OpenFileTable::UpdateBuffers(OpenFile& file, wal::Sequence durable_sequence) {
  while (!file.logged.empty() && file.logged.front().first <= durable_sequence) {
    file.logged.pop_front();
  }
  if (file.pending_create && file.pending_create->sequence <= durable_sequence) {
    file.pending_create.reset();
  }
  if (file.truncation_sequence <= durable_sequence) file.truncation_sequence = 0;
  if (file.handle_count == 0) return;
  size_t byte_count = file.dirty.GetMemoryUsage() + file.uploading.GetMemoryUsage();
  for (const auto& [sequence, data] : file.logged) byte_count += data.GetMemoryUsage();
  buffered_bytes_ += byte_count - std::exchange(file.accounted_bytes, byte_count);
}

void OpenFileTable::FailFile(OpenFile& file, int posix_errno) {
  file.dirty = {};
  file.uploading = {};
  file.written_windows.clear();
  file.FailWritableHandles(posix_errno);
  UpdateBuffers(file, 0);
}

void OpenFileTable::RecordLostLock(HandleId id) {
  const std::shared_ptr<Handle> handle = FindHandle(id);
  if (!handle) return;
  handle->has_lost_lock = handle->file->has_lost_lock = true;
  handle->file->FailWritableHandles(EIO);
}

void OpenFileTable::RollBack(wal::Sequence last_sequence) {
  for (const auto& [inode, file] : files_) {
    UpdateBuffers(*file, last_sequence);
    ByteRanges uncommitted;
    for (const auto& [sequence, data] : std::exchange(file->logged, {})) {
      uncommitted.InsertFrom(data);
    }
    uncommitted.InsertFrom(std::exchange(file->uploading, {}));
    uncommitted.InsertFrom(file->dirty);
    file->dirty = std::move(uncommitted);
    // Sequence numbers restart with each incarnation.
    if (file->pending_create) file->pending_create->sequence = UINT64_MAX;
    if (file->truncation_sequence != 0) file->truncation_sequence = UINT64_MAX;
    file->last_sequence = 0;
    file->is_listed_in_log = false;
    file->is_uploading_in_background = false;
    file->needs_revalidation =
        file->pending_create || file->truncation_sequence != 0 || !file->dirty.IsEmpty();
    file->has_lost_lock = file->has_lost_lock && file->needs_revalidation;
  }
}

}  // namespace wutong::fs
