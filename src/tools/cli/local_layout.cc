#include "cli/local_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "daemon/daemon.h"
#include "daemon/node_keys.h"
#include "etcd/etcd_supervisor.h"
#include "fuse_linux/host_requirements.h"
#include "host/memory.h"
#include "real_runtime/priority_governor.h"

namespace wutong::cli {
namespace {

constexpr uint32_t kMaxLocalNodeCount = 1000;

// The priority helps a node against renders. Many nodes on one core would only preempt their own
// callers (journal/1423), so turn it on for a large cluster only if other programs use the cores.
bool IsRealTimePriorityUseful(uint32_t node_count) {
  constexpr int kMaxSmallNodeCount = 16;
  return std::cmp_less_equal(node_count,
                             std::max(kMaxSmallNodeCount, real_runtime::CountAllowedCpus()));
}

host::Path GetConfigPath(const host::Path& directory, size_t index) {
  return directory / "node" / std::to_string(index) / "wutong.toml";
}

Result<size_t> CountNodes(const host::Path& directory) {
  size_t node_count = 0;
  while (host::IsPathPresent(GetConfigPath(directory, node_count))) ++node_count;
  if (node_count > 0) return node_count;
  return MakeError(ErrorCode::kNotFound, "{:?} holds no local cluster", directory.string());
}

// The nodes together may use half of the machine's memory.
config::ByteSize ChooseMemoryBudget(uint32_t node_count) {
  const uint64_t machine_bytes = host::GetPhysicalMemoryBytes();
  return std::clamp(config::ByteSize{machine_bytes / 2 / node_count / kMiB * kMiB},
                    config::kMinMemoryBudget, config::NodeConfig().memory_budget);
}

// The nodes share one disk, on which writing 8 GiB takes a few seconds.
config::ByteSize ChoosePrewriteSize(host::Path directory, uint32_t node_count) {
  std::error_code error;
  directory = absolute(directory);
  while (!host::IsPathPresent(directory)) directory = directory.parent_path();
  const uint64_t total_bytes =
      std::min(8 * kGiB, std::filesystem::space(directory, error).available / 4);
  return {std::min(512 * kMiB, total_bytes / node_count / kMiB * kMiB)};
}

Result<std::vector<config::NodeConfig>> MakeConfigs(const host::Path& directory,
                                                    const LocalClusterOptions& options) {
  const uint32_t node_count = options.node_count.value_or(0);
  if (node_count < 2 || node_count > kMaxLocalNodeCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a new cluster needs --nodes from 2 to {}: every write is stored on two nodes",
                     kMaxLocalNodeCount);
  }
  const uint32_t controller_count = node_count >= 3 ? 3 : 1;
  std::vector<int> port_counts(node_count, 1);
  std::fill_n(port_counts.begin(), controller_count, etcd::kControllerPortCount);
  port_counts.resize(2 * node_count, 1);  // The second half is for the web pages.
  const std::vector<host::SocketAddress> addresses =
      TRY(host::FindFreeLoopbackAddresses(port_counts));
  const config::ByteSize prewrite_size = ChoosePrewriteSize(directory, node_count);
  std::vector<config::NodeConfig> configs;
  configs.reserve(node_count);
  for (uint32_t index = 0; index < node_count; ++index) {
    configs.push_back({.name = fmt::format("node{}", index),
                       .address = addresses[index],
                       .controllers = {addresses.begin(), addresses.begin() + controller_count},
                       .is_controller = index < controller_count,
                       .data_directory = "data",
                       .runtime_directory = ".",
                       .disk_size = TRY(config::ParseSizeArgument(options.disk_size)),
                       .disk_prewrite_size = prewrite_size,
                       .mount_point = fmt::format("../../mnt/{}", index),
                       .memory_budget = ChooseMemoryBudget(node_count),
                       .uses_realtime_priority = IsRealTimePriorityUseful(node_count),
                       // 600 nodes would hold 180,000 connections on one machine; see journal/166.
                       .connects_in_advance = false,
                       .web_address = addresses[node_count + index].ToString()});
  }
  return configs;
}

Result<> ApplySettings(std::vector<config::NodeConfig>& configs,
                       const std::vector<std::string>& settings) {
  for (const std::string_view setting : settings) {
    size_t index = 0;
    const auto [end, error] = std::from_chars(setting.begin(), setting.end(), index);
    if (error != std::errc() || end == setting.end() || *end != ':') {
      for (config::NodeConfig& config : configs) TRY(config::ApplySetting(config, setting));
    } else if (index < configs.size()) {
      TRY(config::ApplySetting(configs[index], {end + 1, setting.end()}));
    } else {
      return MakeError(ErrorCode::kInvalidArgument, "setting {:?}: the last node is {}", setting,
                       configs.size() - 1);
    }
  }
  for (const config::NodeConfig& config : configs) TRY(config::ValidateConfig(config));
  return {};
}

Result<> CreateCluster(const host::Path& directory, const LocalClusterOptions& options) {
  std::vector<config::NodeConfig> configs = TRY(MakeConfigs(directory, options));
  TRY(ApplySettings(configs, options.settings));
  const uint32_t storage_node_count =
      std::ranges::count(configs, true, &config::NodeConfig::has_disk);
  if (storage_node_count < configs[0].replica_count) {
    return MakeError(ErrorCode::kInvalidArgument, "replica_count is {}, but {} nodes have a disk",
                     configs[0].replica_count, storage_node_count);
  }
  if (host::IsPathPresent(directory / "node")) {
    return MakeError(ErrorCode::kConflict, R"({:?} is not a complete cluster, but contains "node")",
                     directory.string());
  }
  // A second attempt with sudo could not use the credentials of an ordinary user.
  if (!std::ranges::all_of(configs, &host::Path::empty, &config::NodeConfig::mount_point)) {
    TRY(fuse::CheckHostRequirements());
  }
  std::vector<security::FoundingNode> founders;
  founders.reserve(configs.size());
  for (config::NodeConfig& config : configs) {
    config.initial_storage_node_count = storage_node_count;
    founders.push_back({config.name, config.address.ToString(), config.is_controller});
  }
  const security::ClusterKeys keys = security::GenerateClusterKeys(founders);
  // The configuration of node 0 is written last, so it shows that the files are complete.
  for (size_t index = configs.size(); index-- > 0;) {
    const host::Path path = GetConfigPath(directory, index);
    const config::NodeConfig resolved_config = config::ResolvePaths(configs[index], path);
    TRY(host::CreateDirectories(path.parent_path()));
    TRY(daemon::GetKeyFiles(resolved_config).WriteKeys(keys.credentials[index], keys.keyring));
    if (resolved_config.is_controller) TRY(daemon::PrepareNewCluster(resolved_config));
    TRY(config::WriteConfigFile(path, configs[index]));
  }
  return {};
}

}  // namespace

Result<std::vector<NodeProcess>> LoadLocalNodes(const host::Path& directory) {
  const size_t node_count = TRY(CountNodes(directory));
  std::vector<NodeProcess> nodes;
  nodes.reserve(node_count);
  for (size_t index = 0; index < node_count; ++index) {
    nodes.push_back(TRY(NodeProcess::Load(GetConfigPath(directory, index))));
  }
  return nodes;
}

Result<> ConfigureLocalCluster(const host::Path& directory, const LocalClusterOptions& options) {
  const Result<size_t> node_count = CountNodes(directory);
  if (!node_count) return CreateCluster(directory, options);
  if (options.node_count.value_or(*node_count) != *node_count) {
    return MakeError(ErrorCode::kInvalidArgument, "--nodes is {}, but the cluster in {:?} has {}",
                     *options.node_count, directory.string(), *node_count);
  }
  std::vector<config::NodeConfig> previous_configs;
  previous_configs.reserve(*node_count);
  for (size_t index = 0; index < *node_count; ++index) {
    previous_configs.push_back(TRY(config::ReadConfigFile(GetConfigPath(directory, index))));
  }
  std::vector<config::NodeConfig> configs = previous_configs;
  TRY(ApplySettings(configs, options.settings));
  for (size_t index = 0; index < configs.size(); ++index) {
    if (configs[index] == previous_configs[index]) continue;
    TRY(config::WriteConfigFile(GetConfigPath(directory, index), configs[index]));
  }
  return {};
}

}  // namespace wutong::cli
