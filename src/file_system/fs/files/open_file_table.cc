#include "fs/files/open_file_table.h"

namespace wutong::fs {
namespace {

// The share of the memory budget that one handle stands for. It takes about half of that.
constexpr size_t kBytesPerHandle = 2 * kKiB;

}  // namespace

Result<> OpenFile::CheckNoDroppedChanges() const {
  const auto has_lost_changes = [this](const auto& entry) {
    return entry.second->failure_count < last_drop_number;
  };
  if (std::ranges::any_of(writable_handles, has_lost_changes)) return MakePosixError(last_errno);
  return {};
}

OpenFileTable::OpenFileTable(size_t memory_budget_bytes)
    : max_handle_count_(std::max(memory_budget_bytes / kBytesPerHandle, kMaxWritableHandleCount)),
      listing_memory_(memory_budget_bytes / 16) {}

Result<HandleId> OpenFileTable::AddHandle(InodeNumber inode, bool is_writable) {
  if (handles_.size() == max_handle_count_ ||
      (is_writable && writable_handle_count_ == kMaxWritableHandleCount)) {
    return MakePosixError(ENFILE);
  }
  InsertHandle(++last_handle_id_, inode, is_writable).is_opening = true;
  return last_handle_id_;
}

Handle& OpenFileTable::InsertHandle(HandleId id, InodeNumber inode, bool is_writable) {
  std::shared_ptr<OpenFile>& file = files_[inode];
  if (!file) file = std::make_shared<OpenFile>();
  file->inode = inode;
  ++file->handle_count;
  file->writable_handle_count += is_writable;
  writable_handle_count_ += is_writable;
  const std::shared_ptr<Handle>& handle = handles_[id] = std::make_shared<Handle>(
      Handle{file, is_writable, false, file->failure_count, file->reported_drop_number});
  if (is_writable) file->writable_handles[id] = handle.get();
  return *handle;
}

void OpenFileTable::RemoveHandle(HandleId id) {
  const std::shared_ptr<Handle> handle = handles_.extract(id).mapped();
  OpenFile& file = *handle->file;
  file.writable_handle_count -= handle->is_writable;
  writable_handle_count_ -= handle->is_writable;
  file.writable_handles.erase(id);
  if (file.writable_handle_count == 0) file.unflushed_blocks.ForgetFlushedBlocks();
  CHECK(file.writable_handle_count > 0 || !file.buffer.HasUncommittedData());
  if (--file.handle_count > 0) return;
  change_times_.erase(file.inode);
  files_.erase(file.inode);
}

std::shared_ptr<Handle> OpenFileTable::FindHandle(HandleId id) const {
  const auto handle = handles_.find(id);
  return handle == handles_.end() ? nullptr : handle->second;
}

std::shared_ptr<OpenFile> OpenFileTable::FindFile(InodeNumber inode) const {
  const auto file = files_.find(inode);
  return file == files_.end() ? nullptr : file->second;
}

std::vector<std::shared_ptr<OpenFile>> OpenFileTable::ListFiles() const {
  std::vector<std::shared_ptr<OpenFile>> files;
  files.reserve(files_.size());
  for (const auto& [inode, file] : files_) files.push_back(file);
  return files;
}

std::vector<InodeNumber> OpenFileTable::ListChangedFiles(TimePoint time) {
  std::vector<InodeNumber> inodes;
  for (auto next = change_times_.begin(); next != change_times_.end();) {
    const auto change = next++;
    if (change->second < time) continue;
    const std::shared_ptr<OpenFile> file = FindFile(change->first);
    if (file && file->HasVolatileChanges()) {
      inodes.push_back(change->first);
    } else {
      change_times_.erase(change);
    }
  }
  return inodes;
}

}  // namespace wutong::fs
