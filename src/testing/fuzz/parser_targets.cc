#include "cluster/controller/node_reports.h"
#include "cluster/map/map_delta.h"
#include "config/node_config.h"
#include "fuzz/fuzz_targets.h"
#include "security/join_token.h"

namespace wutong::fuzz {
namespace {

constexpr std::string_view kValidConfig = R"(name = "render01"
address = "127.0.0.1:7400"
controllers = ["127.0.0.1:7400", "127.0.0.2:7400"]
is_controller = true
disk_size = "2G"
mount_point = "/farm"
stripe_count = 16
)";

// Replaces a few short spans of `text`.
std::string MutateText(std::string text, FuzzInput& input) {
  for (size_t count = input.ReadIndex(4); count > 0; --count) {
    const size_t position = input.ReadIndex(text.size() + 1);
    const size_t size = input.ReadIndex(8);
    text.replace(position, size, input.ReadString());
  }
  return text;
}

}  // namespace

bool FuzzClusterMap(FuzzInput& input) {
  cluster::ClusterMap map{.epoch = 1};
  for (const NodeId node : {0, 1}) {
    map.nodes[node] = {.name = fmt::format("node{}", node), .incarnation = node + 1};
    map.incarnations[node + 1] = {.node = node, .log_group = 0};
    map.disks[static_cast<cluster::DiskId>(node)] = {
        .node = node, .uuid = node + 1, .state = cluster::DiskState::kOnline};
    map.groups.push_back(
        {node, {{0, cluster::DiskId{0}, 1, true}, {1, cluster::DiskId{1}, 1, true}}});
  }
  cluster::MapDelta delta = cluster::ComputeDelta({}, map);
  const bool is_raw = input.ReadIndex(2) == 1;
  if (!is_raw) input.MutateValue(delta);
  const std::string encoded(EncodeTagged(delta).GetView());
  const Result<cluster::ClusterMap> decoded =
      cluster::DecodeSnapshot(Buffer::CopyFrom(is_raw ? MutateText(encoded, input) : encoded));
  if (!decoded) return false;
  CHECK(cluster::DecodeSnapshot(cluster::EncodeSnapshot(*decoded)) == *decoded);
  cluster::NodeReports().MakeStatus(*decoded, {cluster::DiskReports()});
  return true;
}

bool FuzzConfig(FuzzInput& input) {
  Result<config::NodeConfig> config =
      config::ParseConfig(MutateText(std::string(kValidConfig), input));
  std::ignore = security::ParseJoinToken(
      MutateText(security::FormatJoinToken({.secrets = {{"a:1", "secret"}}}), input));
  if (!config) return false;
  std::ignore = config::ApplySetting(*config, MutateText("memory_budget=64M", input));
  if (!config::ValidateConfig(*config)) return false;
  CHECK(config::ParseConfig(config::FormatConfig(*config)) == *config);
  return true;
}

}  // namespace wutong::fuzz
