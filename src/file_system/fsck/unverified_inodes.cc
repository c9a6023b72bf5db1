#include "fsck/unverified_inodes.h"

#include "fsck/reference_check.h"
#include "lock/lock_master.h"

namespace wutong::fsck {
namespace {

// The blocks of which some logs may have a later state.
struct LoggedBlocks {
  std::set<BlockNumber> numbers;
  std::vector<GroupId> whole_groups;  // Ascending.

  bool OverlapsRange(BlockRange range) const {
    const auto number = numbers.lower_bound(range.first);
    return (number != numbers.end() && range.Contains(*number)) ||
           std::ranges::binary_search(whole_groups, GetGroupId(range.first));
  }
};

LoggedBlocks SelectLoggedBlocks(const cluster::ClusterMap& map,
                                const std::vector<Incarnation>& logs,
                                const std::vector<LockedBlocks>& locked_blocks) {
  LoggedBlocks logged;
  std::map<GroupId, size_t> holder_counts;
  for (const LockedBlocks& locked : locked_blocks) {
    if (std::ranges::count(logs, locked.holder) == 0) continue;
    logged.numbers.insert(locked.numbers.begin(), locked.numbers.end());
    ++holder_counts[locked.group];
  }
  for (size_t group = 0; group < map.groups.size(); ++group) {
    if (holder_counts[group] < logs.size()) logged.whole_groups.push_back(group);
  }
  return logged;
}

// Its filter selects no target.
ScanPlan MakeEmptyPlan() {
  ScanPlan plan{.compared_blocks = std::vector<BlockNumber>(), .scans_unverified_copies = true};
  plan.mode.filter.AddLevel({}, {});
  return plan;
}

Task<Result<Inventory>> RunScan(CheckSource& source, ScanPlan plan) {
  ClusterState state{CO_TRY(co_await source.GetMap())};
  co_return co_await TakeInventory(source, std::move(state), plan);
}

}  // namespace

Task<Result<std::vector<LockedBlocks>>> CollectLockedBlocks(CheckSource& source) {
  co_await Sleep(lock::LockMasterOptions().stalled_recovery_timeout + 1s);
  co_return CO_TRY(co_await RunScan(source, MakeEmptyPlan())).locked_blocks;
}

Task<Result<UnverifiedInodes>> FindUnverifiedInodes(CheckSource& source,
                                                    std::vector<Incarnation> logs,
                                                    std::vector<LockedBlocks> locked_blocks) {
  const cluster::ClusterMap map = CO_TRY(co_await source.GetMap());
  const LoggedBlocks logged = SelectLoggedBlocks(map, logs, locked_blocks);
  ScanPlan plan = MakeEmptyPlan();
  plan.is_range_selected = std::bind_front(&LoggedBlocks::OverlapsRange, &logged);
  const Inventory inventory = CO_TRY(co_await RunScan(source, plan));

  std::set<fs::InodeNumber> inodes = logged.numbers;
  inodes.insert(inventory.survivors.begin(), inventory.survivors.end());
  inodes.insert(inventory.selected_owners.begin(), inventory.selected_owners.end());
  uint64_t inode_count = inodes.size();
  for (const auto& [group, count] : inventory.group_inode_counts) {
    if (std::ranges::binary_search(logged.whole_groups, group)) inode_count += count;
  }
  TargetFilter& filter = plan.mode.filter;
  filter.extra_inodes.assign(inodes.begin(), inodes.end());
  filter.extra_inodes.resize(std::min(inodes.size(), kMaxExtraInodeCount));
  const bool is_within_limit = inode_count <= kMaxExtraInodeCount;
  if (is_within_limit) filter.extra_groups = logged.whole_groups;

  std::set<Finding> findings;
  if (inode_count > 0) findings = DescribeListedInodes(CO_TRY(co_await RunScan(source, plan)));
  co_return UnverifiedInodes{{findings.begin(), findings.end()}, is_within_limit};
}

}  // namespace wutong::fsck
