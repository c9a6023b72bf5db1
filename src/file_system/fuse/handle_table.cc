#include "fuse/handle_table.h"

namespace wutong::fuse {

void HandleTable::CloseAllHandles(TaskScope& scope) {
  std::vector<Task<>> closes;
  closes.reserve(files_.size());
  for (const auto& [handle, file] : files_) {
    closes.push_back(CloseHandle(handle, fs::CloseKind::kInterrupted));
  }
  for (Task<>& task : closes) scope.Spawn(std::move(task));
}

fuse_open_out HandleTable::RegisterHandle(const fs::OpenedFile& opened, uint32_t open_flags) {
  const fs::Attributes& attributes = opened.entry.attributes;
  OpenFile& file = files_[opened.handle];
  file.inode = attributes.inode;
  file.is_writable = IsWritable(open_flags) || (open_flags & O_TRUNC) != 0;
  // The kernel sends a cached write from its page, which another thread's reply can truncate first.
  // The padding of a cached page delays each larger size.
  file.is_direct = IsWritable(open_flags) || (context_.inodes.IsChanging(file.inode) &&
                                              device_.GetFeatures().supports_direct_mappings);
  fuse_open_out reply{.fh = opened.handle};
  file.is_mappable = (open_flags & O_ACCMODE) == O_RDWR;
  const bool lacks_checksums =
      file.is_mappable && context_.checksums.AddHandle(file.inode, opened.handle);
  if (context_.inodes.RecordOpen(attributes, file.is_direct) && !lacks_checksums) {
    reply.open_flags |= FOPEN_KEEP_CACHE;
  } else {
    file.unconfirmed_version = attributes.data_version;
  }
  if (file.is_direct) reply.open_flags |= FOPEN_DIRECT_IO;
  // FLUSH is what releases the fcntl locks of a process that closes any descriptor of the file.
  if (!file.is_writable && !context_.file_system.HasFileLocks(file.inode)) {
    reply.open_flags |= FOPEN_NOFLUSH;
  }
  return reply;
}

// If no handle can read the cached pages, old attributes are all that a process could see: a later
// open drops the pages.
void HandleTable::RecordWrite(const Request& request, const OpenFile& file) {
  if (file.is_direct && context_.inodes.GetOpenCount(file.inode) == 1) {
    context_.changes.RecordAttributeChange(request.header.pid, file.inode);
  } else {
    context_.changes.RecordContentChange(request.header.pid, file.inode);
  }
}

HandleTable::FileCall HandleTable::BeginCall(fs::HandleId handle) {
  OpenFile& file = files_.at(handle);
  if (const auto version = std::exchange(file.unconfirmed_version, std::nullopt)) {
    context_.pages.RecordPagesDropped(file.inode, *version);
  }
  return HoldHandle(handle);
}

HandleTable::FileCall HandleTable::HoldHandle(fs::HandleId handle) {
  OpenFile& file = files_.at(handle);
  ++file.call_count;
  return FileCall(&file);
}

Task<> HandleTable::CloseHandle(fs::HandleId handle, std::optional<fs::CloseKind> kind) {
  const auto found = files_.find(handle);
  if (found == files_.end() || std::exchange(found->second.is_closing, true)) co_return;
  OpenFile& file = found->second;  // Only this task erases it.
  while (file.call_count > 0) co_await file.call_ended.Wait();
  const fs::InodeNumber inode = file.inode;
  // Stores through a mapping that outlived its descriptor are followed by no FLUSH.
  const bool is_dirty = file.is_dirty;
  if (!kind) kind = file.writer.GetCloseKind();
  if (file.is_mappable) context_.checksums.RemoveHandle(inode, handle);
  files_.erase(handle);
  context_.inodes.RecordClose(inode);
  if (context_.file_system.HasFileLocks(inode)) {
    co_await context_.file_system.ReleaseFileLocks(handle, std::nullopt);
  }
  if (is_dirty) {
    const Result<> result = co_await context_.file_system.Flush(handle);
    if (!result) ReportWriteFailure("close", inode, result.error());
  }
  co_await context_.file_system.Close(handle, *kind);
}

// Most render tools ignore these errors, so the log may be their only record.
void HandleTable::ReportWriteFailure(std::string_view operation, fs::InodeNumber inode,
                                     const Error& error) {
  ++failed_write_count_;
  Log(LogLevel::kError, "{} failed: path={:?} inode={}: {}", operation,
      context_.file_system.DescribePath(inode), inode,
      error.message.empty() ? std::strerror(GetPosixErrno(error)) : error.message);
}

}  // namespace wutong::fuse
