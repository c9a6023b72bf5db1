#include "fuse/handlers/handle_table.h"

#include <sys/stat.h>

#include "fuse/handover/saved_state.h"
#include "fuse/pages/mapped_stores.h"

namespace wutong::fuse {

void HandleTable::CloseAllHandles(TaskScope& scope) {
  std::vector<Task<>> closes;
  closes.reserve(files_.size());
  for (const auto& [handle, file] : files_) {
    // A gateway keeps complete files open, and its clients repeat the writes that fail.
    const bool is_unfinished = file.mode.is_writable && IsNewFile(file.inode) &&
                               !context_.processes.IsGateway(file.opener_process_id);
    if (is_unfinished && !file.is_closing && !requested_inodes_.contains(file.inode)) {
      unmarked_inodes_.insert(file.inode);
    }
    closes.push_back(CloseHandle(
        handle, is_unfinished ? fs::CloseKind::kDisconnected : fs::CloseKind::kInterrupted));
  }
  for (Task<>& task : closes) scope.Spawn(std::move(task));
}

fuse_open_out HandleTable::RegisterHandle(const Request& request, const fs::OpenedFile& opened,
                                          uint32_t open_flags, bool is_created) {
  const fs::Attributes& attributes = opened.entry.attributes;
  OpenFile& file = files_[opened.handle];
  file.inode = attributes.inode;
  file.serial_number = attributes.serial_number;
  file.opener_id = request.call->thread_id;
  fuse_open_out reply{.fh = opened.handle};
  if (S_ISDIR(attributes.status.mode)) {
    MirrorHandle(opened.handle, /*is_directory=*/true, &request);
    return reply;
  }

  file.record = context_.cache.GetRecord(FuseNodeId{file.inode},
                                         is_created ? Presence::kAbsent : Presence::kUnknown);
  file.mode = {.is_readable = (open_flags & O_ACCMODE) != O_WRONLY,
               .is_writable = IsWritable(open_flags)};
  if (file.IsMappable()) context_.kernel.AddMappableHandle(file.record->GetNode());
  if (file.mode.is_readable)
    file.watchdog_slot = context_.kernel.AddOpenFile(file.record->GetNode());
  file.needs_flush = file.mode.is_writable || is_created || (open_flags & O_TRUNC) != 0;
  if (file.needs_flush) {
    writers_.AddHandle(file.inode, opened.handle, FindOpenerProcess(opened.handle),
                       file.IsMappable());
    if (attributes.status.size == 0) RecordEmptyFile(file.inode);
  }
  // Writes go through the page cache only where a shared mapping needs that. The kernel splits such
  // a write at a page boundary, which would tear an append.
  file.is_direct =
      file.mode.is_writable && (context_.kernel.GetFeatures().supports_direct_mappings ||
                                !file.IsMappable() || (open_flags & O_APPEND) != 0);
  if (file.is_direct) reply.open_flags |= FOPEN_DIRECT_IO;
  const bool lacks_checksums =
      file.IsMappable() && context_.checksums.AddHandle(file.inode, opened.handle);
  if (file.record->AddHandle(file.mode, attributes.data_version) && !lacks_checksums) {
    reply.open_flags |= FOPEN_KEEP_CACHE;
  }
  context_.cache.ReviewFileTimeout(file.record, /*forbids_timeouts=*/file.needs_flush);
  file.is_program = (open_flags & kExecuteFlag) != 0;
  MirrorHandle(opened.handle, /*is_directory=*/false, &request);
  // FOPEN_NOFLUSH would save a reader one request. But any handle can get a flock, and only a FLUSH
  // makes its close wait for the writes that the lock has guarded.
  return reply;
}

void HandleTable::MirrorHandle(fs::HandleId handle, bool is_directory,
                               const Request* open_request) {
  const std::shared_ptr<CrashMemory>& memory = context_.state.crash_state.memory;
  if (!memory) return;
  memory->last_handle = std::max(memory->last_handle, handle);
  const OpenFile& file = files_.at(handle);
  const bool is_create = open_request != nullptr && open_request->header.opcode == FUSE_CREATE;
  records_.StoreRecord({.key = handle,
                        .inode = file.inode,
                        .serial_number = file.serial_number,
                        .open_unique = open_request != nullptr ? open_request->header.unique : 0,
                        .directory = is_create ? open_request->inode : 0,
                        .opener_id = file.opener_id,
                        .opener_process_id = file.opener_process_id,
                        .is_directory = is_directory,
                        .is_readable = file.mode.is_readable,
                        .is_writable = file.mode.is_writable,
                        .is_direct = file.is_direct,
                        .is_program = file.is_program,
                        .is_diagnostic_log = file.is_diagnostic_log,
                        .needs_flush = file.needs_flush});
  MirrorFlushState(file.inode);
  MirrorWriterState(handle);
}

void HandleTable::MirrorWriterState(fs::HandleId handle) {
  HandleRecord* const record = records_.FindRecord(handle);
  if (record == nullptr || !record->needs_flush) return;
  const SavedWriterState writer = files_.at(handle).writer.SaveState();
  record->has_writer_failed = writer.has_writer_failed;
  record->was_writer_killed = writer.was_writer_killed;
  record->last_writer = writer.last_writer.value_or(0);
}

void HandleTable::MirrorFlushState(fs::InodeNumber inode) {
  const std::shared_ptr<CrashMemory>& memory = context_.state.crash_state.memory;
  if (!memory) return;
  memory->incarnation = std::max(memory->incarnation, context_.file_system.GetIncarnation());
  SharedTable<FlushedFileRecord>& flushed_files = context_.state.crash_state.flushed_files;
  if (context_.file_system.HasOnlyFlushedWriters(inode)) {
    flushed_files.StoreRecord({inode});
  } else {
    flushed_files.EraseRecord(inode);
  }
  SharedTable<FlushedFileRecord>& unused_marks = context_.state.crash_state.unused_marks;
  if (context_.file_system.HasUnusedMark(inode)) {
    unused_marks.StoreRecord({inode});
  } else {
    unused_marks.EraseRecord(inode);
  }
}

void HandleTable::RecordEmptyFile(fs::InodeNumber inode) {
  if (writers_.HasFile(inode)) new_inodes_.insert(inode);
  MirrorNewFile(inode);
}

void HandleTable::MirrorNewFile(fs::InodeNumber inode) {
  if (!IsNewFile(inode)) return;
  requested_inodes_.erase(inode);
  context_.state.crash_state.new_files.StoreRecord({inode});
}

void HandleTable::RecordRequestOfPeer(fs::InodeNumber inode) {
  if (IsNewFile(inode)) requested_inodes_.insert(inode);
  context_.state.crash_state.new_files.EraseRecord(inode);
}

void HandleTable::RecordConfirmedContents(fs::InodeNumber inode) {
  if (new_inodes_.erase(inode) == 0) return;
  requested_inodes_.erase(inode);
  context_.state.crash_state.new_files.EraseRecord(inode);
}

void HandleTable::RecordDiagnosticLog(fs::HandleId handle) {
  files_.at(handle).is_diagnostic_log = true;
  if (HandleRecord* const record = records_.FindRecord(handle)) record->is_diagnostic_log = true;
}

void HandleTable::RecordVolatileState(fs::HandleId handle) {
  if (HandleRecord* const record = records_.FindRecord(handle)) record->has_volatile_state = true;
}

void HandleTable::RecordLock(fs::HandleId handle) {
  RecordVolatileState(handle);
  lockers_.emplace(files_.at(handle).inode, handle);
}

void HandleTable::RecordUnlock(fs::InodeNumber inode) {
  const auto first = lockers_.lower_bound({inode, 0});
  const auto end = lockers_.lower_bound({inode + 1, 0});
  if (first == end || context_.file_system.HasFileLocks(inode)) return;
  for (const auto& [locked_inode, handle] : std::ranges::subrange(first, end)) {
    // After a fence, the handle has lost its lock for good.
    HandleRecord* const record = records_.FindRecord(handle);
    if (record != nullptr && context_.file_system.CheckHandle(handle)) {
      record->has_volatile_state = false;
    }
  }
  lockers_.erase(first, end);
}

ThreadId HandleTable::FindOpenerProcess(fs::HandleId handle) {
  OpenFile& file = files_.at(handle);
  if (file.opener_process_id == ThreadId::kInvisible) {
    file.opener_process_id = context_.processes.FindProcessId(file.opener_id);
  }
  return file.opener_process_id;
}

void HandleTable::IdentifyGateway(Request& request) const {
  request.status.is_gateway = [this, thread_id = request.call->thread_id] {
    return context_.processes.IsGateway(context_.processes.FindProcessId(thread_id));
  };
}

HandleTable::FileCall HandleTable::BeginCall(fs::HandleId handle) {
  OpenFile& file = files_.at(handle);
  ++file.call_count;
  return FileCall(&file);
}

Task<> HandleTable::CloseHandle(fs::HandleId handle, std::optional<fs::CloseKind> kind) {
  const auto found = files_.find(handle);
  if (found == files_.end() || std::exchange(found->second.is_closing, true)) co_return;
  OpenFile& file = found->second;  // Only this task erases it.
  RecordRelease(handle);
  if (file.record && file.record->GetHandleCount() > 1 &&
      context_.file_system.HasFileLocks(file.inode)) {
    co_await WriteBackMappedStores(context_, file.record);
  }
  while (file.call_count > 0) co_await file.call_ended.Wait();
  const fs::InodeNumber inode = file.inode;
  // Stores through a mapping that outlived its descriptor are followed by no FLUSH.
  const bool is_dirty = file.is_dirty;
  if (!kind) kind = file.writer.GetCloseKind();
  if (file.IsMappable()) {
    context_.checksums.RemoveHandle(inode, handle);
    context_.kernel.RemoveMappableHandle(file.record->GetNode());
  }
  if (file.record) file.record->RemoveHandle(file.mode);
  if (file.watchdog_slot) context_.kernel.RemoveOpenFile(*file.watchdog_slot);
  files_.erase(handle);
  lockers_.erase({inode, handle});
  if (context_.file_system.HasFileLocks(inode)) {
    co_await context_.file_system.ReleaseFileLocks(handle, std::nullopt);
  }
  // Close flushes such a file itself, and only from then on does a stop wait for its mark.
  if (is_dirty && kind != fs::CloseKind::kDisconnected) {
    const Result<> result = co_await context_.file_system.Flush(handle);
    if (!result) ReportWriteFailure("close", inode, result.error());
  }
  co_await context_.file_system.Close(handle, *kind);
  if (kind == fs::CloseKind::kDisconnected) unmarked_inodes_.erase(inode);
  writers_.RemoveHandle(inode, handle);
  if (!writers_.HasFile(inode)) RecordConfirmedContents(inode);
  MirrorFlushState(inode);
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
