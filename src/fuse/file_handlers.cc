#include "fuse/file_handlers.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/xattr.h>
#include <sys/stat.h>

#include <boost/container/small_vector.hpp>
#include <climits>

#include "base/safety_rules.h"
#include "fuse/open_permission.h"
#include "fuse/process_status.h"

namespace wutong {
namespace {

// The size of a listed entry whose name has 9 to 16 bytes.
constexpr size_t kTypicalDirentSize = FUSE_NAME_OFFSET + 16;

bool IsWritable(uint32_t open_flags) { return (open_flags & O_ACCMODE) != O_RDONLY; }

OpenOptions ParseOpenFlags(uint32_t flags, uint32_t fuse_flags) {
  return {.is_writable = IsWritable(flags),
          .truncates = (flags & O_TRUNC) != 0,
          .clears_set_id_bits = (fuse_flags & FUSE_OPEN_KILL_SUIDGID) != 0};
}

Result<> CheckOpenPermission(const fuse_in_header& caller, const InodeStatus& status,
                             std::string_view access_acl, uint32_t open_flags) {
  Credentials credentials{caller.uid};
  if (caller.uid != 0 && caller.uid != status.uid) {
    auto groups = ReadSupplementaryGroups(caller.pid);
    if (!groups) return MakePosixError(ESTALE);
    credentials.gids = *std::move(groups);
    credentials.gids.push_back(caller.gid);
  }
  if (!IsOpenPermitted(status, access_acl, credentials, open_flags)) return MakePosixError(EACCES);
  return {};
}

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

std::string EncodeListing(const std::vector<DirectoryEntry>& entries, size_t max_size) {
  std::string listing;
  for (const DirectoryEntry& entry : entries) {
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

Task<Result<>> FileHandlers::HandleCreate(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_create_in>();
  const EntryKey key{request.header.nodeid, request.arguments.ReadName()};
  const NewInode inode{.mode = arguments.mode,
                       .umask = arguments.umask,
                       .uid = request.header.uid,
                       .gid = request.header.gid};
  co_await context_.changes.PrepareNameChange(key);
  std::optional<OpenedFile> opened;
  bool is_created = false;
  while (!opened) {
    Result<OpenedFile> created =
        co_await context_.file_system.Create(request.inode, key.name, inode, &request.status);
    is_created = created.has_value();
    if (is_created) {
      opened = *created;
    } else if (GetPosixErrno(created.error()) == EEXIST && (arguments.flags & O_EXCL) == 0) {
      opened = CO_TRY(co_await OpenExistingFile(request, key, arguments));
    } else {
      co_return std::unexpected(std::move(created).error());
    }
  }
  fuse_open_out reply = RegisterHandle(*opened, arguments.flags);
  if (is_created) {
    // The close makes the create durable, whatever the access mode.
    files_.at(opened->handle).is_writable = true;
    reply.open_flags &= ~FOPEN_NOFLUSH;
    context_.changes.RecordNameChange(request.header.pid, {&key, 1});
  } else if ((arguments.flags & O_TRUNC) != 0) {
    RecordWrite(request, files_.at(opened->handle));
  }
  if (!context_.responder.SendEntry(request, key, opened->entry, &reply)) {
    co_await context_.changes.InvalidateNameChange({&key, 1}, {&opened->entry.attributes.inode, 1});
    co_await CloseHandle(opened->handle);
  }
  co_return Result<>{};
}

// The kernel assumes that CREATE made the file, and checks no permission on it. ESTALE makes it
// repeat the open from the lookup, with its own checks, but only once; so it is the last resort.
Task<Result<std::optional<OpenedFile>>> FileHandlers::OpenExistingFile(const Request& request,
                                                                       const EntryKey& key,
                                                                       fuse_create_in arguments) {
  FileSystem& file_system = context_.file_system;
  const Attributes existing =
      CO_TRY(co_await file_system.Lookup(request.inode, key.name)).attributes;
  if (existing.inode == 0) co_return std::nullopt;
  if (!S_ISREG(existing.status.mode)) co_return MakePosixError(ESTALE);
  auto values = CO_TRY(co_await file_system.GetExtendedAttributes(existing.inode));
  if (IsRuleEnabled("checks_in_create")) {
    CO_TRY(CheckOpenPermission(request.header, existing.status, values[XATTR_NAME_POSIX_ACL_ACCESS],
                               arguments.flags));
  }
  OpenedFile opened = CO_TRY(co_await OpenInode(
      existing.inode, ParseOpenFlags(arguments.flags, arguments.open_flags), &request.status));
  if ((arguments.flags & O_TRUNC) == 0) {
    Attributes& attributes = opened.entry.attributes;
    const Result<Attributes> prepared = co_await context_.responder.PrepareAttributes(attributes);
    if (!prepared) co_await file_system.Close(opened.handle);
    attributes = CO_TRY(prepared);
  }
  opened.entry.is_cacheable = opened.entry.attributes.is_cacheable = false;
  co_return opened;
}

Task<Result<OpenedFile>> FileHandlers::OpenInode(InodeNumber inode, OpenOptions options,
                                                 const CallStatus* call) {
  return options.truncates ? OpenAndTruncate(inode, options, call)
                           : context_.file_system.Open(inode, options, call);
}

// Unlike for a SETATTR, the kernel does not hold back the write-back of mapped pages meanwhile.
Task<Result<OpenedFile>> FileHandlers::OpenAndTruncate(InodeNumber inode, OpenOptions options,
                                                       const CallStatus* call) {
  WriteOverlay::Write ordered{.inode = inode, .is_truncation = true};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  const Result<OpenedFile> opened = co_await context_.file_system.Open(inode, options, call);
  overlay_.EndWrite(ordered, opened ? std::optional(0) : std::nullopt);
  if (!opened) co_return opened;
  co_await context_.pages.DropChangedRange(inode, 0, kMaxFileSize, /*min_size=*/0);
  context_.inodes.RecordSizeLimit(inode, 0);
  co_return opened;
}

Task<Result<>> FileHandlers::HandleOpen(Request& request) {
  const InodeNumber inode = request.inode;
  const auto arguments = request.arguments.ReadStruct<fuse_open_in>();
  const OpenOptions options = ParseOpenFlags(arguments.flags, arguments.open_flags);
  // A late invalidation would make the kernel discard the size that the first read asks for.
  if (!options.truncates) co_await context_.pages.WaitForPageInvalidation(inode);
  const OpenedFile opened = CO_TRY(co_await OpenInode(inode, options, &request.status));
  fuse_open_out reply = RegisterHandle(opened, arguments.flags);
  if (request.header.opcode == FUSE_OPENDIR) reply.open_flags = 0;
  if (options.clears_set_id_bits) context_.inodes.InvalidateSetIdBits(inode);
  if (options.truncates) {
    RecordWrite(request, files_.at(opened.handle));
  } else if (context_.inodes.GetOpenCount(inode) > 1 ||
             context_.inodes.MustRaiseSize(opened.entry.attributes, request.header.pid)) {
    // The reads and writes of other handles can make the kernel discard any reply, and a mapping
    // asks for no size.
    const FileCall file = HoldHandle(opened.handle);
    std::ignore = co_await context_.responder.UpdateSize(inode);
  }
  if (!request.SendReply(reply)) {
    if (options.truncates) context_.inodes.InvalidateInode(inode);
    co_await CloseHandle(opened.handle);
  }
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleRead(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_read_in>();
  const FileCall file = BeginCall(arguments.fh);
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
    context_.checksums.RecordPages(file->inode, arguments.offset, arguments.size, pieces);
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
  const FileCall file = BeginCall(arguments.fh);
  // The kernel writes back mapped pages in the name of an arbitrary thread.
  const bool is_writeback = (arguments.write_flags & FUSE_WRITE_CACHE) != 0;
  request.is_abortable = !is_writeback;
  const bool clears_set_id_bits = (arguments.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0;
  WriteRequest write{.handle = arguments.fh,
                     .data = device_.TakeWriteData(arguments.size),
                     .clears_set_id_bits = clears_set_id_bits};
  if (is_writeback || (arguments.flags & O_APPEND) == 0) write.offset = arguments.offset;
  // A write that crosses the size limit is short. One that starts there fails.
  if (arguments.offset < kMaxFileSize && arguments.size > kMaxFileSize - arguments.offset) {
    write.data = write.data.Slice(0, kMaxFileSize - arguments.offset);
  }
  const auto size = static_cast<uint32_t>(write.data.size());

  WriteOverlay::Write ordered{
      .inode = file->inode, .is_writeback = is_writeback, .data = write.data};
  if (overlay_.BeginWrite(ordered)) co_await overlay_.WaitForEarlierWrites(ordered);
  if (is_writeback) {
    write.data = ordered.data = overlay_.OverlayWrites(ordered, arguments.offset);
    write.writeback_check =
        context_.checksums.MakeCheck(file->inode, arguments.offset, write.data.size());
  }
  const Result<uint64_t> offset =
      co_await context_.file_system.Write(std::move(write), &request.status);
  overlay_.EndWrite(ordered, offset ? std::optional(*offset) : std::nullopt);
  if (!offset) {
    ReportWriteFailure("write", file->inode, offset.error());
    if (!is_writeback) co_return std::unexpected(offset.error());
    // The writable handles now report the error. The kernel would give it to any later caller, and
    // keep the page as if it were stored.
    context_.pages.InvalidateAllPages(file->inode);
    request.SendReply(fuse_write_out{.size = size});
    co_return Result<>{};
  }
  file->is_dirty = true;
  written_bytes_ += arguments.size;
  if (is_writeback) {
    context_.checksums.RecordPages(file->inode, *offset, ordered.data.size(), {ordered.data});
  } else {
    co_await context_.inodes.PrepareWriteReply(file->inode, *offset, size, request.header.pid);
  }
  if (clears_set_id_bits) context_.inodes.InvalidateSetIdBits(file->inode);
  // The kernel already has the data and the size of a write-back.
  if (!is_writeback) RecordWrite(request, *file);
  const bool is_sent = request.SendReply(fuse_write_out{.size = size});
  if (!is_sent || *offset != arguments.offset) {
    context_.inodes.RecordSizeLimit(file->inode, 0);
    context_.inodes.InvalidateInode(file->inode);
  }
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleAllocate(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_fallocate_in>();
  const FileCall file = BeginCall(arguments.fh);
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
  if (!request.SendReply()) context_.inodes.InvalidateInode(file->inode);
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleSeek(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_lseek_in>();
  const FileCall file = BeginCall(arguments.fh);
  const uint64_t offset = CO_TRY(co_await context_.file_system.Seek(
      arguments.fh, arguments.offset, static_cast<int>(arguments.whence)));
  request.SendReply(fuse_lseek_out{.offset = offset});
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleReadDirectory(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_read_in>();
  const FileCall file = BeginCall(arguments.fh);
  const std::vector<DirectoryEntry> entries = CO_TRY(co_await context_.file_system.ReadDirectory(
      arguments.fh, arguments.offset, arguments.size / kTypicalDirentSize + 1));
  request.SendBytes(EncodeListing(entries, arguments.size));
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleFlush(Request& request) {
  const auto arguments = request.arguments.ReadStruct<fuse_flush_in>();  // FSYNC has only `fh`.
  const HandleId handle = arguments.fh;
  const FileCall file = BeginCall(handle);
  const bool is_close = request.header.opcode == FUSE_FLUSH;
  if (is_close && context_.file_system.HasFileLocks(file->inode)) {
    co_await context_.file_system.ReleaseFileLocks(handle, arguments.lock_owner);
  }
  // Linux before 5.16 ignores FOPEN_NOFLUSH.
  if (file->is_writable || !is_close) {
    const bool was_dirty = std::exchange(file->is_dirty, false);
    if (const Result<> result = co_await context_.file_system.Flush(handle); !result) {
      ReportWriteFailure(is_close ? "close" : "fsync", file->inode, result.error());
      co_return result;
    }
    publish_count_ += was_dirty;
    context_.inodes.RecordFlush(file->inode);
  }
  request.SendReply();
  co_return Result<>{};
}

Task<Result<>> FileHandlers::HandleRelease(Request& request) {
  const HandleId handle = request.arguments.ReadStruct<fuse_release_in>().fh;
  // No caller waits for this reply, and until then it counts toward max_background.
  request.SendReply();
  // The kernel also releases the handle of an open that failed before it dropped the pages, so a
  // release confirms nothing about them.
  co_await CloseHandle(handle);
  co_return Result<>{};
}

void FileHandlers::CloseAllHandles(TaskScope& scope) {
  std::vector<Task<>> closes;
  closes.reserve(files_.size());
  for (const auto& [handle, file] : files_) closes.push_back(CloseHandle(handle));
  for (Task<>& task : closes) scope.Spawn(std::move(task));
}

fuse_open_out FileHandlers::RegisterHandle(const OpenedFile& opened, uint32_t open_flags) {
  const Attributes& attributes = opened.entry.attributes;
  OpenFile& file = files_[opened.handle];
  file.inode = attributes.inode;
  file.is_writable = IsWritable(open_flags) || (open_flags & O_TRUNC) != 0;
  // The kernel sends a cached write from its page, which another thread's reply can truncate first.
  // A cached read ends at the kernel's size.
  file.is_direct = IsWritable(open_flags) || (context_.inodes.IsChanging(file.inode) &&
                                              device_.GetFeatures().supports_direct_mappings);
  fuse_open_out reply{.fh = opened.handle};
  file.is_mappable = (open_flags & O_ACCMODE) == O_RDWR;
  const bool lacks_checksums = file.is_mappable && context_.checksums.AddHandle(file.inode);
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
void FileHandlers::RecordWrite(const Request& request, const OpenFile& file) {
  if (file.is_direct && context_.inodes.GetOpenCount(file.inode) == 1) {
    context_.changes.RecordAttributeChange(request.header.pid, file.inode);
  } else {
    context_.changes.RecordContentChange(request.header.pid, file.inode);
  }
}

FileHandlers::FileCall FileHandlers::BeginCall(HandleId handle) {
  OpenFile& file = files_.at(handle);
  if (const auto version = std::exchange(file.unconfirmed_version, std::nullopt)) {
    context_.pages.RecordPagesDropped(file.inode, *version);
  }
  return HoldHandle(handle);
}

FileHandlers::FileCall FileHandlers::HoldHandle(HandleId handle) {
  OpenFile& file = files_.at(handle);
  ++file.call_count;
  return FileCall(&file);
}

Task<> FileHandlers::CloseHandle(HandleId handle) {
  const auto found = files_.find(handle);
  if (found == files_.end() || std::exchange(found->second.is_closing, true)) co_return;
  OpenFile& file = found->second;  // Only this task erases it.
  while (file.call_count > 0) co_await file.call_ended.Wait();
  const InodeNumber inode = file.inode;
  // Stores through a mapping that outlived its descriptor are followed by no FLUSH.
  const bool is_dirty = file.is_dirty;
  if (file.is_mappable) context_.checksums.RemoveHandle(inode);
  files_.erase(handle);
  context_.inodes.RecordClose(inode);
  if (context_.file_system.HasFileLocks(inode)) {
    co_await context_.file_system.ReleaseFileLocks(handle, std::nullopt);
  }
  if (is_dirty) {
    const Result<> result = co_await context_.file_system.Flush(handle);
    if (!result) ReportWriteFailure("close", inode, result.error());
  }
  co_await context_.file_system.Close(handle);
}

// Most render tools ignore these errors, so the log may be their only record.
void FileHandlers::ReportWriteFailure(std::string_view operation, InodeNumber inode,
                                      const Error& error) {
  ++failed_write_count_;
  Log(LogLevel::kError, "{} failed: path={:?} inode={}: {}", operation,
      context_.file_system.DescribePath(inode), inode,
      error.message.empty() ? std::strerror(GetPosixErrno(error)) : error.message);
}

}  // namespace wutong
