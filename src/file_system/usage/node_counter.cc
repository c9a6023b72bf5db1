#include "usage/node_counter.h"

#include "block/primary_store.h"
#include "fs/quotas/retagging.h"

namespace wutong::usage {
namespace {

constexpr Duration kCountInterval = 4s;

}  // namespace

Task<> NodeCounter::Run() {
  const cluster::ClusterMap& map = membership_.GetMap();
  TaskScope counts(membership_.GetLoop());
  for (;; co_await Sleep(kCountInterval)) {
    for (size_t id = 0; id < map.groups.size(); ++id) {
      const cluster::GroupRecord& record = map.groups[id];
      // A replica keeps its sums, which stay valid for the ranges that do not change.
      if (map.quotas.records.empty() ||
          std::ranges::count(record.write_set, membership_.GetNodeId(), &cluster::Replica::node) ==
              0) {
        groups_.erase(id);
      } else if (record.GetPrimary() == membership_.GetNodeId()) {
        std::shared_ptr<Group>& group = groups_[id];
        if (!group)
          group = std::make_shared<Group>(GroupCounter(membership_, blocks_, scan_mutex_, id));
        if (!std::exchange(group->is_counting, true)) counts.Spawn(CountGroup(id, group));
      }
    }
  }
}

Task<> NodeCounter::CountGroup(GroupId id, std::shared_ptr<Group> group) {
  const cluster::ClusterMap& map = membership_.GetMap();
  const Epoch primary_epoch = map.groups[id].primary_epoch;
  const TimePoint start_time = membership_.GetLoop().GetTime();
  const std::shared_ptr<store::BlockStore> store = block::FindPrimaryStore(map, server_, id);
  std::optional<GroupCounter::Totals> totals;
  if (store) {
    if (auto result = co_await group->counter.CountInodes(*store)) totals = *std::move(result);
  }
  group->is_counting = false;
  if (!totals) co_return;  // The report shows that by its age, or omits the group.

  group->primary_epoch = primary_epoch;
  group->start_time = start_time;
  group->sums = std::move(totals->sums);
  group->tagged_quotas.clear();
  std::vector<fs::InodeNumber> outdated;
  for (const auto& [number, tag] : totals->directories) {
    if (tag.is_root) group->tagged_quotas.insert(tag.id);
    if (tag.is_marked || map.quotas.GetActiveId(tag.id) == 0) outdated.push_back(number);
  }
  for (const auto& [quota, record] : map.quotas.records) {
    if (GetGroupId(record.directory) == id && !group->tagged_quotas.contains(quota)) {
      outdated.push_back(record.directory);
    }
  }
  co_await fs::RequestRetagging(membership_, std::move(outdated));
}

QuotaReport NodeCounter::MakeReport(const QuotaReportRequest& request) const {
  const cluster::ClusterMap& map = membership_.GetMap();
  QuotaReport report;
  for (const auto& [id, group] : groups_) {
    if (group->primary_epoch != map.groups[id].primary_epoch ||
        map.groups[id].GetPrimary() != membership_.GetNodeId()) {
      continue;
    }
    report.groups.push_back(id);
    report.age = std::max(report.age, membership_.GetLoop().GetTime() - group->start_time);
    for (const auto& [quota, sum] : group->sums) {
      if (map.quotas.records.contains(quota) || request.removed_quotas.contains(quota)) {
        report.sums[quota] += sum;
      }
    }
  }
  for (const auto& [quota, record] : map.quotas.records) {
    const GroupId id = GetGroupId(record.directory);
    if (std::ranges::binary_search(report.groups, id) &&
        !groups_.at(id)->tagged_quotas.contains(quota)) {
      ++report.sums[quota].pending_directory_count;
    }
  }
  return report;
}

}  // namespace wutong::usage
