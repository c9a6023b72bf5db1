#include "usage/group_counter.h"

#include "block/partial_scan.h"
#include "store/format.h"
#include "usage/inode_usage.h"

namespace wutong::usage {
namespace {

constexpr uint64_t kLeafSize = uint64_t{1} << store::kDigestLeafBitCount;
// A foreground request can wait behind this many blocks.
constexpr uint32_t kScanBlockCount = 256;
// 1.5 MiB for each group. Without its rows, a leaf that changes is read whole.
constexpr size_t kMaxKeptRowCount = 32'768;
constexpr Duration kRowLifetime = 1min;

}  // namespace

void GroupCounter::Totals::Add(const Totals& other) {
  for (const auto& [id, sum] : other.sums) sums[id] += sum;
  directories.insert(other.directories.begin(), other.directories.end());
}

Task<Result<GroupCounter::Totals>> GroupCounter::CountInodes(store::BlockStore& store) {
  CO_TRY(co_await FindEarlyInodes());
  CO_TRY(co_await CountChildren(store, {MakeBlockNumber(group_, 0), kGroupBlockCount}));
  has_counted_ = true;
  const TimePoint expiry_time = membership_.GetLoop().GetTime() - kRowLifetime;
  Totals totals;
  kept_row_count_ = 0;
  for (auto& [first, leaf] : leaves_) {
    totals.Add(leaf.totals);
    if (leaf.count_time < expiry_time) leaf.rows = std::vector<Row>();
    kept_row_count_ += leaf.rows.size();
  }
  co_return totals;
}

// No inode is added there any more. Buckets fill that region sparsely, so following all of its
// leaves would take memory for each name.
Task<Result<>> GroupCounter::FindEarlyInodes() {
  while (next_early_index_ < fs::kFirstSerialTableIndex) {
    const Semaphore::Permit permit = co_await scan_mutex_.Acquire();
    const BlockRange range{MakeBlockNumber(group_, next_early_index_),
                           fs::kFirstSerialTableIndex - next_early_index_};
    const block::PartialScanPage scan = CO_TRY(co_await block::ScanValidBlocks(
        membership_, blocks_, {range, kScanBlockCount}, membership_.GetNodeId()));
    for (const Block& block : scan.page.blocks) {
      if (DecodeLinkedInode(block).value_or(std::nullopt)) {
        early_leaves_.insert(block.range.first / kLeafSize * kLeafSize);
      }
    }
    const BlockRange remainder = scan.page.remainder;
    next_early_index_ = GetBlockIndex(remainder.count > 0 ? remainder.first : range.GetEnd());
  }
  co_return {};
}

bool GroupCounter::MayHaveInodes(BlockRange range) const {
  const uint64_t index = GetBlockIndex(range.first);
  if (index < fs::kFirstDataIndex && index + range.count > fs::kFirstInodeIndex) return true;
  const auto leaf = early_leaves_.lower_bound(range.first);
  return leaf != early_leaves_.end() && range.Contains(*leaf);
}

uint64_t GroupCounter::GetCountedDigest(BlockRange range) const {
  uint64_t digest = 0;
  for (auto leaf = leaves_.lower_bound(range.first);
       leaf != leaves_.end() && range.Contains(leaf->first); ++leaf) {
    digest ^= leaf->second.digest;
  }
  return digest;
}

Task<Result<>> GroupCounter::CountChildren(store::BlockStore& store, BlockRange parent) {
  auto unvisited_first = parent.first;
  const auto erase_leaves_below = [&](BlockNumber end) {
    leaves_.erase(leaves_.lower_bound(unvisited_first), leaves_.lower_bound(end));
  };
  for (const auto& [range, digest] : CO_TRY(co_await store.ListDigests(parent))) {
    erase_leaves_below(range.first);
    unvisited_first = range.GetEnd();
    if (!MayHaveInodes(range) || GetCountedDigest(range) == digest) continue;
    CO_TRY(co_await (range.count == kLeafSize ? CountLeaf(store, range)
                                              : CountChildren(store, range)));
  }
  erase_leaves_below(parent.GetEnd());
  co_return {};
}

Task<Result<>> GroupCounter::CountLeaf(store::BlockStore& store, BlockRange range) {
  const Semaphore::Permit permit = co_await scan_mutex_.Acquire();
  // The digest is that of the listing, which can be later than the store's.
  Leaf leaf{.count_time = membership_.GetLoop().GetTime()};
  for (BlockRange remainder = range; remainder.count > 0;) {
    const store::SummaryPage page =
        CO_TRY(co_await store.ListSummaries(remainder, kScanBlockCount));
    for (const store::BlockSummary& summary : page.summaries) {
      if (!remainder.Contains(summary.range.first)) continue;
      leaf.digest ^= store::ComputeDigestTerm(summary.range, summary.version);
      if (summary.size > 0) leaf.rows.push_back({summary.range.first, summary.version});
    }
    remainder = page.remainder;
  }

  Leaf& counted = leaves_[range.first];
  const auto copy_counted_row = [&counted](Row& row) {
    const auto known = std::ranges::lower_bound(counted.rows, row.number, {}, &Row::number);
    if (known == counted.rows.end() || known->number != row.number ||
        known->version != row.version) {
      return false;
    }
    row = *known;
    return true;
  };
  for (auto first = leaf.rows.begin(); first != leaf.rows.end();) {
    first = std::find_if_not(first, leaf.rows.end(), copy_counted_row);
    const auto end = std::find_if(first, leaf.rows.end(), copy_counted_row);
    if (first != end) CO_TRY(co_await ReadRows({first, end}));
    first = end;
  }

  for (const Row& row : leaf.rows) {
    const bool is_marked = row.tag.is_marked;
    if (row.tag.id != 0) leaf.totals.sums[row.tag.id] += {row.byte_count, 1, is_marked};
    if (is_marked || row.tag.is_root) leaf.totals.directories[row.number] = row.tag;
  }
  kept_row_count_ -= counted.rows.size();
  if (!has_counted_ || kept_row_count_ + leaf.rows.size() > kMaxKeptRowCount) {
    leaf.rows = std::vector<Row>();
  }
  kept_row_count_ += leaf.rows.size();
  counted = std::move(leaf);
  co_return {};
}

// A block that has changed since the listing changes the leaf's digest, and is then read again.
Task<Result<>> GroupCounter::ReadRows(std::span<Row> rows) {
  BlockRange range{rows.front().number, rows.back().number + 1 - rows.front().number};
  while (range.count > 0) {
    const block::PartialScanPage scan = CO_TRY(co_await block::ScanValidBlocks(
        membership_, blocks_, {range, kScanBlockCount}, membership_.GetNodeId()));
    for (const Block& block : scan.page.blocks) {
      const auto row = std::ranges::lower_bound(rows, block.range.first, {}, &Row::number);
      const std::optional<fs::Inode> inode = DecodeLinkedInode(block).value_or(std::nullopt);
      if (!inode || row == rows.end() || row->number != block.range.first) continue;
      row->tag = {inode->quota.id, inode->quota.retag_version != 0, inode->quota.is_root};
      row->byte_count = ComputeAllocatedBytes(*inode);
    }
    range = scan.page.remainder;
    membership_.GetLoop().GetMetrics().GetValue("quota_counted_inodes_total") +=
        scan.page.blocks.size();
  }
  co_return {};
}

}  // namespace wutong::usage
