#include "store/index_writer.h"

#include <algorithm>
#include <limits>

#include "store/cpu_yield.h"

namespace wutong::store {
namespace {

// Applying a transaction does not yield the CPU, and takes about 2 us per row.
constexpr size_t kTransactionRowCount = 256;
constexpr uint64_t kMaxKeyPart = std::numeric_limits<uint64_t>::max();

struct GroupRow {
  Version floor = 0;
  std::vector<RangeTombstone> range_tombstones;
  std::optional<IndexKey> first_expiry_key;
  bool is_partly_dropped = false;
  std::vector<RangeTombstone> unswept_ranges;
};

Result<> VisitTable(Index& index, IndexTable table,
                    const std::function<Result<>(uint64_t, Buffer)>& visit) {
  for (std::optional<IndexKey> next = IndexKey{table}; next;) {
    IndexPage page = TRY(index.Scan(*next, {table, 0, kMaxKeyPart}, kTransactionRowCount));
    for (auto& [key, value] : page.rows) TRY(visit(key.low, std::move(value)));
    next = page.resume_key;
  }
  return {};
}

bool IsTombstone(const Entry& entry) { return entry.version != 0 && entry.size == 0; }

uint64_t CountInlineBytes(const Entry& entry) {
  constexpr uint64_t kRowOverhead = 32;
  return entry.size > 0 && entry.extents.empty() ? entry.size + kRowOverhead : 0;
}

}  // namespace

Result<IndexState> LoadIndexState(Index& index) {
  IndexState state{TRY(DecodeRow<IndexHeader>(index.Get(kHeaderKey)))};
  TRY(VisitTable(index, kGroupTable, [&](uint64_t group, Buffer value) -> Result<> {
    const GroupRow row = TRY(Decode<GroupRow>(std::move(value)));
    IndexedGroup indexed{row.floor, {}, row.first_expiry_key, row.is_partly_dropped};
    for (const auto& tombstone : row.range_tombstones) indexed.range_tombstones.Add(tombstone);
    for (const auto& tombstone : row.unswept_ranges) indexed.unswept_ranges.Add(tombstone);
    state.groups[group] = std::make_shared<IndexedGroup>(std::move(indexed));
    return {};
  }));
  TRY(VisitTable(index, kRegionUsageTable, [&](uint64_t region, Buffer value) -> Result<> {
    state.region_usage[region] = TRY(Decode<uint32_t>(std::move(value)));
    return {};
  }));
  return state;
}

IndexWriter::IndexWriter(std::shared_ptr<Index> index, const IndexState& state)
    : index_(std::move(index)),
      data_page_count_(state.data_page_count),
      header_(state.header),
      groups_(state.groups) {}

Version IndexWriter::GetFloor(GroupId group) const {
  const auto position = groups_.find(group);
  return position == groups_.end() ? 0 : position->second->floor;
}

IndexedGroup& IndexWriter::EditGroup(GroupId group) {
  const auto [edited, is_new] = edited_groups_.try_emplace(group);
  if (is_new && groups_.contains(group)) edited->second = *groups_[group];
  return edited->second;
}

Result<Entry> IndexWriter::ReadEntry(BlockNumber number) {
  const auto change = changes_.find(MakeBlockKey(number));
  return DecodeEntry(change != changes_.end() ? change->second : index_->Get(MakeBlockKey(number)),
                     data_page_count_);
}

Result<> IndexWriter::MarkExtents(const Extents& extents, bool is_used) {
  for (const Extent& extent : extents) {
    const uint32_t region = extent.first_page / kRegionPageCount;
    if (!bitmaps_.contains(region)) {
      bitmaps_[region] = TRY(DecodeRegionBitmap(TRY(index_->Get({kRegionBitmapTable, 0, region}))));
    }
    bitmaps_[region].set(extent.first_page % kRegionPageCount, extent.page_count, is_used);
  }
  if (!is_used && !extents.empty()) effects_.freed_extents.push_back(extents);
  return {};
}

Result<> IndexWriter::ReplaceEntry(BlockNumber number, const Entry& previous, const Entry& next) {
  YieldCpuPeriodically();
  if (previous.version == 0 && next.version == 0) return {};
  if (!groups_.contains(GetGroupId(number))) EditGroup(GetGroupId(number));
  TRY(MarkExtents(previous.extents, false));
  TRY(MarkExtents(next.extents, true));
  header_.inline_bytes += CountInlineBytes(next) - CountInlineBytes(previous);

  uint64_t& delta = leaf_digest_deltas_[MakeDigestKey(kDigestLeafBitCount, number).low];
  if (previous.version != 0) delta ^= ComputeDigestTerm({number, 1}, previous.version);
  if (next.version != 0) delta ^= ComputeDigestTerm({number, 1}, next.version);

  if (IsTombstone(previous)) changes_[MakeExpiryKey(number, previous.version)] = {};
  if (IsTombstone(next)) {
    const IndexKey key = MakeExpiryKey(number, next.version);
    changes_[key] = Encode(number);
    const auto group = groups_.find(GetGroupId(number));
    if (group == groups_.end() || !group->second->first_expiry_key ||
        key < group->second->first_expiry_key) {
      std::optional<IndexKey>& first_key = EditGroup(GetGroupId(number)).first_expiry_key;
      first_key = std::min(first_key.value_or(key), key);
    }
  }

  Buffer& value = changes_[MakeBlockKey(number)];
  value = next.version == 0 ? Buffer()
                            : Encode(next.version, next.size, next.checksums, next.extents,
                                     next.extents.empty() ? next.data : Buffer());
  return {};
}

Result<size_t> IndexWriter::RemoveEntries(BlockRange& range, std::optional<Version> version) {
  YieldCpuPeriodically();
  IndexPage page = TRY(index_->Scan(MakeBlockKey(range.first), MakeBlockKey(range.GetEnd() - 1),
                                    kTransactionRowCount));
  for (auto& [key, value] : page.rows) {
    const Entry entry = TRY(DecodeEntry(std::move(value), data_page_count_));
    if (!version || entry.version < *version) TRY(ReplaceEntry(key.low, entry, {}));
  }
  const BlockNumber next = page.resume_key ? page.resume_key->low : range.GetEnd();
  range = range.GetSuffix(next);
  return page.rows.size();
}

Result<> IndexWriter::RemoveSupersededEntries(std::vector<RangeTombstone>& tombstones) {
  // A seek costs about as much as this many rows.
  constexpr size_t kSeekCost = 8;
  for (size_t cost = 0; !tombstones.empty() && cost < kTransactionRowCount;) {
    cost += kSeekCost + TRY(RemoveEntries(tombstones.back().range, tombstones.back().version));
    if (tombstones.back().range.count > 0) break;
    tombstones.pop_back();
  }
  return {};
}

Result<bool> IndexWriter::SweepRanges(std::vector<RangeTombstone>& tombstones) {
  TRY(RemoveSupersededEntries(tombstones));
  TRY(Commit());
  return !tombstones.empty();
}

Result<> IndexWriter::DeferSweep(std::span<const RangeTombstone> tombstones) {
  for (const RangeTombstone& tombstone : tombstones) {
    EditGroup(GetGroupId(tombstone.range.first)).unswept_ranges.Add(tombstone);
  }
  return Commit();
}

Result<bool> IndexWriter::SweepDeferredRanges() {
  const auto position = std::ranges::find_if(
      groups_, [](const auto& entry) { return !entry.second->unswept_ranges.IsEmpty(); });
  if (position == groups_.end()) return false;
  const GroupId group = position->first;
  std::vector<RangeTombstone> tombstones = position->second->unswept_ranges.ListAll(group);
  TRY(RemoveSupersededEntries(tombstones));
  RangeTombstones& remainder = EditGroup(group).unswept_ranges = {};
  for (const RangeTombstone& tombstone : tombstones) remainder.Add(tombstone);
  DropExpiredRangeTombstones();
  TRY(Commit());
  return true;
}

Result<bool> IndexWriter::MergeEntries(const Generation& generation, BlockNumber& cursor) {
  auto position = generation.entries.lower_bound(cursor);
  for (size_t count = 0; position != generation.entries.end() && count < kTransactionRowCount;
       ++position, ++count) {
    const auto& [number, journaled] = *position;
    const Entry& entry = journaled.entry;
    const Entry previous = TRY(DecodeEntry(index_->Get(MakeBlockKey(number)), data_page_count_));
    // An interrupted checkpoint may have stored this very entry.
    if (!entry.extents.empty() && entry.extents == previous.extents) continue;
    if (!entry.Supersedes(previous.version, journaled.is_repair)) {
      if (!entry.extents.empty()) effects_.freed_extents.push_back(entry.extents);
      continue;
    }
    const auto floor = generation.floors.find(GetGroupId(number));
    const bool has_expired =
        IsTombstone(entry) && floor != generation.floors.end() && entry.version < floor->second;
    TRY(ReplaceEntry(number, previous, has_expired ? Entry() : entry));
  }
  TRY(Commit());
  if (position == generation.entries.end()) return false;
  cursor = position->first;
  return true;
}

Result<> IndexWriter::FinishGenerations(std::span<const std::shared_ptr<Generation>> generations) {
  for (const auto& generation : generations) {
    for (const auto& [group, tombstones] : generation->range_tombstones) {
      for (const RangeTombstone& tombstone : tombstones.ListAll(group)) {
        EditGroup(group).range_tombstones.Add(tombstone);
      }
    }
    for (const auto& [group, floor] : generation->floors) {
      if (floor > GetFloor(group)) EditGroup(group).floor = std::max(EditGroup(group).floor, floor);
    }
    header_.replay_position = generation->end;
  }
  DropExpiredRangeTombstones();
  return Commit();
}

void IndexWriter::DropExpiredRangeTombstones() {
  for (auto& [group, state] : edited_groups_) {
    for (const RangeTombstone& tombstone : state.range_tombstones.ListAll(group)) {
      if (tombstone.version < state.floor &&
          state.unswept_ranges.List(tombstone.range, 1).empty()) {
        state.range_tombstones.Remove(tombstone);
      }
    }
  }
}

Result<bool> IndexWriter::ExpireTombstones() {
  for (const auto& [group, state] : groups_) {
    const IndexKey floor_key = MakeExpiryKey(MakeBlockNumber(group, 0), state->floor);
    if (!state->first_expiry_key || state->first_expiry_key >= floor_key) continue;
    if (changes_.size() >= kTransactionRowCount) break;
    const IndexKey last_key =
        MakeExpiryKey(MakeBlockNumber(group, kGroupBlockCount - 1), kMaxKeyPart);
    IndexPage page = TRY(index_->Scan(*state->first_expiry_key, last_key, kTransactionRowCount));
    for (auto& [key, value] : page.rows) {
      if (key >= floor_key) {
        page.resume_key = key;
        break;
      }
      const BlockNumber number = TRY(Decode<BlockNumber>(std::move(value)));
      const Version version = (key.high << 16) | (key.low >> kBlockIndexBitCount);
      TRY(ReplaceEntry(number, {version}, {}));
    }
    EditGroup(group).first_expiry_key = page.resume_key;
  }
  if (edited_groups_.empty()) return false;
  TRY(Commit());
  return true;
}

Result<bool> IndexWriter::Prune(std::vector<BlockSummary>& summaries) {
  // Without its tombstone, an unswept row would be visible again.
  if (std::ranges::any_of(summaries,
                          [](const BlockSummary& summary) { return summary.size == 0; }) &&
      TRY(SweepDeferredRanges())) {
    return true;
  }
  for (size_t count = 0; !summaries.empty() && count < kTransactionRowCount; ++count) {
    const BlockSummary summary = summaries.back();
    summaries.pop_back();
    if (summary.size == 0 && groups_.contains(GetGroupId(summary.range.first))) {
      EditGroup(GetGroupId(summary.range.first))
          .range_tombstones.Remove({summary.range, summary.version});
    }
    if (summary.range.count > 1) continue;
    const Entry entry = TRY(ReadEntry(summary.range.first));
    if (entry.version == summary.version) TRY(ReplaceEntry(summary.range.first, entry, {}));
  }
  TRY(Commit());
  return !summaries.empty();
}

Result<bool> IndexWriter::DropGroup(BlockRange& range) {
  const GroupId group = GetGroupId(range.first);
  std::ignore = TRY(RemoveEntries(range, std::nullopt));
  if (range.count > 0) {
    EditGroup(group).is_partly_dropped = true;
  } else {
    groups_.erase(group);
    effects_.groups[group] = nullptr;
    changes_[{kGroupTable, 0, group}] = {};
  }
  TRY(Commit());
  return range.count > 0;
}

Result<> IndexWriter::Sync(uint64_t checkpoint_number) {
  header_.checkpoint_number = checkpoint_number;
  TRY(Commit());
  return index_->Sync();
}

Result<> IndexWriter::Commit() {
  std::map<IndexKey, uint64_t> digest_deltas;
  for (const auto& [number, delta] : std::exchange(leaf_digest_deltas_, {})) {
    for (int bit_count = kDigestLeafBitCount; bit_count < kBlockIndexBitCount;
         bit_count += kDigestFanoutBitCount) {
      digest_deltas[MakeDigestKey(bit_count, number)] ^= delta;
    }
  }
  for (const auto& [key, delta] : digest_deltas) {
    YieldCpuPeriodically();
    const uint64_t digest = TRY(DecodeRow<uint64_t>(index_->Get(key))) ^ delta;
    changes_[key] = digest == 0 ? Buffer() : Encode(digest);
  }
  for (const auto& [region, bitmap] : std::exchange(bitmaps_, {})) {
    const auto count = static_cast<uint32_t>(bitmap.count());
    changes_[{kRegionBitmapTable, 0, region}] = count == 0 ? Buffer() : EncodeRegionBitmap(bitmap);
    changes_[{kRegionUsageTable, 0, region}] = count == 0 ? Buffer() : Encode(count);
    effects_.region_usage[region] = count;
  }
  for (auto& [group, state] : std::exchange(edited_groups_, {})) {
    changes_[{kGroupTable, 0, group}] =
        Encode(GroupRow{state.floor, state.range_tombstones.ListAll(group), state.first_expiry_key,
                        state.is_partly_dropped, state.unswept_ranges.ListAll(group)});
    effects_.groups[group] = groups_[group] = std::make_shared<IndexedGroup>(std::move(state));
  }
  changes_[kHeaderKey] = Encode(header_);
  return index_->Apply(std::exchange(changes_, {}));
}

}  // namespace wutong::store
