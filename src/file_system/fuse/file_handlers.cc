#include "fuse/file_handlers.h"

#include <dirent.h>
#include <fcntl.h>

#include <boost/container/small_vector.hpp>
#include <climits>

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
    const fuse_dirent header{.ino = entry.inode,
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
  // An invalidation during the read must cover its pages, and so must the next one.
  if (fills_pages) context_.pages.RecordPageAccess(file->inode);
  if (fills_pages && context_.inodes.HasPendingWriter(file->inode)) {
    co_await context_.inodes.WaitForWriter(file->inode);
  }
  std::vector<Buffer> pieces;
  size_t size = 0;
  uint32_t write_count = 0;
  // The kernel would pad a page over the bytes that a local write has appended meanwhile.
  do {
    write_count = context_.inodes.GetWriteCount(file->inode);
    std::vector<Buffer> remainder = CO_TRY(co_await context_.file_system.Read(
        arguments.fh, arguments.offset + size, arguments.size - size));
    for (const Buffer& piece : remainder) size += piece.size();
    if (pieces.empty()) {
      pieces = std::move(remainder);
    } else {
      std::ranges::move(remainder, std::back_inserter(pieces));
    }
  } while (fills_pages && size < arguments.size &&
           write_count != context_.inodes.GetWriteCount(file->inode));
  if (fills_pages) {
    context_.pages.RecordPageAccess(file->inode);
    context_.checksums.RecordPages(file->inode, arguments.offset, arguments.size, pieces,
                                   context_.inodes.GetMinimumSize(file->inode));
    context_.readers.RecordRead(file->inode, request.header.pid);
    context_.pages.RecordPaddedPage(file->inode, arguments.offset + size);
    if (size < arguments.size)
      context_.inodes.RecordSizeLimit(file->inode, arguments.offset + size);
  }
  SendPieces(request, pieces);
  read_bytes_ += size;
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleWrite(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_write_in>();
  const HandleTable::FileCall file = handles_.BeginCall(arguments.fh);
  // The kernel writes back mapped pages in the name of an arbitrary thread.
  const bool is_writeback = (arguments.write_flags & FUSE_WRITE_CACHE) != 0;
  request.is_abortable = !is_writeback;
  const bool clears_set_id_bits = (arguments.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0;
  const ExpiringSemaphore::Permit memory = write_memory_.AcquireWithoutWaiting(arguments.size);
  // The kernel also sets O_DSYNC for O_SYNC, RWF_SYNC, RWF_DSYNC and the mount option "sync".
  fs::WriteRequest write{.handle = arguments.fh,
                         .data = device_.TakeWriteData(arguments.size),
                         .clears_set_id_bits = clears_set_id_bits,
                         .is_synchronous = (arguments.flags & O_DSYNC) != 0};
  if (!is_writeback) file->writer.RecordWrite(arguments.lock_owner);
  if (is_writeback || (arguments.flags & O_APPEND) == 0) write.offset = arguments.offset;
  // A write that crosses the size limit is short. One that starts there fails.
  if (arguments.offset < fs::kMaxFileSize && arguments.size > fs::kMaxFileSize - arguments.offset) {
    write.data = write.data.Slice(0, fs::kMaxFileSize - arguments.offset);
  }
  const auto size = static_cast<uint32_t>(write.data.size());

  WriteOverlay::Write ordered{
      .inode = file->inode, .is_writeback = is_writeback, .data = write.data};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  if (is_writeback) {
    write.data = ordered.data = overlay_.OverlayWrites(ordered, arguments.offset);
    write.writeback_check = context_.checksums.MakeCheck(file->inode, arguments.offset, write.data);
  }
  const Result<uint64_t> offset =
      co_await context_.file_system.Write(std::move(write), &request.status);
  overlay_.EndWrite(ordered, offset ? std::optional(*offset) : std::nullopt);
  if (!offset) {
    handles_.ReportWriteFailure("write", file->inode, offset.error());
    if (!is_writeback) co_return std::unexpected(offset.error());
    // The writable handles now report the error. The kernel would give it to any later caller, and
    // keep the page as if it were stored.
    context_.pages.InvalidateAllPages(file->inode);
    request.SendReply(fuse_write_out{.size = size});
    co_return Result<>{};
  }
  file->is_dirty = true;
  written_bytes_ += arguments.size;
  const uint64_t minimum_size = context_.inodes.GetMinimumSize(file->inode);
  if (is_writeback) {
    context_.checksums.RecordPages(file->inode, *offset, ordered.data.size(), {ordered.data},
                                   *offset + ordered.data.size());
  } else {
    co_await context_.inodes.PrepareWriteReply(file->inode, *offset, size, request.header.pid);
  }
  if (clears_set_id_bits) context_.inodes.InvalidateSetIdBits(file->inode);
  // The kernel already has the data and the size of a write-back.
  if (!is_writeback) handles_.RecordWrite(request, *file);
  const bool is_sent = request.SendReply(fuse_write_out{.size = size});
  if (!is_sent || *offset != arguments.offset) {
    context_.inodes.RecordSizeLimit(file->inode, is_sent ? arguments.offset + size : minimum_size);
    context_.inodes.InvalidateInode(file->inode);
  }
  co_return Result<>{};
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
  co_await context_.pages.DropChangedRange(file->inode, arguments.offset, ordered.zero_count,
                                           /*min_size=*/0);
  if (clears_set_id_bits) context_.inodes.InvalidateSetIdBits(file->inode);
  file->is_dirty = true;
  context_.changes.RecordContentChange(request.header.pid, file->inode);
  if (!request.SendReply()) {
    context_.inodes.InvalidateInode(file->inode);
  } else if ((arguments.mode & FALLOC_FL_KEEP_SIZE) == 0) {
    context_.inodes.RecordGrowth(file->inode, arguments.offset + arguments.length,
                                 request.header.pid);
  }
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
  if (file->is_writable && co_await IsThreadFailing(request.header.pid)) {
    file->writer.RecordFailedExit(arguments.lock_owner);
  } else {
    file->writer.RecordClose();
  }
  if (context_.file_system.HasFileLocks(file->inode)) {
    co_await context_.file_system.ReleaseFileLocks(arguments.fh, arguments.lock_owner);
  }
  // Linux before 5.16 ignores FOPEN_NOFLUSH.
  if (file->is_writable) {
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
  context_.inodes.RecordFlush(file.inode);
  co_return Result<>{};
}

}  // namespace wutong::fuse
