#include "fs/names/directory_times.h"

#include "fs/change.h"
#include "lock/lock_master.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// A directory is idle if no node has changed it for this long.
constexpr Duration kMinIdleTime = 100ms;
// The lookup of a path walk follows its request for the attributes within this time.
constexpr Duration kPathWalkTime = 20ms;
// Of more writers only a sample is asked, which must have been idle for proportionally longer.
constexpr size_t kMaxSampleSize = 16;

Duration GetIdleTime(const Session& session, InodeNumber inode) {
  const std::shared_ptr<CachedInode> directory = session.inodes.Find(inode);
  return session.loop.GetTime() - (directory ? directory->last_write_lock_time : TimePoint());
}

Task<Result<IdleTimeRequest::Response>> HandleIdleTime(Session& session, rpc::CallHeader /*header*/,
                                                       IdleTimeRequest request) {
  co_return IdleTimeRequest::Response{
      static_cast<uint64_t>(GetIdleTime(session, request.directory) / 1us)};
}

Task<bool> IsWriterIdle(Session& session, NodeId writer, InodeNumber inode,
                        uint64_t min_idle_microseconds) {
  const auto response = co_await session.membership.Call(writer, IdleTimeRequest{inode});
  co_return response.has_value() && response->idle_microseconds >= min_idle_microseconds;
}

// Returns false if a writer or the master does not answer: a request for X would then stall.
Task<bool> AreOtherWritersIdle(Session& session, InodeNumber inode, Duration min_idle_time) {
  Result<lock::LockStatus> status = co_await lock::QueryLockStatus(session.membership, inode);
  if (!status || !status->unreported.empty()) co_return false;
  std::vector<lock::LockParticipant>& writers = status->holders;
  const NodeId own_node = session.membership.GetNodeId();
  std::erase_if(writers, [own_node](const lock::LockParticipant& holder) {
    return (holder.rights & lock::kIntentWrite) == 0 || holder.node == own_node;
  });
  const size_t sample_size = std::min(writers.size(), kMaxSampleSize);
  if (sample_size == 0) co_return true;
  const auto query_writer = [&](size_t index) {
    return IsWriterIdle(session, writers[(own_node + index) % writers.size()].node, inode,
                        min_idle_time / 1us * writers.size() / sample_size);
  };
  // The first writer is asked alone, so that a busy directory usually costs one message.
  if (!co_await query_writer(0)) co_return false;
  std::vector<Task<bool>> queries;
  for (size_t index = 1; index < sample_size; ++index) queries.push_back(query_writer(index));
  co_return std::ranges::all_of(co_await WhenAll(std::move(queries)), std::identity());
}

// Damage is left for the next call that reads the directory to report.
Task<> SettleDirectory(Session& session, InodeNumber inode) {
  co_await session.log.WaitForCapacity();
  if (const Result<LockedInode> locked = co_await LockInodeForWrite(session, inode)) {
    Change change(session);
    change.PutInode(*locked->cached);
    change.Commit(Visibility::kImmediate);
    ++session.loop.GetMetrics().GetValue("fs_directories_settled_total");
  }
  // The release also invalidates the kernel's copy of the times.
  session.locks.ReleaseWhenUnpinned(inode, lock::kModeX);
}

Task<> SettleUnlessPathWalk(Session& session, InodeNumber inode) {
  co_await Sleep(kPathWalkTime);
  const std::shared_ptr<CachedInode> directory = session.inodes.Find(inode);
  if (directory &&
      std::exchange(directory->estimate_use, EstimateUse::kNone) == EstimateUse::kStat) {
    co_await SettleIdleDirectory(session, inode);
  }
}

// Otherwise a node that keeps IS would estimate the time when it next uses the directory, which
// can be hours later.
Task<> SettleIfLastWriter(Session& session, InodeNumber inode, Duration idle_time) {
  if (co_await AreOtherWritersIdle(session, inode, idle_time)) {
    co_await SettleDirectory(session, inode);
  }
}

}  // namespace

void ServeIdleTimes(Session& session) {
  session.membership.Serve<IdleTimeRequest>(std::bind_front(HandleIdleTime, std::ref(session)));
}

Task<Result<>> LoadDirectoryTimes(Session& session, CachedInode& directory) {
  const Semaphore::Permit permit = co_await directory.time_mutex.Acquire();
  if (directory.has_current_times) co_return {};
  const std::vector<Block> blocks = CO_TRY(co_await session.metadata.ScanIfChanged(
      directory.inode.GetTimeRange(), directory.inode_version));
  std::optional<Timestamp> latest_time = directory.estimated_time;
  InodeStatus& status = directory.inode.status;
  // This node can have made a change during the scan.
  if (directory.version > directory.inode_version) {
    latest_time = std::max(latest_time, std::optional(status.change_time));
  }
  for (const Block& block : blocks) {
    if (block.version <= directory.inode_version) continue;
    const Timestamp time = CO_TRY(DecodeBlock<DirectoryTime>(block)).time;
    latest_time = std::max(latest_time, std::optional(time));
    directory.version = std::max(directory.version, block.version);
  }
  if (latest_time) status.modify_time = status.change_time = *latest_time;
  directory.has_current_times = true;
  co_return {};
}

Timestamp EstimateDirectoryTime(Session& session, CachedInode& directory) {
  if (std::exchange(directory.estimate_use, EstimateUse::kStat) == EstimateUse::kNone) {
    session.membership.GetScope().Spawn(SettleUnlessPathWalk(session, directory.number));
  }
  return directory.estimated_time.emplace(session.GetTimestamp());
}

void ReleaseDirectoryTimes(Session& session, CachedInode& directory,
                           const lock::LockRelease& release) {
  if (!directory.inode.IsStriped() || directory.inode.status.link_count == 0) return;
  if ((release.dropped & lock::kIntentRead) != 0 && directory.estimated_time) {
    Change change(session);
    change.PutDirectoryTime(directory, *directory.estimated_time);
    change.Commit(Visibility::kImmediate);
  }
  const Duration idle_time = GetIdleTime(session, directory.number);
  if ((release.dropped & (lock::kIntentWrite | lock::kWrite)) == lock::kIntentWrite &&
      release.requested == 0 && idle_time >= kMinIdleTime) {
    session.membership.GetScope().Spawn(SettleIfLastWriter(session, directory.number, idle_time));
  }
}

void PreventTimeEstimates(Session& session, InodeNumber inode, const AttributeChanges& changes) {
  const std::shared_ptr<CachedInode> cached = session.inodes.Find(inode);
  if (!cached || !cached->inode.IsStriped()) return;
  if (changes.modify_time) cached->last_write_lock_time = TimePoint();
  if (GetIdleTime(session, inode) >= kMinIdleTime) {
    session.locks.ReleaseWhenUnpinned(inode, lock::kIntentWrite);
  }
}

bool IsSharedDirectory(const Session& session, InodeNumber inode) {
  const std::shared_ptr<CachedInode> cached = session.inodes.Find(inode);
  if (!cached || !cached->inode.IsStriped()) return false;
  const lock::LockRights mode = session.locks.GetRights(inode) & lock::kModeX;
  return mode != 0 && mode != lock::kModeS && mode != lock::kModeX;
}

Task<> SettleIdleDirectory(Session& session, InodeNumber inode) {
  if (IsSharedDirectory(session, inode) && GetIdleTime(session, inode) >= kMinIdleTime &&
      co_await AreOtherWritersIdle(session, inode, kMinIdleTime) &&
      IsSharedDirectory(session, inode)) {
    co_await SettleDirectory(session, inode);
  }
}

}  // namespace wutong::fs
