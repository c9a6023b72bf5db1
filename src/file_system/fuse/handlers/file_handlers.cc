#include "fuse/handlers/file_handlers.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/capability.h>

#include <boost/container/small_vector.hpp>
#include <climits>

#include "fuse/handlers/metadata_handlers.h"
#include "fuse/pages/mapped_stores.h"
#include "runtime/bulk_work.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

// Some kernels also retrieve a page that the writer has locked, which then counts as replaced.
constexpr Duration kPageDropTimeout = 100ms;
// The size of a listed entry whose name has 9 to 16 bytes.
constexpr size_t kTypicalDirentSize = FUSE_NAME_OFFSET + 16;
constexpr Duration kWriteRetryDelay = 100ms;
// After this many consecutive READ requests of one handle, the loop has no other reader to serve.
// The kernel reads ahead so little that a transfer to another thread would then delay the handle.
constexpr uint64_t kMinSoleReaderRequestCount = 8;
constexpr size_t kMinSoleReaderOffloadSize = 2 * kMinBulkBytes;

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

// Whether `result` of WriteForCall asks for a retry with the file's present size.
bool NeedsCurrentSize(const Request& request, const Result<uint64_t>& result) {
  const int posix_errno = result ? 0 : GetPosixErrno(result.error());
  return posix_errno == EAGAIN || (posix_errno == EINTR && !request.status.is_abandoned);
}

}  // namespace

Task<Result<>> FileHandlers::HandleRead(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_read_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  const bool fills_pages = (arguments.read_flags & FUSE_READ_LOCKOWNER) == 0;
  if (fills_pages && file->IsMappable() && file->filler_ids.size() < HandleTable::kMaxFillerCount) {
    file->filler_ids.insert(request.call->thread_id);
  }
  // Before Linux 6.6, the kernel writes no dirty page back for a read of a direct handle.
  if (!fills_pages && file->is_direct && !context_.kernel.GetFeatures().supports_direct_mappings) {
    co_await WriteBackMappedStores(context_, file->record);
  }
  Task<Result<std::vector<Buffer>>> read =
      fills_pages ? fills_.ReadPages(request, file->record, arguments)
                  : context_.file_system.Read(arguments.fh, arguments.offset, arguments.size);
  const std::vector<Buffer> pieces = CO_TRY(co_await read);
  if (!fills_pages) {
    CO_TRY(co_await CopyToMappedBuffers(context_, request, file->serial_number, arguments.offset,
                                        pieces));
  }
  size_t size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  read_bytes_ += static_cast<int64_t>(size);
  if (std::exchange(last_read_handle_, arguments.fh) != arguments.fh) consecutive_read_count_ = 0;
  const bool is_faster_inline =
      ++consecutive_read_count_ > kMinSoleReaderRequestCount && size < kMinSoleReaderOffloadSize;
  // A drop of the pages waits for their reply. But the kernel's size must not change before a short
  // reply, and PageChecksums takes the pages of a mappable file as filled.
  if (!fills_pages || size < arguments.size || context_.checksums.IsMappable(request.inode) ||
      pieces.size() >= IOV_MAX || !ShouldOffload(size) || is_faster_inline) {
    SendPieces(request, pieces);
  } else if (request.MarkAnswered()) {
    ++file->started_reply_count;
    co_await context_.kernel.SendLargeReply(request.header.unique, pieces);
    ++file->written_reply_count;
  }
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleWrite(Request& request, LockHolders& holders) {
  const auto arguments = request.arguments.ReadStruct<fuse_write_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  const bool is_writeback = (arguments.write_flags & FUSE_WRITE_CACHE) != 0;
  // WriteThroughCache counts its data later, because it may first wait for a further request.
  const ExpiringSemaphore::Permit memory =
      write_memory_.AcquireWithoutWaiting(is_writeback || file->is_direct ? arguments.size : 0);
  // The kernel also sets O_DSYNC for O_SYNC, RWF_SYNC, RWF_DSYNC and the mount option "sync".
  fs::WriteRequest write{
      .handle = arguments.fh,
      .offset = arguments.offset,
      .data = std::move(request.write_data),
      .clears_set_id_bits = (arguments.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0,
      .is_synchronous = (arguments.flags & O_DSYNC) != 0 || file->is_diagnostic_log,
      .is_failure_a_loss = !file->is_diagnostic_log};
  // A write that crosses the size limit is short. One that starts there fails.
  if (arguments.offset < fs::kMaxFileSize && arguments.size > fs::kMaxFileSize - arguments.offset) {
    write.data = write.data.Slice(0, fs::kMaxFileSize - arguments.offset);
  }
  size_t size = 0;
  if (is_writeback) {
    request.is_abortable = false;  // It is sent in the name of an arbitrary thread.
    size = CO_TRY(co_await WriteBackPages(*file, std::move(write)));
  } else {
    const bool has_owner = (arguments.write_flags & FUSE_WRITE_LOCKOWNER) != 0;
    file->writer.RecordWrite(has_owner ? std::optional(arguments.lock_owner) : std::nullopt);
    const bool is_synchronous = write.is_synchronous;
    if (is_synchronous) handles_.MirrorWriterState(arguments.fh);
    // The kernel raises its size only after the last request of a large write.
    file->record->RecordCall(request.call, KernelInode::Effect::kChangesSize);
    file->record->ExchangeFailedWriter(request.call->thread_id);
    if ((arguments.flags & O_APPEND) != 0) write.offset.reset();
    if (holders.MayMixWriters(file->inode)) co_await holders.CommitOtherWriters(file->inode);
    Task<Result<size_t>> task =
        file->is_direct ? WriteDirectly(request, *file, std::move(write), arguments.offset)
                        : WriteThroughCache(request, *file, std::move(write), arguments.offset);
    size = CO_TRY(co_await task);
    if (is_synchronous) handles_.RecordConfirmedContents(file->inode);
    handles_.MirrorNewFile(file->inode);
    file->record->RecordGrowth(arguments.offset + size);
    if (!request.status.is_abandoned) file->record->ExchangeFailedWriter(std::nullopt);
    RecordInodeChange(context_, request, file->inode, request.node);
  }
  handles_.MirrorFlushState(file->inode);
  request.SendReply(fuse_write_out{.size = static_cast<uint32_t>(size)});
  co_return Result<>{};
}

Task<Result<size_t>> FileHandlers::WriteDirectly(Request& request, HandleTable::OpenFile& file,
                                                 fs::WriteRequest write, uint64_t kernel_offset) {
  const InodePointer& record = file.record;
  const size_t size = write.data.size();
  const Semaphore::Permit permit = co_await record->mutex.Acquire();
  co_await KeepBoundaryPages(context_, file.inode, write.handle, kernel_offset,
                             kernel_offset + size, OriginalPages::Purpose::kWrite);
  WriteOverlay::Write ordered{.inode = file.inode, .data = write.data};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  const Result<uint64_t> offset =
      co_await WriteForCall(request, file, std::move(write), kernel_offset);
  overlay_.EndWrite(ordered, offset ? std::optional(*offset) : std::nullopt);
  if (NeedsCurrentSize(request, offset)) {
    const auto attributes = CO_TRY(co_await context_.file_system.GetAttributes(file.inode));
    co_await context_.cache.SynchronizeInode(record, attributes, request.call->thread_id);
    record->RecordGrowth(0);  // The retry reads the size again.
  }
  if (!offset) co_return std::unexpected(offset.error());
  context_.checksums.RecordWrite(file.inode, *offset, ordered.data.GetView(), std::nullopt);
  if (!record->MayHavePageInUse()) co_return size;
  if (std::max(*offset, kernel_offset) + size <= record->GetMinimumSize()) {
    if (record->HasPages()) co_await context_.kernel.DropPages(request.node, *offset, size);
  } else if (const auto attributes = co_await context_.file_system.GetAttributes(file.inode)) {
    co_await context_.cache.SynchronizeInode(record, *attributes, request.call->thread_id);
    if (!request.status.is_abandoned) record->RecordLockedWrite();
  }
  co_return size;
}

// The caller may hold a page lock, so this waits for a notification only with a timeout.
Task<Result<size_t>> FileHandlers::WriteThroughCache(Request& request, HandleTable::OpenFile& file,
                                                     fs::WriteRequest write,
                                                     uint64_t kernel_offset) {
  const InodePointer& record = file.record;
  const ThreadId thread_id = request.call->thread_id;
  const size_t intact_size =
      record->CountIntactBytes(thread_id, kernel_offset, write.data.GetView());
  Buffer caller_data;
  if (intact_size < write.data.size() && write.offset) {
    caller_data = co_await context_.processes.ReadWrittenBytes(thread_id, file.serial_number,
                                                               kernel_offset, write.data.size());
  }
  write.data = caller_data.empty() ? write.data.Slice(0, intact_size) : caller_data;
  const size_t size = write.data.size();
  if (size == 0) co_return MakePosixError(EINTR);
  record->RecordCachedPages();
  co_await VerifyWrittenPages(context_, barrier_, file.inode, kernel_offset, write.data);
  const ExpiringSemaphore::Permit memory = write_memory_.AcquireWithoutWaiting(size);
  co_await KeepBoundaryPages(context_, file.inode, write.handle, kernel_offset,
                             kernel_offset + size, OriginalPages::Purpose::kWrite);
  WriteOverlay::Write ordered{.inode = file.inode, .data = write.data};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  const Result<uint64_t> result =
      co_await WriteForCall(request, file, std::move(write), kernel_offset);
  overlay_.EndWrite(ordered, std::nullopt);
  if (NeedsCurrentSize(request, result)) {
    // Each failed write makes the kernel discard the reply to a concurrent refresh of its size.
    co_await Sleep(kWriteRetryDelay);
    // The failed write invalidates the attributes, so an fstat(2) gives its retry the present size.
    record->RecordGrowth(0);
    context_.cache.DropWrittenPages(record, kernel_offset, size);
  }
  const uint64_t offset = CO_TRY(result);
  // The kernel may have cached the bytes of an append at another offset.
  const bool is_moved = offset != kernel_offset;
  const uint64_t replaced_end =
      is_moved ? 0
               : context_.checksums.RecordWrite(file.inode, offset, ordered.data.GetView(),
                                                std::max(record->GetMinimumSize(), offset + size));
  bool needs_drop = is_moved;
  if (replaced_end > 0) {
    ordered.applied_offset = offset;
    needs_drop = !co_await RunWithTimeout(
        context_.kernel.DropPages(request.node, offset, replaced_end - offset), kPageDropTimeout);
    co_await barrier_.WaitForQueuedRequests(request.node);
  }
  if (record->TakePageDropFlag() || needs_drop) {
    context_.cache.DropWrittenPages(record, is_moved ? 0 : offset, is_moved ? 0 : size);
  }
  co_return size;
}

// The request shows neither RWF_APPEND, for which the kernel takes its own size as the offset, nor
// RWF_NOAPPEND. The system call is read only where those would make a difference.
Task<Result<uint64_t>> FileHandlers::WriteForCall(Request& request, HandleTable::OpenFile& file,
                                                  fs::WriteRequest write, uint64_t kernel_offset) {
  const auto write_part = [&](fs::WriteRequest part) {
    return context_.appends.WriteRequestData(
        request, {kernel_offset, file.serial_number, file.is_direct}, std::move(part));
  };
  const ThreadId thread_id = request.call->thread_id;
  const bool may_continue = context_.appends.MayContinueAppend(request, kernel_offset);
  const bool may_be_size = file.record->MayHaveSeenSize(kernel_offset);
  const bool may_append = may_continue || may_be_size;
  if (write.offset && may_append && !may_continue) {
    write.expected_append_offset = kernel_offset;
    const Result<uint64_t> offset = co_await write_part(write);
    if (offset || GetPosixErrno(offset.error()) != EINTR || request.status.is_abandoned) {
      co_return RecordWriteResult(file, write.data.size(), offset);
    }
    write.expected_append_offset.reset();
  }
  if (write.offset.has_value() == may_append) {
    const WriteCall call = co_await context_.processes.ReadWriteCall(thread_id);
    // Once the kernel has the present size, a retry is right with and without the flag.
    if (call == WriteCall::kAsynchronous && may_append) co_return MakePosixError(EAGAIN);
    // Most runtimes repeat a call after EINTR. A node without privileges cannot lower the kernel's
    // size, so a write beyond the end, which overwrites nothing, would be repeated forever.
    if (call == WriteCall::kUnknown && may_be_size) {
      const auto attributes = CO_TRY(co_await context_.file_system.GetAttributes(file.inode));
      write.expected_append_offset = std::min(attributes.status.size, kernel_offset);
    }
    if (call == WriteCall::kAppend) write.offset.reset();
    if (call == WriteCall::kPositioned) write.offset = kernel_offset;
  }
  co_return RecordWriteResult(file, write.data.size(), co_await write_part(write));
}

Task<Result<size_t>> FileHandlers::WriteBackPages(HandleTable::OpenFile& file,
                                                  fs::WriteRequest write) {
  const uint64_t offset = *write.offset;
  const size_t size = write.data.size();
  handles_.GetWriters().RecordWriteBack(file.inode);
  ++file.record->writeback_count;
  file.record->was_written_back = true;
  WriteOverlay::Write ordered{.inode = file.inode, .is_writeback = true, .data = write.data};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  if (const std::optional<uint32_t> closer_id = file.writer.GetLastCloser()) {
    const ThreadId thread_id = context_.processes.GetThreadId(*closer_id);
    if (!(co_await context_.processes.SelectKilledThreads({thread_id})).empty()) {
      file.writer.RecordKilledMapper();
    }
  }
  write.data = ordered.data = overlay_.OverlayWrites(ordered, offset);
  write.writeback_check = context_.checksums.MakeCheck(file.inode, offset, write.data);
  const bool is_written = RecordWriteResult(file, ordered.data.size(),
                                            co_await context_.file_system.Write(std::move(write)))
                              .has_value();
  --file.record->writeback_count;
  overlay_.EndWrite(ordered, is_written ? std::optional(offset) : std::nullopt);
  if (is_written) {
    context_.checksums.RecordWriteback(file.inode, offset, ordered.data.GetView());
    context_.cache.InvalidateAttributes(file.record);
  } else {
    // The writable handles now report the error. The kernel would give it to any later caller, and
    // keep the page as if it were stored.
    ++refused_writeback_count_;
    file.record->RecordCachedPages();
    context_.cache.RevokeInode(file.record->GetNode());
  }
  co_return size;
}

Result<uint64_t> FileHandlers::RecordWriteResult(HandleTable::OpenFile& file, size_t size,
                                                 Result<uint64_t> offset) {
  if (offset) {
    file.is_dirty = true;
    written_bytes_ += size;
  } else {
    handles_.ReportWriteFailure("write", file.inode, offset.error());
  }
  return offset;
}

Task<Result<>> FileHandlers::HandleAllocate(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_fallocate_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  // Unlike WRITE, this request does not say whether the caller has CAP_FSETID.
  const bool clears_set_id_bits = !co_await HasGlobalCapability(context_, request, CAP_FSETID);
  const bool is_zeroing = (arguments.mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0;
  WriteOverlay::Write ordered{.inode = file->inode,
                              .zero_count = is_zeroing ? arguments.length : 0};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  const Result<> result = co_await context_.file_system.Allocate(
      arguments.fh, static_cast<int>(arguments.mode), arguments.offset, arguments.length,
      clears_set_id_bits, &request.status);
  overlay_.EndWrite(ordered, result ? std::optional(arguments.offset) : std::nullopt);
  handles_.MirrorFlushState(file->inode);
  CO_TRY(result);
  file->is_dirty = true;
  InodeRecord& record = *file->record;
  const bool keeps_size = (arguments.mode & FALLOC_FL_KEEP_SIZE) != 0;
  const uint64_t size = keeps_size ? 0 : arguments.offset + arguments.length;
  co_await context_.cache.PrepareGrowth(file->record, size);
  context_.cache.InvalidateAttributes(file->record);
  record.RecordCall(request.call, KernelInode::Effect::kChangesAttributes);
  record.RecordGrowth(size);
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
  co_await WriteBackMappedStores(context_, file->record);
  const uint64_t offset = CO_TRY(co_await context_.file_system.Seek(
      arguments.fh, arguments.offset, static_cast<int>(arguments.whence)));
  request.SendReply(fuse_lseek_out{.offset = offset});
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleReadDirectory(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_read_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  if (!std::exchange(file->was_listed, true) &&
      co_await context_.processes.ReadSystemCall(request.call->thread_id) ==
          SystemCall::kListing32Bit) {
    file->listing_offsets = std::make_unique<ListingOffsets>();
    handles_.RecordVolatileState(arguments.fh);
  }
  uint64_t offset = arguments.offset;
  if (file->listing_offsets) offset = CO_TRY(file->listing_offsets->GetOffset(offset));
  std::vector<fs::DirectoryEntry> entries = CO_TRY(co_await context_.file_system.ReadDirectory(
      arguments.fh, offset, arguments.size / kTypicalDirentSize + 1));
  if (file->listing_offsets) {
    for (fs::DirectoryEntry& entry : entries) {
      entry.next_offset = file->listing_offsets->AddOffset(entry.next_offset);
    }
  }
  context_.gateway_listings.RecordEntries(request, arguments.fh, entries);
  request.SendBytes(EncodeListing(entries, arguments.size));
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleFlush(Request& request, LockHolders& holders) {
  if (context_.kernel.IsOwnThread(request.header.pid)) {  // DescriptorScan closes a duplicate.
    request.SendReply();
    co_return Result<>{};
  }
  const auto arguments = request.arguments.ReadStruct<fuse_flush_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  ExitFailure failure = ExitFailure::kNone;
  if (file->needs_flush) failure = co_await context_.processes.ReadExitFailure(request.header.pid);
  if (failure != ExitFailure::kNone) {
    file->writer.RecordFailedExit(
        context_.processes, arguments.lock_owner, request.header.pid, failure,
        file->record->was_written_back && file->filler_ids.contains(request.call->thread_id));
  } else {
    file->writer.RecordClose(context_.processes, arguments.lock_owner, request.header.pid);
  }
  handles_.MirrorWriterState(arguments.fh);
  if (context_.file_system.HasFileLocks(file->inode)) {
    co_await context_.file_system.ReleaseFileLocks(arguments.fh, arguments.lock_owner);
  }
  co_await holders.PrepareClose(arguments.fh);
  if (file->needs_flush) {
    CO_TRY(co_await FlushFile(*file, "close", context_.file_system.Flush(arguments.fh)));
  }
  request.SendReply();
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleSync(Request& request) {
  const fs::HandleId handle = request.arguments.ReadStruct<fuse_fsync_in>().fh;
  const HandleTable::FileCall file = handles_.BeginCall(handle);
  handles_.MirrorWriterState(handle);
  handles_.IdentifyGateway(request);
  request.status.is_of_process = [this, pid = request.header.pid](uint32_t process_id) {
    return context_.processes.IsThreadOfProcess(pid, process_id);
  };
  CO_TRY(
      co_await FlushFile(*file, "fsync", context_.file_system.SyncFile(handle, &request.status)));
  handles_.RecordConfirmedContents(file->inode);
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
  const TimePoint start_time = context_.loop.GetTime();
  const bool was_dirty = std::exchange(file.is_dirty, false);
  const Result<> result = co_await flush;
  handles_.MirrorFlushState(file.inode);
  if (!result) {
    handles_.ReportWriteFailure(operation, file.inode, result.error());
    co_return result;
  }
  handles_.GetWriters().RecordFlush(file.inode, start_time);
  publish_count_ += was_dirty;
  co_return Result<>{};
}

}  // namespace wutong::fuse
