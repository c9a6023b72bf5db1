#include "store/store_state.h"

#include "store/space_limits.h"

namespace wutong::store {

StoreState::StoreState(EventLoop& loop, Disk& device, const Superblock& superblock,
                       const StoreOptions& options)
    : loop(loop),
      max_memtable_bytes(options.memory_budget_bytes / 16 * 15),
      max_new_node_count(std::min(SpaceLimits(superblock.layout.data_page_count).max_new_node_count,
                                  options.index_cache_bytes / 4 / kPageSize)),
      may_stamp_batches(options.may_stamp_batches),
      disk(loop, device, superblock),
      nodes(loop, disk, options.index_cache_bytes - max_new_node_count * kPageSize),
      allocator(superblock.layout.data_page_count, options.memory_budget_bytes / 16),
      space_map(disk, allocator) {}

DamagedRanges StoreState::ListDamagedRanges(BlockRange range) const {
  const IndexedGroup* indexed = memtable.FindIndexedGroup(GetGroupId(range.first));
  DamagedRanges damage = indexed != nullptr ? indexed->damaged_ranges : DamagedRanges();
  for (const auto& [page, lost] : nodes.GetLostNodes()) damage.insert(MakeDamagedRange(lost));
  std::erase_if(damage, [range](const DamagedRange& damaged) { return !damaged.Overlaps(range); });
  return damage;
}

}  // namespace wutong::store
