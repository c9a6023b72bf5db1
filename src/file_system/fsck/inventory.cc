#include "fsck/inventory.h"

#include <span>

#include "fsck/range_table.h"
#include "runtime/combinators.h"

namespace wutong::fsck {
namespace {

constexpr size_t kMaxItemCount = 4096;  // In one request.
constexpr int kMaxAttemptCount = 4;
constexpr Duration kRetryInterval = 2s;
// For more blocks of one group, comparing all from the first to the last takes fewer round trips.
constexpr size_t kMaxSingleComparisonCount = 256;
// Of one group. Far above the number of writes in progress, which count as differences too.
constexpr size_t kMaxDifferenceCount = 100'000;

template <typename T>
void AppendAll(std::vector<T>& target, std::vector<T>& source) {
  target.insert(target.end(), std::move_iterator(source.begin()), std::move_iterator(source.end()));
}

class ClusterScan {
 public:
  ClusterScan(CheckSource& source, ClusterState state, const ScanPlan& plan)
      : source_(source),
        plan_(plan),
        inventory_{std::move(state)},
        occupied_ranges_(GetMap().groups.size()) {}

  Task<Result<Inventory>> Run() {
    if (plan_.mode.cells) inventory_.sums.resize(plan_.mode.cells->GetCellCount());
    for (size_t group = 0; group < GetMap().groups.size(); ++group) {
      if (const std::optional<NodeId> node = SelectNode(GetMap(), group)) {
        groups_by_node_[*node].push_back(group);
      }
      if (GetMap().groups[group].GetPrimary()) continue;
      inventory_.unavailable_groups.insert(group);
      inventory_.findings.insert({FindingKind::kUnavailableGroup, MakeBlockNumber(group, 0), 0,
                                  fmt::format("group {} has no complete replica", group)});
    }
    CO_TRY(co_await RunForAllGroups(&ClusterScan::ScanInodes));
    inventory_.directories = DirectoryTree(std::move(directories_));
    range_table_.emplace(std::move(range_owners_), inventory_);
    if (plan_.is_range_selected) {
      inventory_.selected_owners = range_table_->ListOwners(plan_.is_range_selected);
    }
    CO_TRY(co_await RunForAllGroups(&ClusterScan::ScanRanges));
    CO_TRY(co_await RunForAllGroups(&ClusterScan::CompareGroup));
    inventory_.incomplete_maps = range_table_->FindIncompleteMaps(mapped_bytes_, inventory_);
    AddDirectoriesOfLostBuckets();
    co_return std::move(inventory_);
  }

 private:
  using Phase = Task<Result<>> (ClusterScan::*)(GroupId);
  static constexpr size_t kPhaseCount = 3;

  const cluster::ClusterMap& GetMap() const { return inventory_.state.map; }

  // Returns the node that scans `group`, if any.
  std::optional<NodeId> SelectNode(const cluster::ClusterMap& map, GroupId group) const {
    const std::optional<NodeId> primary = map.groups[group].GetPrimary();
    if (primary || !plan_.scans_unverified_copies) return primary;
    return map.FindUnverifiedCopy(group).transform(
        [&](cluster::DiskId disk) { return map.disks.at(disk).node; });
  }

  // All nodes work at once, each on one group.
  Task<Result<>> RunForAllGroups(Phase phase) {
    std::vector<Task<>> tasks;
    tasks.reserve(groups_by_node_.size());
    for (const auto& [node, groups] : groups_by_node_) {
      tasks.push_back(RunForGroups(phase, groups));
    }
    co_await WhenAll(std::move(tasks));
    co_return status_;
  }

  Task<> RunForGroups(Phase phase, std::vector<GroupId> groups) {
    for (const GroupId group : groups) {
      if (const Result<> result = co_await (this->*phase)(group); status_) status_ = result;
      if (!status_) co_return;
      ++step_count_;
      if (plan_.report_progress) {
        plan_.report_progress(step_count_ / kPhaseCount, GetMap().groups.size());
      }
    }
  }

  // After a failure, asks for the group's new primary, so that the scan need not start again.
  template <typename Request>
  rpc::ResponseTask<Request> CallSelectedNode(GroupId group, const Request& request) {
    std::optional<cluster::ClusterMap> later_map;
    for (int attempt = 1;; ++attempt) {
      const cluster::ClusterMap& map = later_map ? *later_map : GetMap();
      const std::optional<NodeId> node_id = SelectNode(map, group);
      if (!node_id) co_return MakeError(ErrorCode::kUnavailable, "group {} has no primary", group);
      const cluster::NodeRecord& node = map.nodes.at(*node_id);
      auto response = co_await source_.GetRpcEndpoint().Call(
          node.address, {}, request,
          {rpc::Channel::kBackground, kCheckRequestTimeout + kRetryInterval});
      if (response) co_return response;
      if (attempt == kMaxAttemptCount || !status_) {
        co_return MakeError(response.error().code, "cannot scan group {} on node {:?}: {}", group,
                            node.name, response.error().message);
      }
      co_await Sleep(kRetryInterval);
      later_map = CO_TRY(co_await source_.GetMap());
    }
  }

  // Sends `request` with a part of `items` until all are done, or `add_response` returns false.
  template <typename Request, typename Item>
  Task<Result<>> ProcessItems(GroupId group, Request request, std::vector<Item> items,
                              auto add_response) {
    request.epoch = GetMap().epoch;
    for (std::span<Item> remainder = items; !remainder.empty() && status_;) {
      const std::span<Item> batch = remainder.first(std::min(remainder.size(), kMaxItemCount));
      request.items.assign(batch.begin(), batch.end());
      auto response = CO_TRY(co_await CallSelectedNode(group, request));
      if (!add_response(response)) break;
      remainder = remainder.subspan(std::min<size_t>(response.progress.item_count, batch.size()));
      if (const BlockNumber next = response.progress.next_number; next != 0 && !remainder.empty()) {
        remainder.front().range = remainder.front().range.GetSuffix(next);
      }
    }
    co_return {};
  }

  void AddOutput(ScanOutput& output) {
    for (const auto& [cell, sum] : output.sums) inventory_.sums.at(cell) += sum;
    ReferenceList& references = inventory_.references;
    AppendAll(references.inodes, output.references.inodes);
    AppendAll(references.entries, output.references.entries);
    AppendAll(references.data_blocks, output.references.data_blocks);
    AppendAll(references.data_references, output.references.data_references);
    inventory_.selected_count += output.selected_count;
    for (Finding& finding : output.findings) inventory_.findings.insert(std::move(finding));
  }

  Task<Result<>> ScanInodes(GroupId group) {
    const BlockRange range = GetGroupRange(group);
    std::vector<RangeItem> items = {{{range.first, fs::kFirstDataIndex}},
                                    {range.GetSuffix(range.first + fs::kFirstDataIndex)}};
    return ProcessItems(group, ScanGroupRequest{.mode = plan_.mode}, std::move(items),
                        [this, group](ScanGroupResponse& response) {
                          AddOutput(response.output);
                          inventory_.inode_count += response.inode_count;
                          inventory_.data_block_count += response.data_block_count;
                          inventory_.group_inode_counts[group] += response.inode_count;
                          AppendAll(inventory_.survivors, response.survivors);
                          AppendAll(inventory_.locked_blocks, response.locked_blocks);
                          AppendAll(directories_, response.directories);
                          AppendAll(range_owners_, response.range_owners);
                          AppendAll(occupied_ranges_[group], response.occupied_ranges);
                          return true;
                        });
  }

  // Whether the blocks of `range`, which has no owner, are to be listed now. A directory that is
  // striped during a scan looks the same, and can be large, so the range is a target like others.
  bool SelectUnownedRange(BlockRange range) {
    const BlockNumber target = range.first / kOccupiedRangeSize * kOccupiedRangeSize;
    // An unavailable group may hold the owner.
    if (!inventory_.unavailable_groups.empty() || !plan_.mode.filter.IsSelected(target)) {
      return false;
    }
    if (plan_.mode.cells) ++inventory_.sums[plan_.mode.cells->GetCell(target)];
    return !plan_.mode.cells;
  }

  Task<Result<>> ScanRanges(GroupId group) {
    std::vector<OwnedRangeItem> items;
    for (const BlockRange range : std::exchange(occupied_ranges_[group], {})) {
      range_table_->AppendItems(range, items);
    }
    std::erase_if(items, [this](const OwnedRangeItem& item) {
      return item.kind == RangeKind::kUnowned && !SelectUnownedRange(item.range);
    });
    return ProcessItems(group, ScanRangesRequest{.mode = plan_.mode}, std::move(items),
                        [this](ScanRangesResponse& response) {
                          AddOutput(response.output);
                          for (const auto& [file, byte_count] : response.mapped_bytes) {
                            mapped_bytes_[file] += byte_count;
                          }
                          return true;
                        });
  }

  // Gives the findings of corrupt blocks the paths of the directories whose stripes they are in.
  void AddDirectoriesOfLostBuckets() {
    for (Finding finding : std::exchange(inventory_.findings, {})) {
      std::vector<OwnedRangeItem> items;
      if (finding.IsCorruptBlock() && finding.affected_inode == 0) {
        range_table_->AppendItems({finding.block, std::max<uint64_t>(finding.lost_number_count, 1)},
                                  items);
      }
      std::set<fs::InodeNumber> directories;
      for (const OwnedRangeItem& item : items) {
        if (item.kind != RangeKind::kStripe || item.is_unlinked ||
            !directories.insert(item.owner).second)
          continue;
        if (finding.affected_inode == 0) {
          finding.affected_inode = item.owner;
        } else {
          finding.other_paths.push_back(inventory_.directories.GetPath(item.owner) + "/");
        }
      }
      inventory_.findings.insert(inventory_.findings.end(), std::move(finding));
    }
  }

  std::vector<RangeItem> ListComparedRanges(GroupId group) const {
    if (inventory_.unavailable_groups.contains(group)) return {};
    if (!plan_.compared_blocks) return {{GetGroupRange(group)}};
    const auto blocks = std::ranges::equal_range(*plan_.compared_blocks, group, {}, GetGroupId);
    if (blocks.size() > kMaxSingleComparisonCount) {
      return {{{blocks.front(), blocks.back() + 1 - blocks.front()}}};
    }
    std::vector<RangeItem> items;
    for (const BlockNumber number : blocks) items.push_back({{number, 1}});
    return items;
  }

  Task<Result<>> CompareGroup(GroupId group) {
    return ProcessItems(
        group, CompareReplicasRequest{.compares_data = plan_.compares_data},
        ListComparedRanges(group),
        [this, difference_count = size_t{0}](CompareReplicasResponse& response) mutable {
          for (Finding& finding : response.findings) inventory_.findings.insert(std::move(finding));
          difference_count += response.findings.size();
          return difference_count < kMaxDifferenceCount;
        });
  }

  CheckSource& source_;
  const ScanPlan& plan_;
  Inventory inventory_;
  Result<> status_;  // The first failure, which ends the other nodes' work too.
  size_t step_count_ = 0;
  std::map<NodeId, std::vector<GroupId>> groups_by_node_;
  std::vector<InodeRecord> directories_;
  std::vector<RangeOwner> range_owners_;
  std::vector<std::vector<BlockRange>> occupied_ranges_;  // By group.
  std::optional<RangeTable> range_table_;
  std::map<fs::InodeNumber, uint64_t> mapped_bytes_;
};

}  // namespace

Task<Result<Inventory>> TakeInventory(CheckSource& source, ClusterState state,
                                      const ScanPlan& plan) {
  co_return co_await ClusterScan(source, std::move(state), plan).Run();
}

}  // namespace wutong::fsck
