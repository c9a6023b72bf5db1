#include "fsck/check_file_system.h"

#include "fsck/tree_check.h"

namespace wutong {
namespace {

// A scan sees parts of concurrent transactions. All logs go home between scans, so a finding is
// real if it is in three consecutive ones with the same witness: the first shows that its cause
// preceded the second, and the third that nothing changed during the second.
constexpr int kPassCount = 3;
constexpr int kMaxFailedPassCount = 30;
constexpr Duration kRetryInterval = 1s;
// Longer than the time for which an unlinked inode is kept for a possible open.
constexpr Duration kFreeProgressTimeout = 5s;

// Waits for the frees that are pending at the call, for as long as they make progress.
Task<Result<ClusterState>> WaitForPendingFrees(CheckSource& source) {
  const EventLoop& loop = co_await GetCurrentLoop();
  ClusterState state = CO_TRY(co_await source.Synchronize());
  std::vector<InodeNumber> awaited = state.pending_work.orphans;
  for (TimePoint deadline = loop.GetTime() + kFreeProgressTimeout;
       !awaited.empty() && loop.GetTime() < deadline;) {
    co_await Sleep(kRetryInterval);
    state = CO_TRY(co_await source.Synchronize());
    std::vector<InodeNumber>& orphans = state.pending_work.orphans;
    std::ranges::sort(orphans);
    const auto is_freed = [&](InodeNumber inode) {
      return !std::ranges::binary_search(orphans, inode);
    };
    if (std::erase_if(awaited, is_freed) > 0) deadline = loop.GetTime() + kFreeProgressTimeout;
  }
  co_return state;
}

Task<Result<Inventory>> RunPass(CheckSource& source, bool is_first, const CheckOptions& options) {
  ClusterState state =
      CO_TRY(is_first ? co_await WaitForPendingFrees(source) : co_await source.Synchronize());
  co_return co_await TakeInventory(source, std::move(state), options);
}

}  // namespace

Task<Result<CheckReport>> CheckFileSystem(CheckSource& source, CheckOptions options) {
  CheckReport report;
  for (int pass_count = 0, failure_count = 0; pass_count < kPassCount;) {
    Result<Inventory> inventory = co_await RunPass(source, pass_count == 0, options);
    if (!inventory) {
      if (++failure_count == kMaxFailedPassCount) co_return std::unexpected(inventory.error());
      co_await Sleep(kRetryInterval);
      continue;
    }
    report.inode_count = inventory->inodes.size();
    report.data_block_count = inventory->data_blocks.size();
    report.pending_free_count = inventory->state.pending_work.orphans.size();
    const std::set<Finding> findings = CheckTree(std::move(*inventory));
    if (pass_count++ == 0) report.findings.assign(findings.begin(), findings.end());
    std::erase_if(report.findings,
                  [&](const Finding& finding) { return !findings.contains(finding); });
    if (report.findings.empty()) break;
  }
  co_return report;
}

}  // namespace wutong
