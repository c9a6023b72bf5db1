#include "fs/layout.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "block/block_client.h"

namespace wutong::fs {

IndexRange GetAllocatableIndexes(bool is_for_data, uint32_t loss_count) {
  const uint64_t end = is_for_data ? block::kFirstCommitRecordIndex : kFirstDataIndex;
  const uint64_t size = end - (is_for_data ? kFirstDataIndex : kFirstMetadataIndex);
  const uint64_t remaining_size = size >> std::min<uint32_t>(loss_count, kBlockIndexBitCount);
  return {end - remaining_size, end - (remaining_size / 2)};
}

const StoredEntry* Bucket::FindEntry(std::string_view name) const {
  const auto entry = std::ranges::find(entries, name, &StoredEntry::name);
  return entry == entries.end() ? nullptr : &*entry;
}

bool Inode::IsDirectory() const { return S_ISDIR(status.mode); }

bool ContainsPage(const std::vector<PageRange>& ranges, uint32_t index) {
  const auto range = std::ranges::upper_bound(ranges, index, {}, &PageRange::end);
  return range != ranges.end() && range->first <= index;
}

std::vector<BlockRange> Inode::GetRanges() const {
  std::vector<BlockRange> ranges;
  ranges.reserve(stripes.size() + 2);
  for (const BlockNumber stripe : stripes) ranges.push_back({stripe, kRangeSize});
  if (time_range != 0) ranges.push_back(GetTimeRange());
  if (map_range != 0) ranges.push_back({map_range, kRangeSize});
  return ranges;
}

uint64_t HashName(uint64_t hash_seed, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), hash_seed) >> (64 - kPositionBitCount);
}

BucketAddress GetBucketAddress(const Inode& directory, uint64_t position) {
  const uint64_t bucket_index =
      GetBucketIndex(position, std::countr_zero(directory.stripes.size()));
  const size_t stripe_index = bucket_index / kRangeSize;
  return {stripe_index, directory.stripes[stripe_index] + (bucket_index % kRangeSize)};
}

}  // namespace wutong::fs
