#include "fuse/handlers/replies.h"

#include "fuse/pages/mapped_stores.h"
#include "fuse/policy/timeouts.h"

namespace wutong::fuse {
namespace {

// Standard I/O libraries size their buffers from st_blksize, and each write is a request.
constexpr uint32_t kPreferredFileIoSize = 128 * kKiB;
constexpr uint64_t kSectorSize = 512;

TimeoutFields StoreTimeout(Duration timeout, uint64_t& seconds, uint32_t& nanoseconds) {
  seconds = timeout / 1s;
  nanoseconds = (timeout % 1s).count();
  return {&seconds, &nanoseconds};
}

// Returns the attribute timeout of the reply.
Duration GrantAttributes(HandlerContext& context, const Request& request, InodeRecord& record,
                         const fs::Attributes& attributes, Duration timeout) {
  CachePolicy& policy = context.policy;
  const TimePoint now = context.loop.GetTime();
  ReplyKind kind = ReplyKind::kChange;
  if (request.header.opcode == FUSE_LOOKUP) kind = ReplyKind::kLookup;
  if (request.header.opcode == FUSE_GETATTR) kind = ReplyKind::kGetAttributes;
  const bool is_blocked =
      S_ISDIR(attributes.status.mode)
          ? policy.lookups.HasRetryInProgress() || policy.entries.IsBlocked(record.GetNode(), now)
          : NodeIdTable::IsAlias(record.GetNode());
  // Nothing shows when an invisible thread has applied the reply.
  const bool is_revocable = request.call->thread_id != ThreadId::kInvisible;
  if (is_blocked || !is_revocable || context.pending_mounts->IsInodeTracked(attributes.inode)) {
    timeout = 0ns;
  }
  if (timeout > 0ns && !S_ISDIR(attributes.status.mode) &&
      !context.cache.AdmitFileTimeout(record, attributes, kind)) {
    timeout = 0ns;
  }

  const fs::Permissions previous =
      fs::GetPermissions(record.IsAbsent() ? attributes : record.GetAttributes());
  record.RecordReply(attributes, kind, request.call, timeout > 0ns);
  record.RecordPermissionChange(previous, policy.lookups.AdvanceTime());
  policy.lookups.RecordReply(request.call->thread_id);
  policy.inodes.RecordGrant(record, timeout > 0ns, now);
  if (timeout > 0ns && !record.grant_slot) {
    record.grant_slot = context.kernel.AddGrant(record.GetNode());
  }
  return timeout;
}

// Returns the entry timeout of the reply.
Duration GrantEntry(HandlerContext& context, const Request& request, const EntryReply& entry) {
  const bool is_granted = entry.entry_timeout > 0ns &&
                          context.policy.entries.TryGrant(
                              entry.key, entry.record ? entry.record->GetNode() : FuseNodeId::kNone,
                              entry.entry_timeout, request.call, context.loop.GetTime());
  if (entry.record && is_granted) entry.record->granted_key_hash = entry.key.ComputeHash();
  return is_granted ? entry.entry_timeout : 0ns;
}

TimePoint GetCutoff(const HandlerContext& context) {
  return GetCachingCutoff(context.file_system.GetLeaseDeadline());
}

}  // namespace

fuse_attr ConvertAttributes(const fs::Attributes& attributes) {
  const fs::InodeStatus& status = attributes.status;
  return {.ino = attributes.serial_number,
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

bool SendEntry(HandlerContext& context, Request& request, const EntryReply& entry) {
  if (request.status.is_abandoned) {
    if (entry.record) context.policy.nodes.RecordForget(entry.record->GetNode(), 1);
    return false;
  }
  fuse_entry_out reply{.attr = ConvertAttributes(entry.attributes)};
  Duration attribute_timeout{};
  if (entry.record) {
    context.mirror_position();  // A cluster that is restored to before it may reuse this number.
    reply.nodeid = std::to_underlying(entry.record->GetNode());
    if (!context.state.handle_generation.GetValue()) {
      context.state.SetHandleGeneration(context.get_handle_generation());
    }
    reply.generation = context.state.handle_generation.GetForNode(entry.record->GetNode());
    ++entry.record->lookup_count;
    if (S_ISFIFO(entry.attributes.status.mode)) {
      context.unlinked_inodes.RecordFifoLookup(entry.record->GetNode());
    }
    if (!entry.record->naming_count) entry.record->naming_count = entry.attributes.naming_count;
    context.shared_memory_files.RecordLookup(reply.nodeid, entry.key.name);
    context.pending_mounts->RecordEntry(request.inode, entry.key.name, entry.attributes.inode,
                                        /*is_new_name=*/request.header.opcode != FUSE_LOOKUP ||
                                            S_ISLNK(entry.attributes.status.mode));
    attribute_timeout =
        GrantAttributes(context, request, *entry.record, entry.attributes, entry.attribute_timeout);
  }
  context.kernel.GuardTimeouts(
      GetCutoff(context), StoreTimeout(attribute_timeout, reply.attr_valid, reply.attr_valid_nsec),
      StoreTimeout(GrantEntry(context, request, entry), reply.entry_valid, reply.entry_valid_nsec));
  return entry.opened != nullptr ? request.SendReply(reply, *entry.opened)
                                 : request.SendReply(reply);
}

bool SendAttributes(HandlerContext& context, Request& request, InodeRecord& record,
                    const fs::Attributes& attributes, Duration max_timeout) {
  if (request.status.is_abandoned) return false;
  fuse_attr_out reply{.attr = ConvertAttributes(attributes)};
  // tar --sparse takes a file without blocks for one hole.
  if (reply.attr.blocks == 0 && reply.attr.size > 0 && MayHaveMappedStores(context, record)) {
    reply.attr.blocks = 1;
  }
  const Duration timeout = GrantAttributes(context, request, record, attributes, max_timeout);
  context.kernel.GuardTimeouts(GetCutoff(context),
                               StoreTimeout(timeout, reply.attr_valid, reply.attr_valid_nsec), {});
  return request.SendReply(reply);
}

void GrantAcl(HandlerContext& context, InodeRecord& record) {
  context.policy.inodes.RecordGrant(record, /*has_timeout=*/false, context.loop.GetTime());
  if (!record.grant_slot) record.grant_slot = context.kernel.AddGrant(record.GetNode());
  context.kernel.GuardTimeouts(GetCutoff(context), {}, {});
}

}  // namespace wutong::fuse
