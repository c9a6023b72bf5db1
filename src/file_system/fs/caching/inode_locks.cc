#include "fs/caching/inode_locks.h"

#include <sys/stat.h>

#include "cluster/retry_backoff.h"
#include "fs/names/directory_times.h"
#include "fs/permissions.h"
#include "fs/stored_size.h"

namespace wutong::fs {

Task<Result<LockedInode>> LockInodeBlock(Session& session, lock::LockRequest request) {
  if (session.write_back.IsRevalidating(request.name)) {
    co_await session.write_back.WaitForRevalidation(request.name);
  }
  while ((request.minimum & lock::kWrite) != 0 &&
         !session.log.HasCapacityForGroup(GetGroupId(request.name))) {
    co_await session.membership.GetChangeCondition().Wait();
  }
  if ((request.minimum & lock::kIntentWrite) != 0) {
    if (!session.pre_images.IsReady()) co_await session.pre_images.WaitUntilReady();
    PrepareForIntentWrite(session, request.name);
  }
  LockedInode locked{CO_TRY(co_await session.locks.Acquire(request))};
  locked.cached = session.inodes.Find(request.name);
  if (!locked.cached) {
    locked.cached =
        CO_TRY(session.inodes.Insert(CO_TRY(co_await session.metadata.Read(request.name))));
  }
  session.inodes.MarkUsed(*locked.cached);
  if (locked.cached->exists && !locked.cached->serial_number) {
    locked.cached->serial_number =
        CO_TRY(co_await session.serial_table.GetSerialNumber(request.name));
  }
  if (NeedsTimeLoad(session, locked)) {
    // Under X, that can change the inode.
    if (!session.pre_images.IsReady() &&
        (session.locks.GetRights(request.name) & lock::kWrite) != 0) {
      co_await session.pre_images.WaitUntilReady();
    }
    CO_TRY(co_await LoadDirectoryTimes(session, locked));
  }
  co_return locked;
}

Task<Result<LockedInode>> LockInode(Session& session, lock::LockRequest request) {
  Result<LockedInode> locked = co_await LockInodeBlock(session, request);
  if (!locked || locked->cached->IsUsable()) co_return locked;
  co_await WaitForProvisionalChanges(session, *locked->cached);
  co_return MakePosixError(ESTALE);
}

std::optional<LockedInode> TryLockInode(Session& session, lock::LockRequest request) {
  if (session.write_back.IsRevalidating(request.name)) return std::nullopt;
  LockedInode locked{session.locks.TryPin(request.name, request.minimum, request.preferred),
                     session.inodes.Find(request.name)};
  if (!locked.pin || !locked.cached || !locked.cached->IsUsable() ||
      !locked.cached->serial_number || NeedsTimeLoad(session, locked)) {
    return std::nullopt;
  }
  session.inodes.MarkUsed(*locked.cached);
  return locked;
}

lock::LockRequest MakeReadRequest(const Session& session, InodeNumber inode, uint32_t type,
                                  lock::LockRights extra_rights) {
  const bool may_share = session.options.uses_name_locks && (type == 0 || S_ISDIR(type));
  return {.name = inode,
          .minimum = static_cast<lock::LockRights>((may_share ? lock::kModeIS : lock::kModeS) |
                                                   extra_rights),
          .preferred = lock::kModeS};
}

Task<Result<LockedInode>> LockInodeForRead(Session& session, InodeNumber inode,
                                           lock::LockRights extra_rights) {
  LockedInode locked =
      CO_TRY(co_await LockInode(session, MakeReadRequest(session, inode, 0, extra_rights)));
  if (!locked.GetInode().IsDirectory() && !locked.HasRights(lock::kRead)) {
    locked = {};
    locked =
        CO_TRY(co_await LockInode(session, MakeReadRequest(session, inode, S_IFREG, extra_rights)));
  }
  co_await WaitForProvisionalChanges(session, *locked.cached);
  if (!locked.cached->IsUsable()) co_return MakePosixError(ESTALE);
  co_return locked;
}

Task<Result<LockedInode>> LockInodeForAttributes(Session& session, InodeNumber inode,
                                                 lock::LockRights extra_rights) {
  cluster::RetryBackoff backoff(session.membership, /*first_delay=*/50ms);
  for (std::optional<QueriedTime> queried_time;;) {
    LockedInode locked = CO_TRY(co_await LockInodeForRead(session, inode, extra_rights));
    locked.queried_time = queried_time;
    if (queried_time || !NeedsTimeQuery(session, locked)) co_return locked;
    locked.pin = {};  // The master locks the directory too, possibly after a request for X.
    if (session.kernel_cache != nullptr) {
      session.kernel_cache->RecordTimeQuery(inode, locked.GetInode().parent,
                                            locked.GetInode().name);
    }
    queried_time = CO_TRY(co_await QueryDirectoryTime(session, *locked.cached));
    if (!queried_time) co_await backoff.WaitForRetry();
  }
}

Task<Result<LockedInode>> LockInodeForWrite(Session& session, InodeNumber inode,
                                            lock::LockRights extra_rights) {
  return LockInode(session, {inode, static_cast<lock::LockRights>(lock::kModeX | extra_rights)});
}

Task<> WaitForProvisionalChanges(Session& session, const CachedInode& cached) {
  while (HasProvisionalChange(session, cached)) {
    co_await session.log.WaitUntilDurable(cached.provisional_sequence);
    if (cached.unreturned_unlink_count > 0) co_await Sleep(0ns);
  }
}

Attributes MakeAttributes(Session& session, const LockedInode& locked) {
  const Inode& inode = locked.GetInode();
  Attributes attributes{locked.cached->number, inode.status, inode.data_version,
                        HasStableContents(inode, locked.pin.GetRights())};
  attributes.naming_count = inode.naming_count;
  attributes.acl_checksum = ComputeAclChecksum(inode);
  attributes.serial_number = locked.cached->serial_number.value_or(0);
  InodeStatus& status = attributes.status;
  if (inode.IsDirectory()) {
    attributes.data_version = locked.cached->version;
    // A striped directory keeps 1, which tells programs that the subdirectory count is unknown.
    if (status.link_count > 0 && !inode.IsStriped()) {
      status.link_count =
          2 + std::ranges::count(inode.inline_bucket.entries, S_IFDIR, &StoredEntry::type);
    }
    ReportDirectoryTimes(session, locked, attributes);
    // Waiting instead would delay every path walk through a busy directory, without a bound.
    if (session.provisional.IsProvisional(locked.cached->provisional_bucket_sequence)) {
      attributes.is_cacheable = false;
    }
    return attributes;
  }
  status.allocated_bytes = GetStoredBytes(inode);
  const std::shared_ptr<OpenFile> file = session.open_files.FindFile(attributes.inode);
  if (file && file->buffer.HasUncommittedData()) {
    status.size = std::max(status.size, file->buffer.GetUncommittedEnd());
    status.allocated_bytes += file->buffer.GetUncommittedBytes();
    status.modify_time = file->modify_time;
    status.change_time = std::max(status.change_time, file->write_time);
    attributes.data_version = file->write_version;
  }
  return attributes;
}

}  // namespace wutong::fs
