#include "fs/files/unflushed_blocks.h"

#include <functional>
#include <set>

#include "base/safety_rules.h"
#include "cluster/map/domain_numbering.h"

namespace wutong::fs {
namespace {

// Builds `numbering`, which reads the whole map, only if the answer depends on it.
bool LacksRedundancy(const cluster::ClusterMap& map, GroupId group, Epoch epoch,
                     std::optional<cluster::DomainNumbering>& numbering) {
  const cluster::GroupRecord& record = map.groups[group];
  if (record.write_set_epoch <= epoch || !IsRuleEnabled("rewrite_at_close")) return false;
  const auto has_writes = [epoch](const cluster::Replica& replica) {
    return replica.is_complete || replica.join_epoch <= epoch;
  };
  std::set<NodeId> nodes;
  for (const cluster::Replica& replica : record.write_set) {
    if (has_writes(replica)) nodes.insert(replica.node);
  }
  if (record.loss_epoch > epoch || nodes.size() < 2 || !record.IsWritable()) return true;
  if (std::ranges::all_of(record.write_set, has_writes)) return false;

  if (!numbering) numbering.emplace(map);
  std::set<uint32_t> domains;
  std::set<uint32_t> write_set_domains;
  for (const cluster::Replica& replica : record.write_set) {
    const uint32_t domain = numbering->GetNumber(map.nodes.at(replica.node));
    write_set_domains.insert(domain);
    if (has_writes(replica)) domains.insert(domain);
  }
  return domains.size() < std::min<size_t>(map.replica_count, write_set_domains.size());
}

void MergeEntry(std::vector<WrittenBlocks>& entries, const cluster::ClusterMap& map,
                const WrittenBlocks& added) {
  const GroupId group = GetGroupId(added.first_block);
  const auto entry = std::ranges::find_if(entries, [&](const WrittenBlocks& blocks) {
    return blocks.kind == added.kind && blocks.is_preallocation == added.is_preallocation &&
           GetGroupId(blocks.first_block) == group &&
           (blocks.epoch == added.epoch ||
            std::min(blocks.epoch, added.epoch) >= map.groups[group].write_set_epoch);
  });
  if (entry == entries.end()) return entries.push_back(added);
  entry->first_block = std::min(entry->first_block, added.first_block);
  entry->last_block = std::max(entry->last_block, added.last_block);
  entry->offsets = {std::min(entry->offsets.begin, added.offsets.begin),
                    std::max(entry->offsets.end, added.offsets.end)};
  entry->byte_count += added.byte_count;
}

}  // namespace

bool LacksRedundancy(const cluster::ClusterMap& map, GroupId group, Epoch epoch) {
  std::optional<cluster::DomainNumbering> numbering;
  return LacksRedundancy(map, group, epoch, numbering);
}

std::vector<GroupId> ListGroupsWithoutRedundancy(const cluster::ClusterMap& map, Epoch epoch) {
  std::optional<cluster::DomainNumbering> numbering;
  std::vector<GroupId> groups;
  for (size_t group = 0; epoch < map.epoch && group < map.groups.size(); ++group) {
    if (LacksRedundancy(map, group, epoch, numbering)) groups.push_back(group);
  }
  return groups;
}

void UnflushedBlocks::Add(const cluster::ClusterMap& map, const WrittenBlocks& added) {
  MergeEntry(state_.entries, map, added);
}

void UnflushedBlocks::MarkFlushed(const cluster::ClusterMap& map) {
  std::erase_if(state_.entries, std::mem_fn(&WrittenBlocks::is_preallocation));
  if (state_.flushed_entries.empty()) std::swap(state_.flushed_entries, state_.entries);
  for (const WrittenBlocks& blocks : state_.entries)
    MergeEntry(state_.flushed_entries, map, blocks);
  state_ = {.has_unknown_blocks = state_.has_unknown_blocks,
            .flushed_entries = std::move(state_.flushed_entries),
            .flushed_name = std::move(state_.flushed_name)};
}

void UnflushedBlocks::RestoreFlushedBlocks(const cluster::ClusterMap& map) {
  std::erase_if(state_.flushed_entries, [&](const WrittenBlocks& blocks) {
    if (!blocks.LacksRedundancy(map)) return false;
    Add(map, blocks);
    return true;
  });
}

std::optional<FlushedName> UnflushedBlocks::TakeFlushedName(Epoch current_epoch) {
  if (!state_.flushed_name || state_.flushed_name->epoch == current_epoch) return std::nullopt;
  return std::exchange(state_.flushed_name, std::nullopt);
}

void UnflushedBlocks::ForgetFlushedBlocks() {
  state_.flushed_entries.clear();
  state_.flushed_name.reset();
  state_.has_unknown_blocks = false;
}

void UnflushedBlocks::RecordInodeWrite(Version previous_version, Version version) {
  if (state_.entries.empty()) return;
  state_.has_peer_write = HasPeerWrittenInode(previous_version);
  state_.last_inode_version = version;
}

std::optional<Epoch> UnflushedBlocks::FindEarliestEpoch() const {
  if (state_.entries.empty()) return std::nullopt;
  return std::ranges::min(state_.entries, {}, &WrittenBlocks::epoch).epoch;
}

void UnflushedBlocks::AddDataRange(ByteRange added) {
  // Bounds the memory. Beyond it, a range is joined with a neighbour.
  constexpr size_t kMaxRangeCount = 16384;
  auto first = std::ranges::lower_bound(state_.data_ranges, added.begin, {}, &ByteRange::end);
  auto last = std::ranges::upper_bound(state_.data_ranges, added.end, {}, &ByteRange::begin);
  if (first == last && state_.data_ranges.size() >= kMaxRangeCount) {
    first == state_.data_ranges.begin() ? ++last : --first;
  }
  if (first != last) {
    added = {std::min(added.begin, first->begin), std::max(added.end, std::prev(last)->end)};
  }
  state_.data_ranges.insert(state_.data_ranges.erase(first, last), added);
}

std::vector<WrittenBlocks> UnflushedBlocks::ListWithoutRedundancy(
    const cluster::ClusterMap& map) const {
  std::vector<WrittenBlocks> found;
  for (const WrittenBlocks& blocks : state_.entries) {
    if (blocks.LacksRedundancy(map)) found.push_back(blocks);
  }
  return found;
}

}  // namespace wutong::fs
