#include "monitor/status_json.h"

#include "cluster/controller/slow_node_detector.h"
#include "monitor/storage_warnings.h"

namespace wutong::monitor {
namespace {

Json ConvertResync(const cluster::ResyncProgress& resync, uint32_t replica_count) {
  return {{"replica_count", replica_count},
          {"copied_bytes", resync.copied_bytes},
          {"remaining_bytes", resync.remaining_bytes},
          {"bytes_per_second", resync.bytes_per_second},
          {"remaining_seconds", resync.bytes_per_second == 0
                                    ? Json()
                                    : Json(resync.remaining_bytes / resync.bytes_per_second)}};
}

std::string_view GetStateName(const cluster::NodeStatus& node) {
  if (node.record.incarnation == 0) return "down";
  if (!node.has_reported) return "unknown";
  return node.is_responsive ? "up" : "unresponsive";
}

std::string_view GetStateName(const cluster::NodeStatus& node, const cluster::DiskRecord& disk) {
  if (disk.state == cluster::DiskState::kOnline) return "up";
  if (disk.state == cluster::DiskState::kFailed) return "failed";
  return node.record.incarnation == 0 ? "down" : "stalled";
}

Json ConvertDisk(const cluster::NodeStatus& node, const cluster::DiskSummary& disk) {
  return {{"node", node.record.name},
          {"path", disk.record.path},
          {"uuid", fmt::format("{:016x}", disk.record.uuid)},
          {"state", GetStateName(node, disk.record)},
          {"failure", disk.record.failure},
          {"is_draining", disk.record.is_draining || node.record.is_draining},
          {"capacity_bytes", disk.record.capacity_bytes},
          {"used_bytes", disk.used_bytes ? Json(*disk.used_bytes) : Json()},
          {"replica_count", disk.replica_count},
          {"incomplete_replica_count", disk.incomplete_replica_count}};
}

Json ConvertNode(const cluster::NodeStatus& node) {
  Json disks = Json::array();
  cluster::DiskSummary sum{.used_bytes = 0};
  for (const cluster::DiskSummary& disk : node.disks) {
    disks.push_back(ConvertDisk(node, disk));
    if (disk.record.state == cluster::DiskState::kFailed) continue;
    sum.record.capacity_bytes += disk.record.capacity_bytes;
    sum.used_bytes = sum.used_bytes && disk.used_bytes
                         ? std::optional(*sum.used_bytes + *disk.used_bytes)
                         : std::nullopt;
    sum.replica_count += disk.replica_count;
    sum.incomplete_replica_count += disk.incomplete_replica_count;
    sum.idle_substitute_count += disk.idle_substitute_count;
  }
  return {{"id", node.id},
          {"name", node.record.name},
          {"address", node.record.address},
          {"failure_domain", node.record.failure_domain},
          {"state", GetStateName(node)},
          {"incarnation", node.record.incarnation},
          {"is_controller", node.record.is_controller},
          {"release", node.record.release.empty() ? Json() : Json(node.record.release)},
          {"max_feature_level", node.record.max_feature_level},
          {"is_voting", node.is_voting},
          {"is_draining", node.record.is_draining},
          {"slow_cause", node.record.slowness.IsSlow()
                             ? Json(cluster::GetSlowCauseName(node.record.slowness.cause))
                             : Json()},
          {"is_in_maintenance", node.record.IsInMaintenance()},
          {"is_ephemeral", node.record.is_ephemeral},
          {"has_disk", !node.disks.empty()},
          {"capacity_bytes", sum.record.capacity_bytes},
          {"used_bytes", sum.used_bytes ? Json(*sum.used_bytes) : Json()},
          {"replica_count", sum.replica_count},
          {"incomplete_replica_count", sum.incomplete_replica_count},
          {"disks", std::move(disks)},
          {"resync",
           ConvertResync(node.resync, sum.incomplete_replica_count - sum.idle_substitute_count)}};
}

}  // namespace

Json ConvertWarnings(const std::vector<HealthWarning>& warnings) {
  Json result = Json::array();
  for (const HealthWarning& warning : warnings) {
    result.push_back({{"code", warning.code},
                      {"severity", warning.is_critical ? "critical" : "warning"},
                      {"detail", warning.detail},
                      {"remedy", warning.remedy}});
  }
  return result;
}

Json ConvertStatusToJson(const Result<cluster::ClusterStatus>& result,
                         const cluster::ClusterMap* map) {
  if (!result) {
    return {{"health", cluster::GetHealthName(cluster::ClusterHealth::kUnavailable)},
            {"reason", result.error().message},
            {"warnings", ConvertWarnings({MakeNoControllerWarning(result.error())})}};
  }
  const cluster::ClusterStatus& status = *result;
  Json recoveries = Json::array();
  for (const cluster::PendingRecovery& recovery : status.pending_recoveries) {
    recoveries.push_back({{"incarnation", recovery.incarnation},
                          {"node_id", recovery.record.node},
                          {"recoverer_incarnation", recovery.record.recoverer}});
  }
  Json nodes = Json::array();
  for (const cluster::NodeStatus& node : status.nodes) nodes.push_back(ConvertNode(node));
  uint32_t resync_replica_count = 0;
  for (const Json& node : nodes)
    resync_replica_count += node.at("resync").value("replica_count", 0);
  std::sort(nodes.begin(), nodes.end(), [](const Json& left, const Json& right) {
    return strverscmp(left.at("name").get_ref<const std::string&>().c_str(),
                      right.at("name").get_ref<const std::string&>().c_str()) < 0;
  });
  return {{"health", cluster::GetHealthName(ComputeOverallHealth(status))},
          {"data_health", cluster::GetHealthName(status.health)},
          {"warnings", ConvertWarnings(ListHealthWarnings(status, map))},
          {"epoch", status.epoch},
          {"feature_level", status.feature_level},
          {"active_controller", status.active_controller},
          {"replica_count", status.replica_count},
          {"capacity_bytes", status.space.capacity_bytes},
          {"used_bytes", status.has_all_group_sizes ? Json(status.space.used_bytes) : Json()},
          {"available_bytes",
           status.has_all_group_sizes ? Json(ComputeAvailableBytes(status)) : Json()},
          {"group_count", status.group_count},
          {"degraded_group_count", status.degraded_group_count},
          {"moving_group_count", status.moving_group_count},
          {"missing_bytes", status.missing_bytes},
          {"unavailable_groups", status.unavailable_groups},
          {"pending_recoveries", std::move(recoveries)},
          {"resync", ConvertResync(status.resync, resync_replica_count)},
          {"nodes", std::move(nodes)}};
}

}  // namespace wutong::monitor
