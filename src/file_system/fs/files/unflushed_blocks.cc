#include "fs/files/unflushed_blocks.h"

#include "base/safety_rules.h"

namespace wutong::fs {

bool WrittenBlocks::LacksRedundancy(const cluster::ClusterMap& map) const {
  const cluster::GroupRecord& group = map.groups[GetGroupId(first_block)];
  if (group.write_set_epoch <= epoch || !IsRuleEnabled("rewrite_at_close")) return false;
  const auto has_blocks = [this](const cluster::Replica& replica) {
    return replica.is_complete || replica.join_epoch <= epoch;
  };
  return group.loss_epoch > epoch || std::ranges::count_if(group.write_set, has_blocks) < 2;
}

void UnflushedBlocks::Add(const cluster::ClusterMap& map, const WrittenBlocks& added) {
  const GroupId group = GetGroupId(added.first_block);
  const auto entry = std::ranges::find_if(entries_, [&](const WrittenBlocks& blocks) {
    return GetGroupId(blocks.first_block) == group &&
           (blocks.epoch == added.epoch ||
            std::min(blocks.epoch, added.epoch) >= map.groups[group].write_set_epoch);
  });
  if (entry == entries_.end()) return entries_.push_back(added);
  entry->first_block = std::min(entry->first_block, added.first_block);
  entry->last_block = std::max(entry->last_block, added.last_block);
  entry->offsets = {std::min(entry->offsets.begin, added.offsets.begin),
                    std::max(entry->offsets.end, added.offsets.end)};
  entry->byte_count += added.byte_count;
}

std::vector<WrittenBlocks> UnflushedBlocks::ListWithoutRedundancy(
    const cluster::ClusterMap& map) const {
  std::vector<WrittenBlocks> found;
  for (const WrittenBlocks& blocks : entries_) {
    if (blocks.LacksRedundancy(map)) found.push_back(blocks);
  }
  return found;
}

}  // namespace wutong::fs
