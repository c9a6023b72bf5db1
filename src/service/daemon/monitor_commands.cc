#include "daemon/monitor_commands.h"

#include <absl/strings/escaping.h>

#include "daemon/caller_access.h"
#include "daemon/json_codec.h"
#include "monitor/status_json.h"

namespace wutong::daemon {
namespace {

Task<Result<monitor::Json>> GetStatus(Monitor& monitor, monitor::Json /*request*/) {
  const Result<cluster::ClusterStatus> status = co_await monitor.observer.QueryStatus();
  monitor::Json result = monitor::ConvertStatusToJson(status, monitor.observer.GetMap());
  if (!status) {
    result["warnings"] =
        monitor::ConvertWarnings({co_await monitor.observer.DiagnoseControllers(status.error())});
  }
  const Result<std::string>& url = monitor.web.GetUrl();
  result["this_node"] = {
      {"name", monitor.config.name},
      {"has_lease", monitor.observer.SampleMetrics().GetValues().at("node_has_lease") != 0},
      {"web_url", url ? monitor::Json(*url) : monitor::Json()}};
  if (!url && !monitor.config.web_address.empty()) {
    result["this_node"]["web_error"] = url.error().message;
  }
  if (!monitor.priority) {
    result["this_node"]["priority_warning"] =
        monitor.priority.error().message + "; calls are slower while all CPUs are busy";
  }
  if (monitor.lacks_hypervisor_clock) {
    result["this_node"]["clock_warning"] =
        "this guest has no PTP clock to detect pauses; load ptp_kvm, and restart the node";
  }
  co_return result;
}

Task<Result<monitor::Json>> ListNodes(Monitor& monitor, monitor::Json /*request*/) {
  co_return monitor::ConvertStatusToJson(CO_TRY(co_await monitor.observer.QueryStatus()), nullptr)
      .at("nodes");
}

Task<Result<monitor::Json>> ListDisks(Monitor& monitor, monitor::Json request) {
  monitor::Json disks = monitor::Json::array();
  for (const monitor::Json& node : CO_TRY(co_await ListNodes(monitor, std::move(request)))) {
    disks.insert(disks.end(), node.at("disks").begin(), node.at("disks").end());
  }
  co_return disks;
}

Task<Result<monitor::Json>> GetMetrics(Monitor& monitor, monitor::Json /*request*/) {
  co_return monitor::Json(monitor.observer.SampleMetrics().GetValues());
}

// The counters and histograms in the binary encoding, for the client to subtract.
Task<Result<monitor::Json>> GetActivityTotals(Monitor& monitor, monitor::Json /*request*/) {
  co_return EncodeAsJson(monitor.observer.SampleTotals());
}

Task<Result<monitor::Json>> GetRankings(Monitor& monitor, monitor::Json /*request*/) {
  const monitor::ClusterActivity activity = CO_TRY(co_await monitor.observer.GetRecentActivity());
  const cluster::ClusterMap* map = monitor.observer.GetMap();
  if (map == nullptr) co_return MakeError(ErrorCode::kUnavailable, "the node is not a member");
  co_return monitor::ConvertRankingsToJson(activity, *map);
}

Task<Result<monitor::Json>> GetWebLink(Monitor& monitor, monitor::Json /*request*/) {
  co_return monitor::Json{
      {"url", CO_TRY(monitor.web.GetUrl()) + "#key=" + monitor.web.GetViewKey()}};
}

Task<Result<monitor::Json>> InspectPath(Monitor& monitor, monitor::Json request) {
  std::string path;
  if (!absl::CUnescape(request.value("path", ""), &path)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "\"path\" is not a C-escaped string");
  }
  std::string mount_root;
  if (!absl::CUnescape(request.value("mount_root", "/"), &mount_root)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "\"mount_root\" is not a C-escaped string");
  }
  fs::UserIdentity user =
      CO_TRY(co_await AdmitMountUser(monitor.config.runtime_directory, request));
  co_return co_await monitor.inspector.InspectPath(std::move(path), std::move(user),
                                                   std::move(mount_root));
}

}  // namespace

AdminCommands MakeMonitorCommands(Monitor& monitor) {
  const auto bind = [&monitor](auto handler, bool is_for_all_users) {
    return AdminCommand{is_for_all_users, std::bind_front(handler, std::ref(monitor))};
  };
  return {{"status", bind(GetStatus, true)},
          {"nodes", bind(ListNodes, true)},
          {"disks", bind(ListDisks, true)},
          {"stats", bind(GetMetrics, true)},
          {"activity", bind(GetActivityTotals, true)},
          {"info", bind(InspectPath, true)},
          {"top", bind(GetRankings, false)},
          {"web", bind(GetWebLink, false)}};
}

}  // namespace wutong::daemon
