#include "fs/files/loss_index.h"

#include "fs/caching/inode_locks.h"
#include "fs/caching/lock_tags.h"
#include "fs/files/interrupted_writes.h"
#include "fs/names/ancestors.h"
#include "fs/names/tree_search.h"
#include "fs/path_description.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// An unavailable group must not stall the renames of all directories.
constexpr Duration kTaskTimeout = 10s;
constexpr uint64_t kRecoveryTimeoutTicks = 10;
constexpr size_t kConcurrentReadCount = 32;
// A larger tree counts as having each unlocated file.
constexpr size_t kMaxSearchedEntryCount = 100'000;

uint64_t CountRecoveredIncarnations(const cluster::ClusterMap& map) {
  return map.last_incarnation - map.incarnations.size();
}

}  // namespace

LossIndex::LossIndex(Session& session, EventLoop& loop)
    : session_(session), reads_(loop, kConcurrentReadCount) {}

bool LossIndex::IsKnownToHaveNoLoss(InodeNumber directory) const {
  const auto is_indexed = [this](const auto& loss) {
    const auto version = report_versions_.find(loss.first);
    return version != report_versions_.end() && version->second == loss.second.fence_version;
  };
  return !NeedsLoad() && !HasAwaitedTask() && new_inodes_.empty() && unlocated_files_.empty() &&
         !files_by_directory_.contains(directory) && ListAwaitedRecoveries().empty() &&
         std::ranges::all_of(session_.crash_reports.GetLosses(), is_indexed);
}

Task<Result<>> LossIndex::CheckDirectory(InodeNumber directory) {
  cluster::Membership& membership = session_.membership;
  const TimePoint deadline = session_.loop.GetTime() + kTaskTimeout;
  for (const Incarnation incarnation : ListAwaitedRecoveries()) {
    while (membership.GetMap().incarnations.contains(incarnation) &&
           session_.loop.GetTime() < deadline) {
      co_await membership.GetChangeCondition().WaitUntil(deadline);
    }
  }
  for (const auto& [inode, loss] : session_.crash_reports.GetLosses()) {
    if (std::exchange(report_versions_[inode], loss.fence_version) != loss.fence_version) {
      AddFile(inode);
    }
  }
  for (const InodeNumber inode : unlocated_files_) AddFile(inode);  // It may have been released.
  StartInspections();
  if (NeedsLoad() && !std::exchange(is_loading_, true)) StartTask(LoadList());
  const TimePoint task_deadline = session_.loop.GetTime() + kTaskTimeout;
  while (HasAwaitedTask() && session_.loop.GetTime() < task_deadline) {
    co_await task_ended_.WaitUntil(std::min(*task_deadlines_.rbegin(), task_deadline));
  }

  std::set<InodeNumber> contained_files = co_await SearchUnlocatedFiles(directory);
  if (const auto files = files_by_directory_.find(directory); files != files_by_directory_.end()) {
    for (const InodeNumber number : auto(files->second)) {
      if ((co_await InspectFile(number)).contains(directory)) contained_files.insert(number);
    }
  }
  for (const InodeNumber number : contained_files) {
    // A node that has returned from a fence stores its buffer before it gives up the lock.
    const Result<LockedInode> locked = co_await LockInodeForRead(session_, number);
    if (!locked || session_.lost_writes.CheckNoLoss(*locked->cached)) continue;
    co_return session_.lost_writes.RefuseCall("rename", directory,
                                              "contains a file with lost writes");
  }
  co_return {};
}

Task<> LossIndex::AnnounceRecord(BlockNumber number) {
  co_await session_.metadata.StageRanges({{number, 1}});
  std::ignore = co_await session_.locks.Acquire(
      {.name = kLossIndexLock, .minimum = lock::kModeX, .tag = kUncachedTag});
  recovered_count_.reset();  // The grant hides an earlier loss of the lock.
  session_.locks.Release(kLossIndexLock, lock::kModeX);
}

std::vector<Incarnation> LossIndex::ListAwaitedRecoveries() const {
  const cluster::Membership& membership = session_.membership;
  const cluster::ClusterMap& map = membership.GetMap();
  std::vector<Incarnation> incarnations;
  for (const auto& [incarnation, record] : map.incarnations) {
    if (record.state == cluster::IncarnationState::kFenced &&
        membership.GetTick() < map.nodes.at(record.node).fence_tick + kRecoveryTimeoutTicks) {
      incarnations.push_back(incarnation);
    }
  }
  return incarnations;
}

bool LossIndex::NeedsLoad() const {
  return recovered_count_ != CountRecoveredIncarnations(session_.membership.GetMap()) ||
         (session_.locks.GetRights(kLossIndexLock) & lock::kRead) == 0;
}

bool LossIndex::HasAwaitedTask() const {
  return !task_deadlines_.empty() && session_.loop.GetTime() < *task_deadlines_.rbegin();
}

void LossIndex::StartTask(Task<> task) {
  session_.membership.GetScope().Spawn(
      RunTask(std::move(task), task_deadlines_.insert(session_.loop.GetTime() + kTaskTimeout)));
}

Task<> LossIndex::RunTask(Task<> task, std::multiset<TimePoint>::iterator deadline) {
  co_await task;
  task_deadlines_.erase(deadline);
  task_ended_.NotifyAll();
}

void LossIndex::StartInspections() {
  for (const InodeNumber inode : std::exchange(new_inodes_, {})) StartTask(IndexFile(inode));
}

// After a failure, the next check tries again.
Task<> LossIndex::LoadList() {
  while (NeedsLoad()) {
    ++session_.loop.GetMetrics().GetValue("fs_loss_index_loads_total");
    const bool is_locked =
        (co_await session_.locks.Acquire(
             {.name = kLossIndexLock, .minimum = lock::kModeS, .tag = kUncachedTag}))
            .has_value();
    recovered_count_ = CountRecoveredIncarnations(session_.membership.GetMap());
    if (is_locked && co_await ScanRecords()) continue;
    recovered_count_.reset();
    break;
  }
  is_loading_ = false;
}

Task<Result<>> LossIndex::ScanRecords() {
  for (BlockRange range = kLossRecordRange; range.count > 0;) {
    const ScanPage page = CO_TRY(co_await session_.metadata.Scan({range}));
    range = page.remainder;
    for (const Block& block : page.blocks) {
      if (std::exchange(record_versions_[block.range.first], block.version) == block.version) {
        continue;
      }
      const InterruptedWrites record =
          DecodeBlock<InterruptedWrites>(block).value_or(InterruptedWrites());
      for (const auto& [inode, path] : record.paths) {
        if (!path.ends_with(kSyncedSuffix)) AddFile(inode);
      }
      StartInspections();
      co_await YieldIfOverdue();
    }
  }
  co_return {};
}

Task<> LossIndex::IndexFile(InodeNumber number) {
  const ExpiringSemaphore::Permit permit = co_await reads_.Acquire();
  co_await InspectFile(number);
}

Task<std::set<InodeNumber>> LossIndex::InspectFile(InodeNumber number) {
  co_await session_.lost_writes.WaitUntilStored(number);
  const Block block = (co_await session_.metadata.Read(number)).value_or(Block());
  const Inode inode = DecodeBlock<Inode>(block).value_or(Inode());
  const bool has_loss = session_.lost_writes.HasStoredLoss(number, inode);
  std::set<InodeNumber> ancestors;
  // A node can list a file before it has replaced its own mark by the loss.
  const bool is_indexed =
      inode.status.link_count > 0 && (has_loss || inode.write_loss.buffering_incarnation != 0);
  if (is_indexed) {
    ancestors = (co_await ListAncestors(session_, inode.parent)).value_or(std::set<InodeNumber>());
  }
  if (is_indexed && (inode.status.link_count > 1 || inode.parent == 0)) {
    unlocated_files_.insert(number);
  } else {
    unlocated_files_.erase(number);
  }
  if (const auto previous = ancestors_by_file_.extract(number)) {
    for (const InodeNumber directory : previous.mapped()) {
      files_by_directory_[directory].erase(number);
      if (files_by_directory_[directory].empty()) files_by_directory_.erase(directory);
    }
  }
  for (const InodeNumber directory : ancestors) files_by_directory_[directory].insert(number);
  if (!ancestors.empty()) ancestors_by_file_[number] = ancestors;
  co_return has_loss ? ancestors : std::set<InodeNumber>();
}

Task<std::set<InodeNumber>> LossIndex::SearchUnlocatedFiles(InodeNumber directory) {
  if (unlocated_files_.empty()) co_return {};
  TreeSearch search{.inodes = unlocated_files_, .remaining_entry_count = kMaxSearchedEntryCount};
  co_await RunWithTimeout(SearchTree(session_, directory, search), kTaskTimeout);
  if (search.remaining_entry_count > 0) co_return std::move(search.found_inodes);
  Log(LogLevel::kWarning,
      "directory {:?} has {} entries or more, so it counts as containing the {} files that have "
      "lost writes and several links",
      ConvertToDisplayPath(session_.DescribePath(directory)), kMaxSearchedEntryCount,
      search.inodes.size());
  co_return std::move(search.inodes);
}

}  // namespace wutong::fs
