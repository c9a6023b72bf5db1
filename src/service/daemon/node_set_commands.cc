#include "daemon/node_set_commands.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "cluster/departure_gate.h"
#include "cluster/edits/map_edits.h"
#include "cluster/member/operator_client.h"

namespace wutong::daemon {
namespace {

using monitor::Json;

constexpr Duration kEpochTimeout = 2s;
constexpr Duration kEpochPollInterval = 20ms;

struct ClusterView {
  cluster::ClusterStatus status;
  const cluster::ClusterMap* map = nullptr;  // Valid until the next suspension.
};

Task<Result<ClusterView>> QueryCluster(node::Node& node) {
  ClusterView view{
      CO_TRY(co_await cluster::QueryClusterStatus(node.GetRpcEndpoint(), node.GetControllers()))};
  view.map = co_await WaitForMap(node, view.status.epoch);
  if (view.map != nullptr) co_return view;
  co_return MakeError(ErrorCode::kUnavailable,
                      "node {:?} is not a member now; run this command on another machine",
                      node.GetOptions().name);
}

std::vector<std::string> SplitList(const Json& request, const char* key) {
  if (!request.contains(key)) return {};
  return absl::StrSplit(request.value(key, ""), ',');
}

Result<NodeId> FindNode(const cluster::ClusterMap& map, const std::string& name) {
  if (const std::optional<NodeId> node = cluster::FindNodeByName(map, name)) return *node;
  return MakeError(ErrorCode::kNotFound, "the cluster has no node named {:?}; nothing was changed",
                   name);
}

Result<std::set<NodeId>> SelectNodes(const cluster::ClusterMap& map, const Json& request) {
  std::set<NodeId> nodes;
  for (const std::string& name : SplitList(request, "names"))
    nodes.insert(TRY(FindNode(map, name)));
  for (const std::string& domain : SplitList(request, "domains")) {
    bool is_known = false;
    for (const auto& [id, node] : map.nodes) {
      if (node.failure_domain != domain) continue;
      nodes.insert(id);
      is_known = true;
    }
    if (is_known) continue;
    return MakeError(ErrorCode::kNotFound, "no node has failure_domain {:?}; nothing was changed",
                     domain);
  }
  return nodes;
}

std::vector<std::string> ListNames(const cluster::ClusterMap& map, const std::set<NodeId>& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodeId node : nodes) names.push_back(map.nodes.at(node).name);
  return names;
}

template <typename Change>
Task<Result<Json>> RequestChange(node::Node& node, Change change) {
  CO_TRY(co_await cluster::RequestOperatorChange(node.GetRpcEndpoint(), node.GetControllers(),
                                                 std::move(change)));
  co_return Json();
}

Task<Result<Json>> AssessStop(node::Node& node, Json request) {
  const auto [status, map] = CO_TRY(co_await QueryCluster(node));
  std::set<NodeId> nodes = CO_TRY(SelectNodes(*map, request));
  const cluster::DepartureAssessment assessment = cluster::AssessDeparture(
      *map, nodes, cluster::DepartureKind::kStop, cluster::GetLiveness(status));
  Json result{{"node_count", nodes.size()},
              {"dependent_group_count",
               assessment.dependent_group_count + assessment.unavailable_group_count},
              {"replica_count", assessment.replica_count},
              {"obstacles", assessment.obstacles}};
  std::erase_if(nodes, [map](NodeId id) { return map->nodes.at(id).IsInMaintenance(); });
  result["names_in_service"] = ListNames(*map, nodes);
  co_return result;
}

Task<Result<Json>> DescribeRefusedStop(node::Node& node, Json /*request*/) {
  co_return Json(co_await DescribeRefusedDeparture(node, cluster::DepartureKind::kStop));
}

// A "duration_seconds" of 0 ends it.
Task<Result<Json>> SetMaintenance(node::Node& node, Json request) {
  uint32_t duration_seconds = 0;
  if (const std::string text = request.value("duration_seconds", "");
      !absl::SimpleAtoi(text, &duration_seconds)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "duration_seconds is {:?}", text);
  }
  const auto [status, map] = CO_TRY(co_await QueryCluster(node));
  const std::set<NodeId> nodes = CO_TRY(SelectNodes(*map, request));
  cluster::SetMaintenance change{ListNames(*map, nodes), duration_seconds};
  // A controller of release 0.3.0 does not check this.
  CO_TRY(cluster::CheckMaintenance(*map, change, cluster::GetLiveness(status)));
  co_return co_await RequestChange(node, std::move(change));
}

template <bool kIsDraining>
Task<Result<Json>> SetDraining(node::Node& node, Json request) {
  const auto [status, map] = CO_TRY(co_await QueryCluster(node));
  cluster::DrainNodes change{ListNames(*map, CO_TRY(SelectNodes(*map, request))), kIsDraining};
  co_return co_await RequestChange(node, std::move(change));
}

// Fails if the command "remove" would refuse one of "names".
Task<Result<Json>> CheckRemoval(node::Node& node, Json request) {
  const auto [status, map] = CO_TRY(co_await QueryCluster(node));
  for (const std::string& name : SplitList(request, "names")) {
    const Result<NodeId> id = FindNode(*map, name);
    if (!id && map->keyring.records.contains(name)) continue;  // It has never run.
    CO_TRY(cluster::CheckNodeIsExpendable(*map, CO_TRY(id)));
  }
  co_return Json();
}

}  // namespace

AdminCommands MakeNodeSetCommands(node::Node& node) {
  const auto make_command = [&node](bool is_read_only, auto handler) {
    return AdminCommand{is_read_only, std::bind_front(handler, std::ref(node))};
  };
  return {{"assess-stop", make_command(true, AssessStop)},
          {"describe-refused-stop", make_command(true, DescribeRefusedStop)},
          {"check-removal", make_command(true, CheckRemoval)},
          {"set-maintenance", make_command(false, SetMaintenance)},
          {"drain-nodes", make_command(false, SetDraining<true>)},
          {"undrain-nodes", make_command(false, SetDraining<false>)}};
}

Task<std::string> DescribeRefusedDeparture(node::Node& node, cluster::DepartureKind kind) {
  const Result<ClusterView> view = co_await QueryCluster(node);
  if (!view) co_return view.error().message;
  const NodeId id = node.GetIncarnation()->membership->GetNodeId();
  cluster::DepartureAssessment assessment =
      cluster::AssessDeparture(*view->map, {id}, kind, cluster::GetLiveness(view->status));
  if (assessment.dependent_group_count > 0) {
    assessment.obstacles.push_back(
        fmt::format("{} groups would have no complete replica", assessment.dependent_group_count));
  }
  if (assessment.obstacles.empty()) co_return "other nodes were leaving or not answering";
  co_return fmt::to_string(fmt::join(assessment.obstacles, "; "));
}

Task<const cluster::ClusterMap*> WaitForMap(node::Node& node, Epoch min_epoch) {
  for (Duration delay{}; delay < kEpochTimeout; delay += kEpochPollInterval) {
    if (const auto* incarnation = node.GetIncarnation();
        incarnation != nullptr && incarnation->membership->GetMap().epoch >= min_epoch) {
      co_return &incarnation->membership->GetMap();
    }
    co_await Sleep(kEpochPollInterval);
  }
  co_return nullptr;
}

}  // namespace wutong::daemon
