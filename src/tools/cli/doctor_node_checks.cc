#include <fmt/format.h>

#include <fstream>

#include "cli/doctor_checks.h"
#include "cli/machine_setup.h"
#include "cli/node_process.h"
#include "daemon/mount_lookup.h"
#include "real_runtime/tcp_network.h"

namespace wutong::cli {
namespace {

using enum CheckOutcome;

DoctorCheck CheckStoppedNodePorts(const NodeProcess& node) {
  const Result<> ports = host::CheckPortsAreFree(node.GetConfig().address, node.GetPortCount());
  if (ports) return {"address", kOk, node.GetConfig().address.ToString() + " can be bound"};
  return {"address", kFailed, ports.error().message,
          "set address to an address of this machine, or stop the program that uses the port"};
}

DoctorCheck CheckControllerConnections(const std::vector<Address>& addresses) {
  real_runtime::RealEventLoop loop;
  const std::unique_ptr<Network> network = real_runtime::CreateTcpNetwork(loop);
  std::vector<Task<Result<std::unique_ptr<Connection>>>> attempts;
  attempts.reserve(addresses.size());
  for (const Address& address : addresses) attempts.push_back(network->Connect(address));
  const auto connections = loop.RunTask(WhenAll(std::move(attempts)));
  std::vector<Address> unreachable;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (!connections[index]) unreachable.push_back(addresses[index]);
  }
  const std::string detail = fmt::format("{} of {} controllers accept connections",
                                         addresses.size() - unreachable.size(), addresses.size());
  if (unreachable.empty()) return {"network", kOk, detail};
  return {"network", unreachable.size() == addresses.size() ? kFailed : kWarning, detail,
          fmt::format("start the nodes at {}, or open their ports in the firewall",
                      fmt::join(unreachable, ", "))};
}

DoctorCheck CheckMount(const config::NodeConfig& config, bool is_running) {
  if (const Result<host::Path> mount_point = daemon::FindNodeMountPoint(config.runtime_directory)) {
    if (is_running) return {"mount", kOk, *mount_point};
    return {"mount", kFailed, fmt::format("{} belongs to the stopped node", mount_point->string()),
            "start the node, which replaces the mount"};
  }
  if (config.mount_point.empty()) return {"mount", kOk, "none is configured"};
  return {"mount", kFailed, fmt::format("{} is not mounted", config.mount_point.string()),
          is_running ? fmt::format("run 'wutong mount {}'", config.mount_point.string())
                     : "start the node"};
}

// A node connects to every storage node. When the table is full, packets to further peers on the
// same subnet are dropped. Only the initial network namespace shows the limit.
void CheckNeighborTable(size_t node_count, std::vector<DoctorCheck>& checks) {
  size_t max_entry_count = 0;
  if (!(std::ifstream("/proc/sys/net/ipv4/neigh/default/gc_thresh3") >> max_entry_count)) return;
  const std::string detail =
      fmt::format("the neighbor table has {} entries for {} nodes", max_entry_count, node_count);
  checks.push_back(
      max_entry_count >= node_count + node_count / 2
          ? DoctorCheck{"neighbors", kOk, detail}
          : DoctorCheck{"neighbors", kWarning, detail,
                        fmt::format("set net.ipv4.neigh.default.gc_thresh3 to at least {}",
                                    2 * node_count)});
}

void CheckCluster(const monitor::Json& status, std::vector<DoctorCheck>& checks) {
  const monitor::Json& node = status.at("this_node");
  checks.push_back(node.at("has_lease")
                       ? DoctorCheck{"lease", kOk, "the node is a member"}
                       : DoctorCheck{"lease", kFailed,
                                     "the node has no lease; its mount is stalled",
                                     "make a majority of the controllers reachable, and read the "
                                     "node's log for a refused join"});
  checks.push_back(
      node.contains("web_error")
          ? DoctorCheck{"web", kWarning, node.at("web_error"),
                        "set web_address to a free port, and restart the node"}
          : DoctorCheck{"web", kOk,
                        node.at("web_url").is_null() ? "disabled" : node.at("web_url")});
  if (node.contains("priority_warning")) {
    checks.emplace_back(
        "priority", kWarning, node.at("priority_warning"),
        "give the node CAP_SYS_NICE; if the kernel has CONFIG_RT_GROUP_SCHED, give its cgroup a "
        "cpu.rt_runtime_us under cgroup v1, or remove CPUWeight from its unit and slice under v2");
  }
  for (const monitor::Json& warning : status.at("warnings")) {
    checks.push_back({warning.at("code"), warning.at("severity") == "critical" ? kFailed : kWarning,
                      warning.at("detail"), warning.at("remedy")});
  }
  if (!status.contains("nodes")) return;
  CheckNeighborTable(status.at("nodes").size(), checks);
  if (status.at("warnings").empty()) {
    checks.push_back({"cluster", kOk, "health is " + status.value("health", "")});
  }
  const auto controller_count = std::ranges::count_if(
      status.at("nodes"),
      [](const monitor::Json& entry) { return entry.value("is_controller", false); });
  const std::string detail = fmt::format("the cluster has {}", controller_count);
  checks.push_back(controller_count >= 3
                       ? DoctorCheck{"controllers", kOk, detail}
                       : DoctorCheck{"controllers", kWarning, detail + "; it stops if one fails",
                                     "join machines as controllers until there are three"});
}

}  // namespace

std::vector<DoctorCheck> CheckNode(const config::NodeConfig& config,
                                   const host::Path& config_path) {
  const NodeProcess node(config_path, config);
  const host::Path log_path = config.runtime_directory / daemon::kLogFile;
  const Result<monitor::Json> ping = node.Call("ping", 2s);
  const bool is_running = ping || node.IsRunning();
  std::vector<DoctorCheck> checks;
  std::vector<Address> controllers = host::FormatSocketAddresses(config.controllers);
  if (ping) {
    checks.push_back({"process", kOk, fmt::format("node {} answers", config.name)});
  } else if (is_running) {
    checks.push_back(
        {"process", kFailed, fmt::format("process {} does not answer", node.GetProcessId()),
         "if it is suspended, send it SIGCONT; otherwise read its log and restart it"});
  } else {
    checks.push_back(
        {"process", kFailed, fmt::format("node {} is not running", config.name),
         fmt::format("read {} for the cause, then run {}",
                     host::IsPathPresent(log_path) ? log_path.string() : "the system journal",
                     FormatStartCommand(config_path))});
    checks.push_back(CheckStoppedNodePorts(node));
  }
  checks.push_back(CheckMount(config, is_running));
  const Result<monitor::Json> status = ping ? node.Call("status", 10s) : ping;
  if (status && status->contains("nodes")) {
    controllers.clear();  // The configured ones may have been replaced.
    for (const monitor::Json& entry : status->at("nodes")) {
      if (entry.at("is_controller")) controllers.push_back(entry.at("address"));
    }
  }
  checks.push_back(CheckControllerConnections(controllers));
  if (status) {
    CheckCluster(*status, checks);
  } else if (ping) {
    checks.push_back({"cluster", kFailed,
                      "the status query failed: " + DescribeError(status.error()),
                      "run this command again; if it fails again, read the node's log"});
  }
  return checks;
}

}  // namespace wutong::cli
