#include "fs/access_checks.h"

#include <linux/capability.h>
#include <linux/xattr.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "fs/caller.h"
#include "fs/permissions.h"

namespace wutong::fs {
namespace {

bool NeedsChecks(const CallStatus* call) {
  return call != nullptr && call->caller != nullptr && IsRuleEnabled("access_checks");
}

// Returns null if the call needs no check on `cached`.
const Caller* FindUncheckedCaller(const CallStatus* call, const CachedInode& cached) {
  if (!NeedsChecks(call)) return nullptr;
  const Caller* const caller = call->caller;
  const InodeStatus& status = cached.inode.status;
  const Permissions current{status.mode, status.uid, status.gid, ComputeAclChecksum(cached.inode)};
  return std::ranges::count(caller->checked_inodes, std::pair(cached.number, current)) > 0 ? nullptr
                                                                                           : caller;
}

bool IsMapped(const std::vector<IdRange>& ranges, uint32_t id) {
  return std::ranges::any_of(
      ranges, [id](IdRange range) { return id >= range.first && id - range.first < range.count; });
}

bool HasCapabilityOverUser(const Caller& caller, int capability, uint32_t uid) {
  return caller.privileges && ((caller.privileges->capabilities >> capability) & 1) != 0 &&
         IsMapped(caller.privileges->mapped_uids, uid);
}

bool HasCapability(const Caller& caller, int capability, const InodeStatus& status) {
  return HasCapabilityOverUser(caller, capability, status.uid) &&
         IsMapped(caller.privileges->mapped_gids, status.gid);
}

bool IsMember(const Caller& caller, uint32_t gid) {
  return caller.gid == gid ||
         (caller.privileges && std::ranges::count(caller.privileges->gids, gid) > 0);
}

bool ActsAsOwner(const Caller& caller, const CachedInode& cached) {
  const uint32_t uid = cached.inode.status.uid;
  return caller.uid == uid || HasCapabilityOverUser(caller, CAP_FOWNER, uid);
}

bool HasAccess(const Caller& caller, const Inode& inode, uint32_t access) {
  UserIdentity user{caller.uid, {caller.gid}};
  if (!caller.privileges) {
    // Membership of a further group can also take rights away.
    const bool has_group_entries = caller.uid != inode.status.uid && ComputeAclChecksum(inode) != 0;
    return !has_group_entries && IsAccessGranted(inode, user, access) &&
           IsAccessGranted(inode, {caller.uid, {inode.status.gid}}, access);
  }
  std::ranges::copy(caller.privileges->gids, std::back_inserter(user.gids));
  return IsAccessGranted(inode, user, access) ||
         HasCapability(caller, CAP_DAC_OVERRIDE, inode.status) ||
         (access == R_OK && HasCapability(caller, CAP_DAC_READ_SEARCH, inode.status));
}

Result<> RequirePermission(bool is_permitted, int posix_errno = EPERM) {
  if (is_permitted) return {};
  return MakePosixError(posix_errno);
}

}  // namespace

Result<> CheckAccess(const CallStatus* call, const CachedInode& cached, uint32_t access) {
  const Caller* const caller = access == 0 ? nullptr : FindUncheckedCaller(call, cached);
  return RequirePermission(caller == nullptr || HasAccess(*caller, cached.inode, access), EACCES);
}

Result<> CheckInsertion(const CallStatus* call, const CachedInode& parent) {
  return CheckAccess(call, parent, W_OK | X_OK);
}

Result<> CheckRemoval(const CallStatus* call, const CachedInode& parent, const CachedInode& child) {
  TRY(CheckInsertion(call, parent));
  if ((parent.inode.status.mode & S_ISVTX) == 0 || !NeedsChecks(call)) return {};
  const Caller& caller = *call->caller;
  return RequirePermission(caller.uid == parent.inode.status.uid ||
                           caller.uid == child.inode.status.uid ||
                           HasCapability(caller, CAP_FOWNER, child.inode.status));
}

Result<> CheckExpectedRemoval(const CallStatus* call, InodeNumber inode) {
  if (call == nullptr || call->caller == nullptr || !IsRuleEnabled("removed_directories"))
    return {};
  const auto& expected = call->caller->expected_removals;
  return RequirePermission(std::ranges::count(expected, inode) == std::ssize(expected), ESTALE);
}

Result<> CheckExpectedSource(const CallStatus* call, InodeNumber inode) {
  if (call == nullptr || call->caller == nullptr) return {};
  return RequirePermission(call->caller->expected_source.value_or(inode) == inode, ESTALE);
}

Result<> CheckAttributeChanges(const CallStatus* call, const CachedInode& cached,
                               const AttributeChanges& changes) {
  const Caller* const caller = FindUncheckedCaller(call, cached);
  if (caller == nullptr) return {};
  if (changes.size && !changes.is_through_handle) TRY(CheckAccess(call, cached, W_OK));
  const InodeStatus& status = cached.inode.status;
  const uint32_t gid = changes.gid.value_or(status.gid);
  if ((changes.uid || changes.gid) && !HasCapability(*caller, CAP_CHOWN, status)) {
    TRY(RequirePermission(caller->uid == status.uid &&
                          changes.uid.value_or(status.uid) == status.uid &&
                          (gid == status.gid || IsMember(*caller, gid))));
  }
  if (changes.mode) {
    // The kernel clears this bit for a caller outside the group that it knows.
    const bool may_set_group_id =
        IsMember(*caller, gid) || HasCapability(*caller, CAP_FSETID, status);
    TRY(RequirePermission(ActsAsOwner(*caller, cached) &&
                          ((*changes.mode & S_ISGID) == 0 || may_set_group_id)));
  }
  // A truncation sets the times too.
  if (changes.size || (!changes.access_time && !changes.modify_time) ||
      ActsAsOwner(*caller, cached)) {
    return {};
  }
  return changes.is_touch ? CheckAccess(call, cached, W_OK) : RequirePermission(false);
}

Result<> CheckExtendedAttributeChange(const CallStatus* call, const CachedInode& cached,
                                      std::string_view name) {
  const Caller* const caller = FindUncheckedCaller(call, cached);
  if (caller == nullptr) return {};
  if (name.starts_with(XATTR_SYSTEM_PREFIX)) return RequirePermission(ActsAsOwner(*caller, cached));
  if (!name.starts_with(XATTR_USER_PREFIX)) return {};  // Only capabilities decide.
  if (cached.inode.IsDirectory() && (cached.inode.status.mode & S_ISVTX) != 0) {
    TRY(RequirePermission(ActsAsOwner(*caller, cached)));
  }
  return CheckAccess(call, cached, W_OK);
}

}  // namespace wutong::fs
