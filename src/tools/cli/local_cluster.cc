#include "cli/local_cluster.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <thread>

#include "cli/local_keys.h"
#include "cli/local_layout.h"
#include "daemon/daemon.h"
#include "daemon/local_directory.h"
#include "daemon/mount_lookup.h"

namespace wutong::cli {
namespace {

constexpr Duration kClusterStartTimeout = 120s;
constexpr Duration kStartTimeoutPerNode = 500ms;
constexpr Duration kRejoinTimeout = 20s;
constexpr Duration kSynchronizeTimeout = daemon::kFinalFlushTimeout + 500ms;
constexpr Duration kKillTimeout = 60s;

// The single controller of a two-node cluster has no peer to copy from. It starts an empty etcd,
// and restores the map from the other node.
Result<> PrepareSingleController(const NodeProcess& node) {
  const config::NodeConfig& config = node.GetConfig();
  if (config.controllers != std::vector{config.address}) return {};
  return host::IsPathPresent(daemon::GetEtcdDirectory(config)) ? Result<>()
                                                               : daemon::PrepareNewCluster(config);
}

// A node that was killed a moment ago can still look alive, so this is repeated while waiting.
Result<> KeepNodesRunning(std::vector<NodeProcess>& nodes) {
  std::vector<NodeProcess*> stopped_nodes;
  for (NodeProcess& node : nodes) {
    if (node.WasLaunched()) {
      TRY(node.CheckChild());
    } else if (!node.IsRunning()) {
      stopped_nodes.push_back(&node);
    }
  }
  if (stopped_nodes.empty()) return {};
  const LocalKeyRegistrar registrar(nodes);
  // Registering a key needs the controllers, so the nodes that have one start first.
  std::ranges::partition(stopped_nodes,
                         [&](const NodeProcess* node) { return !registrar.NeedsNewKey(*node); });
  for (NodeProcess* node : stopped_nodes) {
    TRY(registrar.RegisterKeyIfNeeded(*node));
    TRY(PrepareSingleController(*node));
    TRY(node->Launch());
  }
  return {};
}

// The call runs on a detached thread, because it blocks for as long as the mount is stalled.
Result<> CheckMount(const host::Path& mount_point) {
  if (mount_point.empty()) return {};
  TRY(daemon::FindMount(mount_point));
  std::packaged_task<Result<>()> check([mount_point]() -> Result<> {
    struct stat status{};
    if (stat(mount_point.c_str(), &status) != 0)
      return host::MakeSystemError("access", mount_point);
    return {};
  });
  std::future<Result<>> result = check.get_future();
  std::thread(std::move(check)).detach();
  if (result.wait_for(kClusterStartTimeout) == std::future_status::ready) return result.get();
  return MakeError(ErrorCode::kTimeout, "mount {:?} has not answered for {} s",
                   mount_point.string(), kClusterStartTimeout / 1s);
}

Result<> CheckHealth(const NodeProcess& node) {
  const monitor::Json status = TRY(node.Call("status", 10s));
  if (status.at("health") == "ok" || status.value("data_health", "") == "ok") return {};
  // These follow from the configuration, so waiting may never end them.
  const bool has_domain_warning =
      std::ranges::any_of(status.at("warnings"), [](const auto& warning) {
        return warning.at("code") == "REPLICAS_SHARE_DOMAIN" ||
               warning.at("code") == "SPARE_DOMAIN_DRAINED";
      });
  if (has_domain_warning && status.at("health") == "degraded" &&
      status.at("degraded_group_count") == 0) {
    return {};
  }
  std::string codes;
  for (const monitor::Json& warning : status.at("warnings"))
    codes += ", " + warning.value("code", "");
  return MakeError(ErrorCode::kTimeout, "the cluster's health is {}{}", status.value("health", ""),
                   codes);
}

Result<> WaitUntilClusterIsReady(std::vector<NodeProcess>& nodes) {
  Result<> processes;
  Result<> readiness;
  size_t ready_count = 0;
  const Duration timeout = kClusterStartTimeout + kStartTimeoutPerNode * nodes.size();
  WaitUntil(
      [&] {
        processes = KeepNodesRunning(nodes);
        if (!processes) return true;
        while (ready_count < nodes.size() && nodes[ready_count].IsReady()) ++ready_count;
        readiness = ready_count == nodes.size()
                        ? CheckHealth(nodes[0])
                        : MakeError(ErrorCode::kTimeout, "node {} is not ready", ready_count);
        return readiness.has_value();
      },
      timeout);
  TRY(processes);
  if (readiness) return {};
  return MakeError(ErrorCode::kTimeout,
                   "after {} s, {}; the nodes are still running, and log to node/I/log",
                   timeout / 1s, readiness.error().message);
}

// Returns the user id and group id of the user who has run this command through sudo(8).
std::optional<std::pair<uid_t, gid_t>> FindSudoUser() {
  std::pair<uid_t, gid_t> ids;
  if (!absl::SimpleAtoi(absl::NullSafeStringView(std::getenv("SUDO_UID")), &ids.first) ||
      !absl::SimpleAtoi(absl::NullSafeStringView(std::getenv("SUDO_GID")), &ids.second)) {
    return std::nullopt;
  }
  return ids;
}

// Changes the owner of the root directory, unless that has entries or belongs to a user already.
Result<> SetOwnerOfUnusedRoot(const host::Path& mount_point, uid_t uid, gid_t gid) {
  struct stat status{};
  if (stat(mount_point.c_str(), &status) != 0) return host::MakeSystemError("access", mount_point);
  if (std::error_code error; status.st_uid != 0 || !is_empty(mount_point, error)) return {};
  if (chown(mount_point.c_str(), uid, gid) == 0) return {};
  return host::MakeSystemError("change the owner of", mount_point);
}

bool HasControllerMajority(const std::vector<NodeProcess>& nodes) {
  const size_t running_count = std::ranges::count_if(nodes, [](const NodeProcess& node) {
    return node.GetConfig().is_controller && node.IsRunning();
  });
  return 2 * running_count > nodes[0].GetConfig().controllers.size();
}

Result<> CheckNodeIndex(const std::vector<NodeProcess>& nodes, uint32_t index) {
  if (index < nodes.size()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "there is no node {}: the last one is {}", index,
                   nodes.size() - 1);
}

}  // namespace

Result<std::vector<std::string>> StartLocalCluster(const host::Path& directory,
                                                   const LocalClusterOptions& options) {
  const auto sudo_user = FindSudoUser();
  // sudo keeps a umask of 077, with which its user could not reach the mounts. Each file with a
  // secret has an explicit mode.
  if (sudo_user) umask(S_IWGRP | S_IWOTH);
  TRY(ConfigureLocalCluster(directory, options));
  std::vector<NodeProcess> nodes = TRY(LoadLocalNodes(directory));
  for (const NodeProcess& node : nodes) TRY(node.SendSignal(SIGCONT));
  TRY(WaitUntilClusterIsReady(nodes));
  std::vector<std::string> mount_points;
  for (const NodeProcess& node : nodes) {
    const host::Path& mount_point = node.GetConfig().mount_point;
    if (mount_point.empty()) continue;
    // A running node may have been unmounted.
    if (!daemon::FindMount(mount_point)) {
      TRY(daemon::RequestMount(node.GetConfig().runtime_directory, mount_point));
    }
    TRY(CheckMount(mount_point));
    mount_points.push_back(mount_point);
  }
  if (sudo_user && !mount_points.empty()) {
    TRY(SetOwnerOfUnusedRoot(mount_points.front(), sudo_user->first, sudo_user->second));
  }
  return mount_points;
}

Result<> RestartLocalNode(const host::Path& directory, uint32_t index) {
  const std::vector<NodeProcess> nodes = TRY(LoadLocalNodes(directory));
  TRY(CheckNodeIndex(nodes, index));
  return nodes[index].Restart();
}

Result<> StartLocalNode(const host::Path& directory, uint32_t index) {
  std::vector<NodeProcess> nodes = TRY(LoadLocalNodes(directory));
  TRY(CheckNodeIndex(nodes, index));
  NodeProcess& node = nodes[index];
  TRY(LocalKeyRegistrar(nodes).RegisterKeyIfNeeded(node));
  TRY(PrepareSingleController(node));
  TRY(node.Start());
  // The caller may be starting several nodes in turn, of which this one cannot work alone.
  WaitUntil([&] { return !node.IsRunning() || node.IsReady() || !HasControllerMajority(nodes); },
            kRejoinTimeout);
  TRY(node.CheckStartedChild());
  if (!node.IsReady()) {
    fmt::print(stderr, "wutong: node {} is running, and waits for the cluster\n", index);
  }
  return {};
}

Result<std::vector<std::string>> StopLocalCluster(const host::Path& directory) {
  const std::vector<NodeProcess> nodes = TRY(LoadLocalNodes(directory));
  // Saves the data of files that are still open. A node that fails to has lost nothing that was
  // closed. SIGTERM would be slower: each node would wait for peers that are stopping too.
  std::vector<std::future<Result<monitor::Json>>> flushes;
  flushes.reserve(nodes.size());
  for (const NodeProcess& node : nodes) {
    flushes.push_back(std::async(std::launch::async, &NodeProcess::Call, &node, "synchronize",
                                 kSynchronizeTimeout));
  }
  std::vector<std::string> unsaved_names;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<monitor::Json> flush = flushes[index].get();
    if (flush && flush->is_object() && flush->value("has_unsaved_writes", false)) {
      unsaved_names.push_back(nodes[index].GetConfig().name);
    }
  }
  Result<> outcome;
  const auto record_failure = [&outcome](Result<> result) {
    if (outcome) outcome = std::move(result);
  };
  for (const NodeProcess& node : nodes) record_failure(node.SendSignal(SIGKILL));
  for (const NodeProcess& node : nodes) record_failure(node.WaitForExit(kKillTimeout));
  // In parallel, because an unmount frees every inode that the kernel has cached, in 5 us each.
  std::vector<std::future<Result<>>> unmounts;
  for (const NodeProcess& node : nodes) {
    const host::Path& mount_point = node.GetConfig().mount_point;
    if (mount_point.empty()) continue;
    unmounts.push_back(std::async(std::launch::async, daemon::ReleaseMountPoint, mount_point));
  }
  for (std::future<Result<>>& unmount : unmounts) record_failure(unmount.get());
  TRY(outcome);
  return unsaved_names;
}

}  // namespace wutong::cli
