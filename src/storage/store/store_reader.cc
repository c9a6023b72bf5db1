#include "store/store_reader.h"

#include <algorithm>
#include <bit>

#include "base/checksum.h"
#include "runtime/combinators.h"

namespace wutong::store {
namespace {

constexpr size_t kMaxPageRowCount = 8192;
constexpr size_t kMaxPageBytes = 4 * kMiB;
// A whole page would block the event loop for about a millisecond.
constexpr size_t kRowsPerStep = 16;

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

StoreReader::StoreReader(StoreState& state, Journal& journal)
    : state_(state),
      journal_(journal),
      cache_miss_count_(state.loop.GetMetrics().GetValue("store_index_cache_misses_total")) {}

Task<Result<Block>> StoreReader::ReadBlock(BlockSlice slice, JournaledEntry found) {
  // The data pages of a small write are written together with its batch.
  if (found.entry.data.empty() && found.sequence > journal_.GetDurableSequence()) {
    CO_TRY(co_await journal_.WaitUntilDurable(found.sequence));
  }
  co_return co_await state_.disk.ReadBlock(slice, std::move(found.entry));
}

Task<Result<Block>> StoreReader::Read(BlockSlice slice) {
  CO_TRY(state_.disk.GetStatus());
  const OperationTracker::Operation read(state_.reads);
  JournaledEntry found;
  if (const JournaledEntry* journaled = state_.memtable.Find(slice.number)) found = *journaled;
  const Version range_version = state_.memtable.GetRangeTombstoneVersion(slice.number);

  const IndexKey key = MakeBlockKey(slice.number);
  std::optional<Buffer> value = state_.index->GetIfCached(key);
  if (!value) {
    ++cache_miss_count_;
    auto get = [index = state_.index, key] { return index->Get(key); };
    value =
        CO_TRY(state_.disk.RecordFailure(co_await state_.index_monitor.RunCall(std::move(get))));
  }
  MergeIndexed(found,
               CO_TRY(DecodeEntry(std::move(*value), state_.disk.GetSuperblock().data_page_count)));

  if (found.entry.size == 0 || range_version > found.entry.version) {
    co_return MakeTombstone({slice.number, 1}, std::max(range_version, found.entry.version));
  }
  co_return co_await ReadBlock(slice, std::move(found));
}

Task<Result<StoreReader::Listing>> StoreReader::ListRange(BlockRange range, size_t max_count) {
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

  auto scan = [index = state_.index, first = range.first, last = listing.last, max_count] {
    return index->Scan(MakeBlockKey(first), MakeBlockKey(last), max_count);
  };
  IndexPage page =
      CO_TRY(state_.disk.RecordFailure(co_await state_.index_monitor.RunCall(std::move(scan))));
  if (page.resume_key) listing.last = page.resume_key->low - 1;
  for (size_t count = 0; auto& [key, value] : page.rows) {
    if (++count % kRowsPerStep == 0) co_await YieldToOtherTasks();
    MergeIndexed(
        listing.entries[key.low],
        CO_TRY(DecodeEntry(std::move(value), state_.disk.GetSuperblock().data_page_count)));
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
  std::vector<Block> blocks = CO_TRY(co_await WhenAllSucceed(std::move(disk_reads)));
  for (size_t i = 0; i < blocks.size(); ++i) {
    page.blocks[disk_read_indexes[i]] = std::move(blocks[i]);
  }
  page.remainder = request.range.GetSuffix(listing.last + 1);
  co_return page;
}

Task<Result<SummaryPage>> StoreReader::ListSummaries(BlockRange range, uint32_t max_count) {
  if (range.count == 0) co_return SummaryPage{};
  const OperationTracker::Operation read(state_.reads);
  max_count = std::clamp<size_t>(max_count, 1, kMaxPageRowCount);
  Listing listing = CO_TRY(co_await ListRange(range, max_count));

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

  std::map<IndexKey, uint64_t> digests;
  const IndexKey last_key = MakeDigestKey(bit_count, parent.GetEnd() - 1);
  for (std::optional<IndexKey> next = MakeDigestKey(bit_count, parent.first); next;) {
    auto scan = [index = state_.index, first_key = *next, last_key] {
      return index->Scan(first_key, last_key, kMaxPageRowCount);
    };
    IndexPage page =
        CO_TRY(state_.disk.RecordFailure(co_await state_.index_monitor.RunCall(std::move(scan))));
    for (auto& [key, value] : page.rows) digests[key] = CO_TRY(Decode<uint64_t>(std::move(value)));
    next = page.resume_key;
  }
  if (const IndexedGroup* group = state_.memtable.FindIndexedGroup(GetGroupId(parent.first))) {
    for (const auto& [range, version] : group->range_tombstones.List(parent)) {
      if (!parent.Contains(range.first)) continue;
      digests[MakeDigestKey(bit_count, range.first)] ^= ComputeDigestTerm(range, version);
    }
  }

  std::vector<RangeDigest> children;
  for (const auto& [key, digest] : digests) {
    if (digest != 0) children.push_back({{key.low, uint64_t{1} << bit_count}, digest});
  }
  co_return children;
}

}  // namespace wutong::store
