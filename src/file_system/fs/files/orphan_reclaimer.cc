#include "fs/files/orphan_reclaimer.h"

#include "base/safety_rules.h"
#include "fs/caching/inode_locks.h"
#include "fs/files/file_map.h"

namespace wutong::fs {
namespace {

constexpr Duration kErrorRetryInterval = 60s;
constexpr uint32_t kScanBlockCount = 512;
// Bounds the time for which a count holds the event loop.
constexpr size_t kMaxCountedOrphanCount = 16384;
// A step that takes longer is waiting for another node to close the file.
constexpr Duration kStepTimeout = OpenDeadlines::kGracePeriod + 1s;

// Whether a bucket or map page of the removed `inode` remains for its pre-images.
Task<Result<bool>> HasStubs(Session& session, const Inode& inode) {
  if (session.membership.GetMap().snapshots.generation == 0 ||
      !IsRuleEnabled("snapshot_keeps_occupied_ranges")) {
    co_return false;
  }
  for (BlockRange range : inode.GetRanges()) {
    while (range.count > 0 && range != inode.GetTimeRange()) {
      const ScanPage page = CO_TRY(co_await session.metadata.Scan({range, kScanBlockCount, false}));
      if (!page.blocks.empty()) co_return true;
      range = page.remainder;
    }
  }
  co_return false;
}

// The cleaner makes the inode an orphan again when it drops a pre-image of it or of its ranges.
void ReduceToStub(Change& change, CachedInode& cached) {
  Inode& inode = cached.inode;
  inode.GetHistory().is_stub = true;
  inode.data_version = inode.status.size = inode.staged_end = inode.preallocated_end = 0;
  inode.inline_data = {};
  inode.extended_attributes.clear();
  change.PutInode(cached);
}

void FreeInode(Change& change, CachedInode& cached, bool has_stubs = false) {
  DiscardPageBlocks(change, cached.inode, cached.inode.first_page);
  if (has_stubs) return ReduceToStub(change, cached);
  for (const BlockRange range : cached.inode.GetRanges()) {
    change.FreeBlocks(cached.inode, range, /*byte_count=*/0);
  }
  if (!cached.inode.GetHistory().pre_images.empty()) return ReduceToStub(change, cached);
  cached.exists = false;
  cached.inode.inline_data = {};
  change.PutInode(cached);
}

// The lock shows the use by any other node that is running.
bool MayBeInUse(const Session& session, InodeNumber inode) {
  return session.open_files.FindFile(inode) ||
         session.open_deadlines.GetDeadline(inode) > session.loop.GetTime() ||
         (session.restart_reservations.IsInodeReserved(inode) &&
          IsRuleEnabled("restart_reserves_inodes"));
}

}  // namespace

void FreeOrOrphanInode(Session& session, Change& change, CachedInode& cached) {
  if ((session.locks.GetRights(cached.number) & lock::kDelete) == 0 || cached.inode.IsDirectory() ||
      cached.inode.HasMapPages() || !cached.content_mutex.IsIdle() ||
      MayBeInUse(session, cached.number)) {
    return change.AddOrphan(cached.number);
  }
  FreeInode(change, cached);
  session.idle_locks.Push(cached.number);
}

Task<> OrphanReclaimer::Run() {
  return session_.new_orphans.Run([this](InodeNumber inode) {
    if (step_start_times_.try_emplace(inode, TimePoint::max()).second)
      session_.membership.GetScope().Spawn(Reclaim(inode));
  });
}

PendingFrees OrphanReclaimer::CountPendingFrees() const {
  PendingFrees frees;
  for (size_t count = 0; const InodeNumber inode : session_.log.GetOrphans()) {
    if (frees.has_any && ++count > kMaxCountedOrphanCount) break;
    const std::shared_ptr<CachedInode> cached = session_.inodes.Find(inode);
    const InodeStatus status = cached ? cached->inode.status : InodeStatus();
    const auto step = step_start_times_.find(inode);
    const bool is_open = step != step_start_times_.end()
                             ? session_.loop.GetTime() - kStepTimeout >= step->second
                             : status.link_count == 0 &&
                                   (!cached || cached->inode.stale_pages.empty()) &&
                                   session_.open_files.FindFile(inode);
    if (is_open) continue;
    frees.has_any = true;
    const uint64_t kept_bytes = status.link_count == 0 ? 0 : status.size;
    frees.byte_count += status.allocated_bytes - std::min(status.allocated_bytes, kept_bytes);
  }
  return frees;
}

Task<> OrphanReclaimer::Reclaim(InodeNumber inode) {
  while (session_.log.GetOrphans().contains(inode)) {
    const Result<bool> is_complete = co_await RunStep(inode);
    if (!is_complete) {
      Log(LogLevel::kError, "cannot free inode {}: {}", inode, DescribeError(is_complete.error()));
      step_start_times_[inode] = session_.loop.GetTime();
      co_await Sleep(kErrorRetryInterval);
    } else if (!*is_complete) {
      session_.new_orphans.Push(inode);
      break;
    }
  }
  step_start_times_.erase(inode);
}

Task<Result<bool>> OrphanReclaimer::RunStep(InodeNumber inode) {
  const std::shared_ptr<CachedInode> known = session_.inodes.Find(inode);
  // The pages of a truncation are freed first, because an unlinked file may stay open.
  bool is_unlinked =
      known && known->inode.status.link_count == 0 && known->inode.stale_pages.empty();
  std::optional<Inode> outdated;
  if (is_unlinked && !IsRuleEnabled("free_under_exclusive_lock")) outdated = known->inode;
  // Each round pins the lock anew, so that other nodes can use a large file between the steps.
  for (int stall_count = 0;;) {
    if (is_unlinked && MayBeInUse(session_, inode)) co_return false;
    co_await session_.log.WaitForCapacity();
    step_start_times_[inode] = session_.loop.GetTime();
    LockedInode locked = CO_TRY(co_await LockInodeBlock(
        session_,
        {inode, is_unlinked ? lock::LockRights{lock::kModeX | lock::kDelete} : lock::kModeX}));
    step_start_times_[inode] = TimePoint::max();  // The rest does not wait for a close.
    CachedInode& cached = *locked.cached;
    Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
    if (outdated) cached.inode = *std::exchange(outdated, std::nullopt);
    if (cached.exists && cached.inode.status.link_count == 0 &&
        (is_unlinked || cached.inode.stale_pages.empty())) {
      if (!std::exchange(is_unlinked, true) || MayBeInUse(session_, inode)) continue;
      if (cached.inode.HasMapPages() && cached.inode.GetMappedEnd() > kPageSpan) {
        cached.inode.staged_end = cached.inode.preallocated_end = 0;
        cached.inode.status.size = kPageSpan;
        cached.inode.stale_pages = {{1, kMaxPageCount}};
        if (IsRuleEnabled("partly_freed_is_stale")) cached.inode.data_version = 0;  // See IsUsable.
        cached.pages.clear();
      }
    }
    if (cached.exists && !cached.inode.stale_pages.empty()) {
      if (auto freed =
              co_await session_.stalls.Watch(FreeStalePages(session_, cached), stall_count)) {
        CO_TRY(*std::move(freed));
        continue;
      }
      ++stall_count;
      permit.reset();
      locked.pin = {};
      co_await session_.metadata.WaitForRanges(cached.inode.GetRanges());
      continue;
    }
    const Version version = cached.version;
    const bool has_stubs =
        cached.exists && is_unlinked && CO_TRY(co_await HasStubs(session_, cached.inode));
    if (cached.version != version) continue;  // This node's cleaner may have removed the last.
    Change change(session_);
    if (cached.exists && is_unlinked) FreeInode(change, cached, has_stubs);
    change.RemoveOrphan(inode);
    change.Commit();
    if (is_unlinked || !cached.exists) session_.idle_locks.Push(inode);
    co_return true;
  }
}

}  // namespace wutong::fs
