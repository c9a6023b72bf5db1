#include "fuse/file_handlers.h"

#include <dirent.h>
#include <fcntl.h>

#include <boost/container/small_vector.hpp>
#include <climits>

#include "fuse/metadata_handlers.h"

namespace wutong::fuse {
namespace {

// The size of a listed entry whose name has 9 to 16 bytes.
constexpr size_t kTypicalDirentSize = FUSE_NAME_OFFSET + 16;

void SendPieces(Request& request, const std::vector<Buffer>& pieces) {
  if (pieces.size() >= IOV_MAX) {
    std::string bytes;
    for (const Buffer& piece : pieces) bytes.append(piece.GetView());
    request.SendBytes(bytes);
    return;
  }
  boost::container::small_vector<iovec, 8> segments;
  for (const Buffer& piece : pieces) segments.push_back(MakeByteSegment(piece.GetView()));
  request.SendSegments({segments.data(), segments.size()});
}

std::string EncodeListing(const std::vector<fs::DirectoryEntry>& entries, size_t max_size) {
  std::string listing;
  for (const fs::DirectoryEntry& entry : entries) {
    const size_t end = listing.size() + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + entry.name.size());
    if (end > max_size) break;
    const fuse_dirent header{.ino = entry.serial_number,
                             .off = entry.next_offset,
                             .namelen = static_cast<uint32_t>(entry.name.size()),
                             .type = IFTODT(entry.type)};
    listing.append(reinterpret_cast<const char*>(&header), FUSE_NAME_OFFSET).append(entry.name);
    listing.resize(end);
  }
  return listing;
}

}  // namespace

Task<Result<>> FileHandlers::HandleRead(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_read_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  const bool fills_pages = (arguments.read_flags & FUSE_READ_LOCKOWNER) == 0;
  Task<Result<std::vector<Buffer>>> read =
      fills_pages ? fills_.ReadPages(request, file->record, arguments)
                  : context_.file_system.Read(arguments.fh, arguments.offset, arguments.size);
  const std::vector<Buffer> pieces = CO_TRY(co_await read);
  SendPieces(request, pieces);
  for (const Buffer& piece : pieces) read_bytes_ += piece.size();
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleWrite(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_write_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  const ExpiringSemaphore::Permit memory = write_memory_.AcquireWithoutWaiting(arguments.size);
  // The kernel also sets O_DSYNC for O_SYNC, RWF_SYNC, RWF_DSYNC and the mount option "sync".
  fs::WriteRequest write{
      .handle = arguments.fh,
      .offset = arguments.offset,
      .data = std::move(request.write_data),
      .clears_set_id_bits = (arguments.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0,
      .is_synchronous = (arguments.flags & O_DSYNC) != 0};
  // A write that crosses the size limit is short. One that starts there fails.
  if (arguments.offset < fs::kMaxFileSize && arguments.size > fs::kMaxFileSize - arguments.offset) {
    write.data = write.data.Slice(0, fs::kMaxFileSize - arguments.offset);
  }
  size_t size = 0;
  if ((arguments.write_flags & FUSE_WRITE_CACHE) != 0) {
    request.is_abortable = false;  // It is sent in the name of an arbitrary thread.
    size = CO_TRY(co_await WriteBackPages(*file, std::move(write)));
  } else {
    const bool has_owner = (arguments.write_flags & FUSE_WRITE_LOCKOWNER) != 0;
    file->writer.RecordWrite(has_owner ? std::optional(arguments.lock_owner) : std::nullopt);
    // The kernel raises its size only after the last request of a large write.
    file->record->RecordCall(request.call, KernelInode::Effect::kChangesSize);
    file->record->ExchangeFailedWriter(request.call->thread_id);
    if ((arguments.flags & O_APPEND) != 0) write.offset.reset();
    Task<Result<size_t>> task =
        file->is_direct ? WriteDirectly(request, *file, std::move(write), arguments.offset)
                        : WriteThroughCache(request, *file, std::move(write));
    size = CO_TRY(co_await task);
    file->record->RecordGrowth(arguments.offset + size);
    if (!request.status.is_abandoned) file->record->ExchangeFailedWriter(std::nullopt);
    RecordInodeChange(context_, request, file->inode, request.node);
  }
  request.SendReply(fuse_write_out{.size = static_cast<uint32_t>(size)});
  co_return Result<>{};
}

Task<Result<size_t>> FileHandlers::WriteDirectly(Request& request, HandleTable::OpenFile& file,
                                                 fs::WriteRequest write, uint64_t kernel_offset) {
  const InodePointer& record = file.record;
  const size_t size = write.data.size();
  const Semaphore::Permit permit = co_await record->mutex.Acquire();
  WriteOverlay::Write ordered{.inode = file.inode, .data = write.data};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  const bool is_append = !write.offset;
  if (is_append) context_.appends.BeginWrite(request, write);
  const Result<uint64_t> offset = co_await WriteFile(file, std::move(write), &request.status);
  if (is_append) {
    context_.appends.EndWrite(file.inode, offset ? std::optional(*offset + size) : std::nullopt);
  }
  overlay_.EndWrite(ordered, offset ? std::optional(*offset) : std::nullopt);
  if (!offset) co_return std::unexpected(offset.error());
  if (!record->MayHavePageInUse()) co_return size;
  if (std::max(*offset, kernel_offset) + size <= record->GetMinimumSize()) {
    if (record->HasPages()) co_await context_.kernel.DropPages(request.node, *offset, size);
  } else if (const auto attributes = co_await context_.file_system.GetAttributes(file.inode)) {
    co_await context_.cache.SynchronizeInode(record, *attributes, request.call->thread_id);
  }
  co_return size;
}

// The caller may hold a page lock, so this waits for no notification.
Task<Result<size_t>> FileHandlers::WriteThroughCache(Request& request, HandleTable::OpenFile& file,
                                                     fs::WriteRequest write) {
  const InodePointer& record = file.record;
  const std::optional<uint64_t> kernel_offset = write.offset;
  if (kernel_offset) {
    write.data = write.data.Slice(
        0, record->CountIntactBytes(request.call->thread_id, *kernel_offset, write.data.GetView()));
  }
  const size_t size = write.data.size();
  if (size == 0) co_return MakePosixError(EINTR);
  record->RecordCachedPages();
  const uint64_t offset = CO_TRY(co_await WriteFile(file, std::move(write), &request.status));
  context_.checksums.RecordWrittenPages(file.inode, offset, size,
                                        std::max(record->GetMinimumSize(), offset + size));
  // With O_APPEND from fcntl(2), the kernel may have cached the bytes at another offset.
  if (record->TakePageDropFlag() || !kernel_offset) {
    context_.cache.DropWrittenPages(record, kernel_offset.value_or(0), kernel_offset ? size : 0);
  }
  co_return size;
}

Task<Result<size_t>> FileHandlers::WriteBackPages(HandleTable::OpenFile& file,
                                                  fs::WriteRequest write) {
  const uint64_t offset = *write.offset;
  const size_t size = write.data.size();
  WriteOverlay::Write ordered{.inode = file.inode, .is_writeback = true, .data = write.data};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  write.data = ordered.data = overlay_.OverlayWrites(ordered, offset);
  write.writeback_check = context_.checksums.MakeCheck(file.inode, offset, write.data);
  const bool is_written = (co_await WriteFile(file, std::move(write), nullptr)).has_value();
  overlay_.EndWrite(ordered, is_written ? std::optional(offset) : std::nullopt);
  if (is_written) {
    context_.checksums.RecordPages(file.inode, offset, ordered.data.size(), {ordered.data},
                                   offset + ordered.data.size());
    context_.cache.InvalidateAttributes(file.record);
  } else {
    // The writable handles now report the error. The kernel would give it to any later caller, and
    // keep the page as if it were stored.
    file.record->RecordCachedPages();
    context_.cache.RevokeInode(file.record->GetNode());
  }
  co_return size;
}

Task<Result<uint64_t>> FileHandlers::WriteFile(HandleTable::OpenFile& file, fs::WriteRequest write,
                                               const fs::CallStatus* call) {
  const size_t size = write.data.size();
  Result<uint64_t> offset = co_await context_.file_system.Write(std::move(write), call);
  if (offset) {
    file.is_dirty = true;
    written_bytes_ += size;
  } else {
    handles_.ReportWriteFailure("write", file.inode, offset.error());
  }
  co_return offset;
}

Task<Result<>> FileHandlers::HandleAllocate(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_fallocate_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  // Unlike WRITE, this request does not say whether the caller has CAP_FSETID.
  const bool clears_set_id_bits = request.header.uid != 0;
  const bool is_zeroing = (arguments.mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0;
  WriteOverlay::Write ordered{.inode = file->inode,
                              .zero_count = is_zeroing ? arguments.length : 0};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  const Result<> result = co_await context_.file_system.Allocate(
      arguments.fh, static_cast<int>(arguments.mode), arguments.offset, arguments.length,
      clears_set_id_bits, &request.status);
  overlay_.EndWrite(ordered, result ? std::optional(arguments.offset) : std::nullopt);
  CO_TRY(result);
  file->is_dirty = true;
  InodeRecord& record = *file->record;
  context_.cache.InvalidateAttributes(file->record);
  record.RecordCall(request.call, KernelInode::Effect::kChangesAttributes);
  const bool keeps_size = (arguments.mode & FALLOC_FL_KEEP_SIZE) != 0;
  record.RecordGrowth(keeps_size ? 0 : arguments.offset + arguments.length);
  if (is_zeroing && record.HasPages()) {
    co_await context_.kernel.DropPages(request.node, arguments.offset, arguments.length);
  }
  RecordInodeChange(context_, request, file->inode, request.node);
  request.SendReply();
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleSeek(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_lseek_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  const uint64_t offset = CO_TRY(co_await context_.file_system.Seek(
      arguments.fh, arguments.offset, static_cast<int>(arguments.whence)));
  request.SendReply(fuse_lseek_out{.offset = offset});
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleReadDirectory(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_read_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  const std::vector<fs::DirectoryEntry> entries =
      CO_TRY(co_await context_.file_system.ReadDirectory(arguments.fh, arguments.offset,
                                                         arguments.size / kTypicalDirentSize + 1));
  request.SendBytes(EncodeListing(entries, arguments.size));
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleFlush(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_flush_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  if (file->needs_flush && co_await context_.kernel.IsThreadFailing(request.header.pid)) {
    file->writer.RecordFailedExit(arguments.lock_owner, request.header.pid);
  } else {
    file->writer.RecordClose(arguments.lock_owner, request.header.pid);
  }
  if (context_.file_system.HasFileLocks(file->inode)) {
    co_await context_.file_system.ReleaseFileLocks(arguments.fh, arguments.lock_owner);
  }
  // Linux before 5.16 ignores FOPEN_NOFLUSH.
  if (file->needs_flush) {
    CO_TRY(co_await FlushFile(*file, "close", context_.file_system.Flush(arguments.fh)));
  }
  request.SendReply();
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleSync(Request& request) {
  const fs::HandleId handle = request.arguments.ReadStruct<fuse_fsync_in>().fh;
  const HandleTable::FileCall file = handles_.BeginCall(handle);
  CO_TRY(co_await FlushFile(*file, "fsync", context_.file_system.SyncFile(handle)));
  request.SendReply();
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleSyncAll(Request& request) {
  CO_TRY(co_await context_.file_system.SyncAllFiles());
  request.SendReply();
  co_return Result<>{};
}

Task<Result<>> FileHandlers::FlushFile(HandleTable::OpenFile& file, std::string_view operation,
                                       Task<Result<>> flush) {
  const bool was_dirty = std::exchange(file.is_dirty, false);
  if (const Result<> result = co_await flush; !result) {
    handles_.ReportWriteFailure(operation, file.inode, result.error());
    co_return result;
  }
  publish_count_ += was_dirty;
  co_return Result<>{};
}

}  // namespace wutong::fuse
