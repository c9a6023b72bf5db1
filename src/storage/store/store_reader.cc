#include "store/store_reader.h"

#include <algorithm>
#include <bit>

#include "base/checksum.h"
#include "runtime/combinators.h"
#include "store/damaged_ranges.h"

namespace wutong::store {
namespace {

constexpr size_t kMaxPageRowCount = 8192;
constexpr size_t kMaxPageBytes = 4 * kMiB;
// A whole page would block the event loop for about a millisecond.
constexpr size_t kRowsPerStep = 16;
constexpr size_t kMaxReadAheadCount = 16;
constexpr size_t kVerifiedNodeCount = 8;

std::unexpected<Error> MakeDamageError(BlockRange range) {
  return MakeError(ErrorCode::kCorrupt, "the index has lost the range first={:#x} count={}",
                   range.first, range.count);
}

// Replaces `found` by the index's entry unless it supersedes that entry.
void MergeIndexed(JournaledEntry& found, Entry indexed) {
  if (!found.entry.Supersedes(indexed.version, found.is_repair)) found = {std::move(indexed)};
}

BlockSummary Summarize(BlockNumber number, const Entry& entry) {
  const std::string_view checksums(reinterpret_cast<const char*>(entry.checksums.data()),
                                   entry.checksums.size() * sizeof(uint32_t));
  return {{number, 1}, entry.version, entry.size, ComputeCrc32c(checksums)};
}

}  // namespace

Task<Result<Block>> StoreReader::ReadBlock(BlockSlice slice, JournaledEntry found) {
  // The data pages of a small write are written together with its batch.
  if (found.entry.data.empty() && found.sequence > journal_.GetDurableSequence()) {
    CO_TRY(co_await journal_.WaitUntilDurable(found.sequence));
  }
  co_return co_await state_.disk.ReadBlock(slice, std::move(found.entry));
}

Task<Result<Block>> StoreReader::Read(BlockSlice slice, bool ignores_damage) {
  CO_TRY(state_.disk.GetStatus());
  const OperationTracker::Operation read(state_.reads);
  JournaledEntry found;
  if (const JournaledEntry* journaled = state_.memtable.Find(slice.number)) found = *journaled;
  const Version range_version = state_.memtable.GetRangeTombstoneVersion(slice.number);

  const IndexedGroup* indexed = state_.memtable.FindIndexedGroup(GetGroupId(slice.number));
  DamagedRanges damage;
  if (indexed != nullptr && !indexed->damaged_ranges.empty()) {
    damage = state_.ListDamagedRanges({slice.number, 1});
  }
  if (indexed != nullptr && indexed->root) {
    auto row = FindEntryInMemory(state_.nodes, *indexed->root, slice.number);
    Result<Entry> entry =
        std::holds_alternative<Entry>(row)
            ? std::get<Entry>(std::move(row))
            : co_await FindEntry(state_.nodes, std::get<Subtree>(row), slice.number);
    if (entry) {
      MergeIndexed(found, *std::move(entry));
    } else {
      CO_TRY(state_.disk.GetStatus());
      damage.merge(state_.ListDamagedRanges({slice.number, 1}));
    }
  }

  const Version version = std::max(range_version, found.entry.version);
  const uint32_t size = range_version > found.entry.version ? 0 : found.entry.size;
  if (!damage.empty() && !ignores_damage &&
      IsHiddenByDamage(damage, {{slice.number, 1}, version, size})) {
    co_return MakeDamageError(damage.begin()->range);
  }
  if (size == 0) co_return MakeTombstone({slice.number, 1}, version);
  co_return co_await ReadBlock(slice, std::move(found));
}

Task<Result<StoreReader::Listing>> StoreReader::ListRange(BlockRange range, size_t max_count,
                                                          Version first_version) {
  CO_TRY(state_.disk.GetStatus());
  CO_TRY(ValidateRange(range));
  if (max_count >= kRowsPerStep) co_await YieldToOtherTasks();
  Listing listing{.last = range.GetEnd() - 1};
  for (const auto& generation : state_.memtable.GetGenerations()) {
    auto position = generation->entries.lower_bound(range.first);
    for (size_t count = 1; position != generation->entries.end() && position->first <= listing.last;
         ++position, ++count) {
      listing.entries[position->first] = position->second;
      if (count == max_count) listing.last = position->first;
    }
  }
  for (const RangeTombstones* layer : state_.memtable.GetRangeTombstones(GetGroupId(range.first))) {
    const std::vector<RangeTombstone> tombstones = layer->List(range, max_count);
    for (const RangeTombstone& tombstone : tombstones) listing.range_tombstones.Add(tombstone);
    if (tombstones.size() == max_count) {
      listing.last = std::min(listing.last, tombstones.back().range.GetEnd() - 1);
    }
  }

  const GroupId group = GetGroupId(range.first);
  listing.damaged_ranges = state_.ListDamagedRanges(range);
  if (const std::optional<Subtree> root = state_.memtable.FindRoot(group)) {
    TreeVisitor visitor{.read_ahead_count = 1 + std::min(max_count / 32, kMaxReadAheadCount)};
    if (first_version > 0) {
      visitor.is_selected = [=](const Subtree& subtree) {
        return subtree.newest_version >= first_version;
      };
    }
    visitor.visit_lost = [&](const Subtree& subtree) {
      listing.damaged_ranges.insert(MakeDamagedRange(subtree));
    };
    visitor.visit_row = [&, count = size_t{0}](const IndexNode& leaf, size_t index) mutable {
      if (count++ == max_count) {
        listing.last = leaf.GetNumber(index) - 1;
        return Traversal::kStop;
      }
      MergeIndexed(listing.entries[leaf.GetNumber(index)], leaf.GetEntry(index));
      return Traversal::kContinue;
    };
    const BlockRange listed_range{range.first, listing.last - range.first + 1};
    std::ignore = CO_TRY(co_await TraverseTree(state_.nodes, *root, listed_range, visitor));
  }
  std::erase_if(listing.entries, [&](const auto& item) {
    return item.first > listing.last ||
           listing.range_tombstones.GetVersion(item.first) > item.second.entry.version;
  });
  co_return listing;
}

Task<Result<ScanPage>> StoreReader::Scan(ScanRequest request) {
  if (request.range.count == 0) co_return ScanPage{};
  const OperationTracker::Operation read(state_.reads);
  const size_t max_count = std::clamp<size_t>(request.max_block_count, 1, kMaxPageRowCount);
  Listing listing = CO_TRY(co_await ListRange(request.range, max_count));

  ScanPage page;
  std::vector<Task<Result<Block>>> disk_reads;
  std::vector<size_t> disk_read_indexes;
  size_t page_bytes = 0;
  for (auto& [number, found] : listing.entries) {
    if (found.entry.size == 0) continue;
    if (page.blocks.size() == max_count || page_bytes >= kMaxPageBytes) {
      listing.last = number - 1;
      break;
    }
    page.blocks.push_back({{number, 1}, found.entry.version});
    if (!request.includes_data) continue;
    if (page.blocks.size() % kRowsPerStep == 0) co_await YieldToOtherTasks();
    page_bytes += std::max<size_t>(found.entry.size, CountDataPages(found.entry.size) * kPageSize);
    if (found.entry.data.empty()) {
      disk_read_indexes.push_back(page.blocks.size() - 1);
      disk_reads.push_back(ReadBlock({number}, std::move(found)));
    } else {
      page.blocks.back() = CO_TRY(co_await state_.disk.ReadBlock({number}, std::move(found.entry)));
    }
  }
  for (const DamagedRange& damaged : listing.damaged_ranges) {
    if (damaged.range.first <= listing.last) co_return MakeDamageError(damaged.range);
  }
  std::vector<Block> blocks = CO_TRY(co_await WhenAllSucceed(std::move(disk_reads)));
  for (size_t i = 0; i < blocks.size(); ++i) {
    page.blocks[disk_read_indexes[i]] = std::move(blocks[i]);
  }
  page.remainder = request.range.GetSuffix(listing.last + 1);
  co_return page;
}

Task<Result<SummaryPage>> StoreReader::ListSummaries(BlockRange range, uint32_t max_count,
                                                     Version first_version) {
  if (range.count == 0) co_return SummaryPage{};
  const OperationTracker::Operation read(state_.reads);
  max_count = std::clamp<size_t>(max_count, 1, kMaxPageRowCount);
  Listing listing = CO_TRY(co_await ListRange(range, max_count, first_version));

  SummaryPage page;
  for (const RangeTombstone& tombstone :
       listing.range_tombstones.List({range.first, listing.last - range.first + 1})) {
    page.summaries.push_back({tombstone.range, tombstone.version});
  }
  for (const auto& [number, found] : listing.entries) {
    page.summaries.push_back(Summarize(number, found.entry));
  }
  std::ranges::sort(page.summaries, {},
                    [](const auto& item) { return std::pair(item.range.first, item.version); });
  if (page.summaries.size() > max_count) {
    // A page covers at least one number, even if that takes two summaries.
    listing.last = std::max(page.summaries[max_count].range.first, range.first + 1) - 1;
    std::erase_if(page.summaries,
                  [&](const auto& item) { return item.range.first > listing.last; });
  }
  page.remainder = range.GetSuffix(listing.last + 1);
  page.damaged_ranges = std::move(listing.damaged_ranges);
  std::erase_if(page.damaged_ranges,
                [&](const auto& item) { return item.range.first > listing.last; });
  co_return page;
}

Task<Result<std::vector<RangeDigest>>> StoreReader::ListDigests(BlockRange parent) {
  CO_TRY(state_.disk.GetStatus());
  const int bit_count = std::countr_zero(parent.count) - kDigestFanoutBitCount;
  if (!std::has_single_bit(parent.count) || parent.count > kGroupBlockCount ||
      parent.first % parent.count != 0 || bit_count < kDigestLeafBitCount ||
      (bit_count - kDigestLeafBitCount) % kDigestFanoutBitCount != 0) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "not an inner node of the digest tree: first={:#x} count={}", parent.first,
                        parent.count);
  }

  const OperationTracker::Operation read(state_.reads);
  std::map<uint64_t, uint64_t> digests;  // By the number's bits from `bit_count` on.
  const GroupId group = GetGroupId(parent.first);
  if (const IndexedGroup* indexed = state_.memtable.FindIndexedGroup(group)) {
    for (const auto& [range, version] : indexed->range_tombstones.List(parent)) {
      if (parent.Contains(range.first)) {
        digests[range.first >> bit_count] ^= ComputeDigestTerm(range, version);
      }
    }
  }
  if (const std::optional<Subtree> root = state_.memtable.FindRoot(group)) {
    TreeVisitor visitor{.read_ahead_count = kMaxReadAheadCount};
    visitor.is_selected = [bit_count](const Subtree& subtree) {
      return subtree.first >> bit_count != subtree.last >> bit_count;
    };
    visitor.visit_unselected = [&](const Subtree& subtree) {
      digests[subtree.first >> bit_count] ^= subtree.digest;
    };
    visitor.visit_row = [&](const IndexNode& leaf, size_t index) {
      const IndexRow row = leaf.GetRow(index);
      digests[row.number >> bit_count] ^= ComputeDigestTerm({row.number, 1}, row.GetVersion());
      return Traversal::kContinue;
    };
    std::ignore = CO_TRY(co_await TraverseTree(state_.nodes, *root, parent, visitor));
  }

  std::vector<RangeDigest> children;
  for (const auto& [prefix, digest] : digests) {
    if (digest != 0) children.push_back({{prefix << bit_count, uint64_t{1} << bit_count}, digest});
  }
  co_return children;
}

Task<Result<IndexVerification>> StoreReader::VerifyIndex(BlockRange range) {
  CO_TRY(ValidateRange(range));
  const OperationTracker::Operation read(state_.reads);
  if (GetBlockIndex(range.first) == 0) {
    CO_TRY(co_await state_.disk.VerifySuperblock());
    if (const std::optional<PagePointer> manifest = state_.disk.GetSuperblock().manifest) {
      std::ignore = co_await ReadManifest(state_.disk, *manifest);
    }
  }
  // An inner node is verified together with its first leaf.
  std::map<std::pair<BlockNumber, uint32_t>, Subtree> subtrees;
  BlockNumber last = range.GetEnd() - 1;
  const auto add_subtree = [&](const Subtree& subtree) {
    if (subtree.first > last) return false;
    if (range.Contains(subtree.first)) subtrees[{subtree.first, subtree.level}] = subtree;
    if (subtree.level == 0 && subtrees.size() >= kVerifiedNodeCount) {
      last = std::min(last, subtree.last);
    }
    return subtree.level > 0;
  };
  if (const std::optional<Subtree> root = state_.memtable.FindRoot(GetGroupId(range.first))) {
    const TreeVisitor visitor{.is_selected = add_subtree};
    std::ignore = CO_TRY(co_await TraverseTree(state_.nodes, *root, range, visitor));
  }
  std::vector<Task<Result<>>> verifications;
  verifications.reserve(subtrees.size());
  for (const auto& [key, subtree] : subtrees) verifications.push_back(state_.nodes.Verify(subtree));
  co_await WhenAll(std::move(verifications));
  CO_TRY(state_.disk.GetStatus());
  co_return IndexVerification{range.GetSuffix(last + 1),
                              subtrees.size() * kPageCopyCount * kPageSize};
}

}  // namespace wutong::store
