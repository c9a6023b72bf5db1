#include "store/index_writer.h"

#include <algorithm>
#include <ranges>

#include "store/damaged_ranges.h"

namespace wutong::store {
namespace {

constexpr size_t kStepRowCount = 256;
// Bounds how long a removal delays the reclaiming of journal space.
constexpr int kMaxRemovalStepCount = 512;
constexpr size_t kReadAheadCount = 8;

const Entry kRemoval;

enum class RowKind : uint8_t { kAny, kTombstone };

std::vector<GroupId> ListGroups(const IndexTransaction& transaction) {
  const auto groups = std::views::keys(transaction.GetGroups());
  return {groups.begin(), groups.end()};
}

// The parts of `group` in which tombstones expire. In a damaged range, they must still hide the
// rows that another replica will supply.
std::vector<RangeTombstone> ListExpiryRanges(GroupId id, const IndexedGroup& group) {
  std::vector<RangeTombstone> ranges;
  BlockRange remainder = GetGroupRange(id);
  for (const auto& [range, end_version, digest] : group.damaged_ranges) {
    if (range.first > remainder.first) {
      ranges.push_back({{remainder.first, range.first - remainder.first}, group.floor});
    }
    if (range.GetEnd() > remainder.first) remainder = remainder.GetSuffix(range.GetEnd());
  }
  if (remainder.count > 0) ranges.push_back({remainder, group.floor});
  return ranges;
}

// Removes rows that are older than the range in which they lie.
class RowRemover {
 public:
  RowRemover(IndexTransaction& transaction, RowKind kind)
      : transaction_(transaction), kind_(kind) {}

  bool IsExhausted() const { return step_count_ == kMaxRemovalStepCount; }

  // `ranges` are ascending, disjoint and in `group`. Leaves in them what it has not finished.
  Task<Result<>> RemoveRows(GroupId group, std::span<RangeTombstone>& ranges) {
    while (!ranges.empty() && !IsExhausted()) {
      std::vector<BlockNumber> numbers;
      for (size_t cost = 0; !ranges.empty() && cost < kStepRowCount;) {
        cost += CO_TRY(co_await FindRows(group, ranges.front(), numbers));
        if (ranges.front().range.count == 0) ranges = ranges.subspan(1);
      }
      step_count_ += !ranges.empty();
      CO_TRY(
          co_await transaction_.EditRows(numbers, [](size_t, const Entry&) { return &kRemoval; }));
      if (!ranges.empty()) co_await YieldToOtherTasks();
    }
    co_return {};
  }

 private:
  // Searches a prefix of `work`, removes that prefix from it, and returns the cost in rows.
  Task<Result<size_t>> FindRows(GroupId group, RangeTombstone& work,
                                std::vector<BlockNumber>& numbers) {
    constexpr size_t kSeekCost = 8;
    const BlockRange range = std::exchange(work.range, {work.range.GetEnd(), 0});
    size_t cost = kSeekCost;
    TreeVisitor visitor{.read_ahead_count = kReadAheadCount};
    visitor.is_selected = [&](const Subtree& subtree) {
      return kind_ == RowKind::kAny || subtree.oldest_tombstone < work.version;
    };
    // The edit removes the node, whose rows would otherwise return if it became readable.
    visitor.visit_lost = [&](const Subtree& subtree) {
      numbers.push_back(std::max(subtree.first, range.first));
    };
    visitor.visit_row = [&](const IndexNode& leaf, size_t index) {
      const IndexRow row = leaf.GetRow(index);
      if (++cost > kStepRowCount) {
        work.range = range.GetSuffix(row.number);
        return Traversal::kStop;
      }
      if (row.GetVersion() < work.version && (kind_ == RowKind::kAny || row.IsTombstone())) {
        numbers.push_back(row.number);
      }
      return Traversal::kContinue;
    };
    if (const std::optional<Subtree> root = transaction_.GetGroups().at(group)->root) {
      std::ignore = CO_TRY(co_await TraverseTree(transaction_.GetNodes(), *root, range, visitor));
    }
    co_return cost;
  }

  IndexTransaction& transaction_;
  RowKind kind_;
  int step_count_ = 0;
};

}  // namespace

Task<Result<>> MergeEntries(IndexTransaction& transaction, const Generation& generation) {
  for (auto position = generation.entries.begin(); position != generation.entries.end();) {
    std::vector<BlockNumber> numbers;
    std::vector<const JournaledEntry*> entries;
    for (; position != generation.entries.end() && numbers.size() < kStepRowCount; ++position) {
      numbers.push_back(position->first);
      entries.push_back(&position->second);
    }
    CO_TRY(co_await transaction.EditRows(numbers, [&entries](size_t index, const Entry& previous) {
      const auto& [entry, sequence, is_repair] = *entries[index];
      return entry.Supersedes(previous.version, is_repair) ? &entry : nullptr;
    }));
  }
  co_return {};
}

void MergeFloorsAndRanges(IndexTransaction& transaction, const Generation& generation) {
  for (const auto& [id, tombstones] : generation.range_tombstones) {
    IndexedGroup& group = transaction.EditGroup(id);
    for (const RangeTombstone& tombstone : tombstones.ListAll(id)) {
      group.range_tombstones.Add(tombstone);
      group.unswept_ranges.Add(tombstone);
      std::erase_if(group.damaged_ranges, [&tombstone](const DamagedRange& damaged) {
        return tombstone.version >= damaged.end_version &&
               tombstone.range.Contains(damaged.range.first) &&
               tombstone.range.Contains(damaged.range.GetEnd() - 1);
      });
    }
  }
  for (const auto& [id, floor] : generation.floors) {
    IndexedGroup& group = transaction.EditGroup(id);
    group.floor = std::max(group.floor, floor);
  }
}

Task<Result<bool>> SweepRanges(IndexTransaction& transaction) {
  RowRemover remover(transaction, RowKind::kAny);
  for (const GroupId id : ListGroups(transaction)) {
    std::vector<RangeTombstone> ranges = transaction.GetGroups().at(id)->unswept_ranges.ListAll(id);
    if (ranges.empty()) continue;
    std::span<RangeTombstone> remainder = ranges;
    CO_TRY(co_await remover.RemoveRows(id, remainder));
    RangeTombstones& unswept_ranges = transaction.EditGroup(id).unswept_ranges = {};
    for (const RangeTombstone& range : remainder) unswept_ranges.Add(range);
    if (remover.IsExhausted()) co_return true;
  }
  co_return false;
}

Task<Result<bool>> ExpireTombstones(IndexTransaction& transaction) {
  RowRemover remover(transaction, RowKind::kTombstone);
  for (const GroupId id : ListGroups(transaction)) {
    const std::shared_ptr<const IndexedGroup> group = transaction.GetGroups().at(id);
    if (!group->range_tombstones.IsEmpty()) co_await YieldToOtherTasks();
    for (const RangeTombstone& tombstone : group->range_tombstones.ListAll(id)) {
      if (tombstone.version < group->floor &&
          !OverlapsDamage(group->damaged_ranges, tombstone.range) &&
          group->unswept_ranges.List(tombstone.range, 1).empty()) {
        transaction.EditGroup(id).range_tombstones.Remove(tombstone);
      }
    }
    std::vector<RangeTombstone> ranges = ListExpiryRanges(id, *group);
    std::span<RangeTombstone> remainder = ranges;
    CO_TRY(co_await remover.RemoveRows(id, remainder));
  }
  co_return remover.IsExhausted();
}

Task<Result<bool>> DropGroupRows(IndexTransaction& transaction, GroupId group) {
  transaction.EditGroup(group).is_partly_dropped = true;
  RowRemover remover(transaction, RowKind::kAny);
  RangeTombstone range{GetGroupRange(group), std::numeric_limits<Version>::max()};
  std::span<RangeTombstone> remainder(&range, 1);
  CO_TRY(co_await remover.RemoveRows(group, remainder));
  if (remainder.empty()) transaction.RemoveGroup(group);
  co_return !remainder.empty();
}

Task<Result<>> PruneRows(IndexTransaction& transaction, std::vector<BlockSummary> summaries) {
  // Without its tombstone, an unswept row would be visible again.
  for (bool must_sweep = std::ranges::count(summaries, 0, &BlockSummary::size) > 0; must_sweep;) {
    must_sweep = CO_TRY(co_await SweepRanges(transaction));
  }
  std::set<std::pair<BlockNumber, Version>> rows;
  for (const auto& [range, version, size, checksum] : summaries) {
    const GroupId group = GetGroupId(range.first);
    if (!transaction.GetGroups().contains(group)) continue;
    // Nothing would hide an earlier row of a detached subtree.
    if (OverlapsDamage(transaction.GetGroups().at(group)->damaged_ranges, range)) {
      transaction.ReleaseDetachedSubtrees(group);
    }
    if (size == 0) transaction.EditGroup(group).range_tombstones.Remove({range, version});
    if (range.count == 1) rows.emplace(range.first, version);
  }
  std::vector<BlockNumber> numbers;
  std::ranges::unique_copy(std::views::keys(rows), std::back_inserter(numbers));
  co_return co_await transaction.EditRows(numbers, [&](size_t index, const Entry& previous) {
    return rows.contains({numbers[index], previous.version}) ? &kRemoval : nullptr;
  });
}

}  // namespace wutong::store
