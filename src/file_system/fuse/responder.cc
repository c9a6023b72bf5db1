#include "fuse/responder.h"

#include <sys/stat.h>

#include "fuse/cache_policy.h"

namespace wutong::fuse {
namespace {

// Standard I/O libraries size their buffers from st_blksize, and each write is a request.
constexpr uint32_t kPreferredFileIoSize = 128 * kKiB;
constexpr uint64_t kSectorSize = 512;

fuse_attr ConvertAttributes(const fs::Attributes& attributes) {
  const fs::InodeStatus& status = attributes.status;
  return {.ino = attributes.inode,
          .size = status.size,
          .blocks = (status.allocated_bytes + kSectorSize - 1) / kSectorSize,
          .atime = static_cast<uint64_t>(status.access_time.seconds),
          .mtime = static_cast<uint64_t>(status.modify_time.seconds),
          .ctime = static_cast<uint64_t>(status.change_time.seconds),
          .atimensec = status.access_time.nanoseconds,
          .mtimensec = status.modify_time.nanoseconds,
          .ctimensec = status.change_time.nanoseconds,
          .mode = status.mode,
          .nlink = status.link_count,
          .uid = status.uid,
          .gid = status.gid,
          .rdev = static_cast<uint32_t>(status.device),
          .blksize = S_ISREG(status.mode) ? kPreferredFileIoSize : uint32_t{Buffer::kPageSize}};
}

TimeoutGuard::Fields StoreTimeout(Duration timeout, uint64_t& seconds, uint32_t& nanoseconds) {
  seconds = timeout / 1s;
  nanoseconds = (timeout % 1s).count();
  return {&seconds, &nanoseconds};
}

// Nothing shows when a thread outside this process's PID namespace has applied a reply.
bool IsCallerVisible(const Request& request) { return request.header.pid != 0; }

}  // namespace

bool Responder::SendEntry(Request& request, const EntryKey& key, fs::Entry entry,
                          const fuse_open_out* opened) {
  if (request.status.is_abandoned) return false;
  fs::Attributes& attributes = entry.attributes;
  fuse_entry_out reply{.attr = ConvertAttributes(attributes)};
  const bool is_present = attributes.inode != 0;
  const bool is_directory = is_present && S_ISDIR(attributes.status.mode);
  DirectoryNodes::Selection selection{attributes.inode};
  if (is_directory) {
    selection = nodes_.AcquireNode(attributes.inode, key.parent, request.header.pid);
  }
  reply.nodeid = attributes.inode = selection.node;  // The trackers know only nodes.
  // The kernel starts the entry's timeout only after it has dropped the pages.
  const Duration entry_timeout = IsCallerVisible(request) && !pages_.MayDropPages(attributes)
                                     ? entries_.ChooseTimeout(key.parent, entry)
                                     : 0ns;
  const Duration attribute_timeout =
      is_present && !selection.is_attempt ? ChooseAttributeTimeout(request, attributes) : 0ns;
  ReplyTable::SlotHandle slot =
      BeginReply(request, attributes.inode,
                 StoreTimeout(attribute_timeout, reply.attr_valid, reply.attr_valid_nsec),
                 StoreTimeout(entry_timeout, reply.entry_valid, reply.entry_valid_nsec));
  const bool is_sent =
      opened != nullptr ? request.SendReply(reply, *opened) : request.SendReply(reply);
  TimeoutGuard::EndReply();
  if (!is_sent) {
    if (is_directory) nodes_.RecordForget(selection.node, 1);
    return false;
  }
  // Recorded after the write, so that a pause before it cannot shorten the recorded expiry.
  entries_.RecordReply(key, entry, entry_timeout);
  if (is_present) {
    inodes_.RecordAttributes(attributes, attribute_timeout, /*is_lookup=*/true);
    replies_.RecordLookup(attributes.inode);
    shared_memory_files_.RecordLookup(reply.nodeid, key.name);
  }
  if (entry_timeout > 0ns || attribute_timeout > 0ns || is_directory ||
      inodes_.MustAwaitReply(attributes.inode)) {
    replies_.RecordReply(request.header.pid,
                         {entry_timeout > 0ns ? key : EntryKey(), attributes.inode, is_directory,
                          entry_timeout, attribute_timeout, std::move(slot)});
  }
  return true;
}

bool Responder::SendAttributes(Request& request, fs::Attributes attributes) {
  fuse_attr_out reply{.attr = ConvertAttributes(attributes)};
  attributes.inode = request.header.nodeid;
  const Duration timeout = ChooseAttributeTimeout(request, attributes);
  ReplyTable::SlotHandle slot =
      BeginReply(request, attributes.inode,
                 StoreTimeout(timeout, reply.attr_valid, reply.attr_valid_nsec), {});
  const bool is_sent = request.SendReply(reply);
  TimeoutGuard::EndReply();
  if (!is_sent) return false;
  inodes_.RecordAttributes(attributes, timeout, /*is_lookup=*/false);
  if (timeout > 0ns || inodes_.MustAwaitReply(attributes.inode)) {
    replies_.RecordReply(request.header.pid, {.inode = attributes.inode,
                                              .attribute_timeout = timeout,
                                              .watchdog_slot = std::move(slot)});
  }
  return true;
}

ReplyTable::SlotHandle Responder::BeginReply(const Request& request, fs::InodeNumber inode,
                                             TimeoutGuard::Fields attribute_timeout,
                                             TimeoutGuard::Fields entry_timeout) {
  const TimePoint cutoff = GetCachingCutoff(file_system_.GetLeaseDeadline());
  guard_.BeginReply(cutoff, attribute_timeout, entry_timeout);
  if (*attribute_timeout.seconds == 0 && *attribute_timeout.nanoseconds == 0) return nullptr;
  return watchdog_.WatchReply(cutoff, request.header.pid, inode);
}

// The kernel discards a LOOKUP or GETATTR reply that an invalidation has overtaken, but no other.
// An invalidation that overtakes the reply for a new inode fails, and is retried.
Duration Responder::ChooseAttributeTimeout(const Request& request,
                                           const fs::Attributes& attributes) {
  if (!IsCallerVisible(request)) return 0ns;
  const uint32_t opcode = request.header.opcode;
  if (opcode != FUSE_LOOKUP && opcode != FUSE_GETATTR && opcode != FUSE_CREATE) return 0ns;
  const Duration timeout = inodes_.ChooseTimeout(attributes, request.header.pid);
  return opcode == FUSE_CREATE ? std::min(timeout, kNewFileTimeout) : timeout;
}

Task<Result<>> Responder::UpdateSize(fs::InodeNumber inode) {
  if (inodes_.IsSizeConfirmed(inode)) co_return Result<>{};
  const fs::Attributes attributes = CO_TRY(co_await file_system_.GetAttributes(inode));
  co_await inodes_.RaiseSize(inode, CO_TRY(co_await PrepareAttributes(attributes)).status.size);
  co_return Result<>{};
}

Task<Result<fs::Attributes>> Responder::PrepareAttributes(fs::Attributes attributes) {
  while (pages_.MustDelayReply(attributes)) {
    co_await pages_.PrepareReply(attributes.inode);
    attributes = CO_TRY(co_await file_system_.GetAttributes(attributes.inode));
  }
  co_return attributes;
}

}  // namespace wutong::fuse
