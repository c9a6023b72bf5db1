#include "fsck/check_file_system.h"

#include <bit>

#include "fsck/reference_check.h"

namespace wutong::fsck {
namespace {

// A scan sees parts of concurrent transactions. All logs go home between scans, so a finding is
// real if it is in three consecutive ones with the same witness: the first shows that its cause
// preceded the second, and the third that nothing changed during the second.
constexpr int kListingScanCount = 3;
constexpr int kMinSynchronizationAttemptCount = 3;
constexpr Duration kSynchronizationTimeout = 30s;
constexpr int kMaxFailedScanCount = 5;
constexpr int kMaxAttemptCount = 5;
// The CellMapping::shift of each scan that sums. Concurrent operations mostly touch runs of
// consecutive numbers, so they unbalance few cells while a cell takes 2^12 numbers at a time.
constexpr std::array<uint8_t, 6> kCellShifts = {12, 12, 0, 0, 0, 0};
// For each cell that was unbalanced in the previous scan.
constexpr size_t kCellsPerImbalance = 64;
constexpr Duration kRetryInterval = 1s;
// Longer than the time for which an unlinked inode is kept for a possible open.
constexpr Duration kFreeProgressTimeout = 5s;

// Waits for the frees that are pending at the call, for as long as they make progress.
Task<Result<ClusterState>> WaitForPendingFrees(CheckSource& source) {
  const EventLoop& loop = co_await GetCurrentLoop();
  ClusterState state = CO_TRY(co_await source.Synchronize());
  std::vector<fs::InodeNumber> awaited = state.pending_work.orphans;
  for (TimePoint deadline = loop.GetTime() + kFreeProgressTimeout;
       !awaited.empty() && loop.GetTime() < deadline;) {
    co_await Sleep(kRetryInterval);
    state = CO_TRY(co_await source.Synchronize());
    std::vector<fs::InodeNumber>& orphans = state.pending_work.orphans;
    std::ranges::sort(orphans);
    const auto is_freed = [&](fs::InodeNumber inode) {
      return !std::ranges::binary_search(orphans, inode);
    };
    if (std::erase_if(awaited, is_freed) > 0) deadline = loop.GetTime() + kFreeProgressTimeout;
  }
  co_return state;
}

std::vector<BlockNumber> ListDifferingBlocks(const std::set<Finding>& findings) {
  std::vector<BlockNumber> blocks;
  for (const Finding& finding : findings) {
    if (finding.kind == FindingKind::kReplicasDiffer || finding.IsCorruptBlock()) {
      blocks.push_back(finding.block);
    }
  }
  std::ranges::sort(blocks);
  blocks.erase(std::ranges::unique(blocks).begin(), blocks.end());
  return blocks;
}

std::vector<fs::InodeNumber> ListAffectedInodes(const std::set<Finding>& findings) {
  std::set<fs::InodeNumber> inodes;
  for (const Finding& finding : findings) {
    if (finding.affected_inode != 0 && inodes.size() < kMaxExtraInodeCount) {
      inodes.insert(finding.affected_inode);
    }
    // The next scan then lists the reference to the block, and the one after it the file's path.
    if (finding.IsCorruptBlock() && inodes.size() < kMaxExtraInodeCount)
      inodes.insert(finding.block);
  }
  return {inodes.begin(), inodes.end()};
}

class FileSystemCheck {
 public:
  FileSystemCheck(CheckSource& source, CheckOptions options)
      : source_(source),
        options_(std::move(options)),
        plan_{.compares_data = options_.compares_data,
              .scans_unverified_copies = options_.scans_unverified_copies,
              .report_progress = options_.report_progress} {}

  Task<Result<CheckReport>> Run() {
    if (!CO_TRY(co_await NarrowTargets())) CO_TRY(co_await ConfirmFindings());
    co_return std::move(report_);
  }

 private:
  Task<Result<ClusterState>> FetchState() {
    if (!options_.writes_logs_home) co_return ClusterState{CO_TRY(co_await source_.GetMap())};
    co_return co_await (report_.scan_count == 0 ? WaitForPendingFrees(source_)
                                                : source_.Synchronize());
  }

  Task<Result<ClusterState>> WaitForState() {
    const EventLoop& loop = co_await GetCurrentLoop();
    const TimePoint deadline = loop.ComputeDeadline(kSynchronizationTimeout);
    for (int attempt = 1;; ++attempt) {
      Result<ClusterState> state = co_await FetchState();
      if (state || (attempt >= kMinSynchronizationAttemptCount && loop.GetTime() >= deadline))
        co_return state;
      co_await Sleep(kRetryInterval);
    }
  }

  Task<Result<Inventory>> RunScan() {
    Result<Inventory> inventory;
    do {
      ClusterState state = CO_TRY(co_await WaitForState());
      inventory = co_await TakeInventory(source_, std::move(state), plan_);
    } while (!inventory && ++failure_count_ < kMaxFailedScanCount);
    if (!inventory) co_return inventory;
    if (report_.scan_count++ == 0) unavailable_groups_ = inventory->unavailable_groups;
    // The filter does not select the damage in a group that an earlier scan has left out.
    if (inventory->unavailable_groups != unavailable_groups_) {
      co_return MakeError(ErrorCode::kStaleEpoch, "the set of unavailable groups keeps changing");
    }
    report_.inode_count = inventory->inode_count;
    report_.data_block_count = inventory->data_block_count;
    report_.pending_free_count = inventory->state.pending_work.orphans.size();
    plan_.compared_blocks = ListDifferingBlocks(inventory->findings);
    co_return inventory;
  }

  // A damaged target unbalances its cell in every scan, and one that was being changed does not.
  // Returns whether the file system is already known to be clean.
  Task<Result<bool>> NarrowTargets() {
    TargetFilter& filter = plan_.mode.filter;
    uint8_t bit_count = options_.min_cell_bit_count;
    for (const uint8_t shift : kCellShifts) {
      const CellMapping cells{static_cast<uint8_t>(filter.levels.size()), shift, bit_count};
      plan_.mode.cells = cells;
      Inventory inventory = CO_TRY(co_await RunScan());
      const size_t imbalance_count = filter.AddLevel(cells, inventory.sums);
      if (imbalance_count == 0) {
        const bool is_clean = CheckReferences(std::move(inventory)).empty();
        co_return is_clean;
      }
      // A cell has the targets that unbalanced it, their references, and its share of all others.
      const uint64_t count_per_cell =
          (uint64_t{2} << shift) + (inventory.selected_count >> bit_count);
      if (imbalance_count * count_per_cell <= options_.max_listed_count) break;
      bit_count = std::clamp<uint8_t>(std::bit_width(imbalance_count * kCellsPerImbalance),
                                      options_.min_cell_bit_count, kMaxCellBitCount);
    }
    co_return false;
  }

  Task<Result<>> ConfirmFindings() {
    plan_.mode.cells.reset();
    std::set<Finding> findings;
    for (int i = 0; i < kListingScanCount; ++i) {
      // The latest are kept, because only they have the paths of `extra_inodes`.
      std::set<Finding> latest = CheckReferences(CO_TRY(co_await RunScan()));
      if (i > 0) {
        std::erase_if(latest, [&](const Finding& finding) { return !findings.contains(finding); });
      }
      findings = std::move(latest);
      if (findings.empty()) break;
      plan_.mode.filter.extra_inodes = ListAffectedInodes(findings);
    }
    report_.findings.assign(findings.begin(), findings.end());
    co_return {};
  }

  CheckSource& source_;
  const CheckOptions options_;
  ScanPlan plan_;
  CheckReport report_;
  std::set<GroupId> unavailable_groups_;  // In the first scan.
  int failure_count_ = 0;
};

}  // namespace

Task<Result<CheckReport>> CheckFileSystem(CheckSource& source, CheckOptions options) {
  for (int attempt = 1;; ++attempt) {
    Result<CheckReport> report = co_await FileSystemCheck(source, options).Run();
    if (report || report.error().code != ErrorCode::kStaleEpoch || attempt == kMaxAttemptCount) {
      co_return report;
    }
  }
}

}  // namespace wutong::fsck
