#include "cluster/member/relay_selector.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>
#include <set>

#include "base/safety_rules.h"
#include "cluster/link_state.h"
#include "rpc/relay_directory.h"

namespace wutong::cluster {
namespace {

// From this many storage nodes on, a controller with a disk is only a fallback relay.
constexpr size_t kMinSpareControllerNodeCount = 8;

rpc::RelayDirectory MakeDirectory(const ClusterMap& map) {
  rpc::RelayDirectory directory;
  if (map.feature_level < kRelayFeatureLevel || !IsRuleEnabled("calls_are_relayed")) {
    return directory;
  }
  std::set<NodeId> storage_nodes;
  for (const DiskRecord& disk : map.disks | std::views::values) storage_nodes.insert(disk.node);
  for (const auto& [id, node] : map.nodes) {
    // A controller runs without an incarnation too.
    if (node.incarnation == 0 && !node.is_controller) continue;
    directory.members.insert(node.address);
    if (node.incarnation == 0) continue;
    // A thousand of these can lose their route at once, and would send all data through
    // controllers.
    if (node.is_ephemeral) directory.members_without_fallback.insert(node.address);
    // Storage nodes have connections to each other already, and every node reaches a controller.
    const bool is_spared =
        node.is_controller && storage_nodes.size() >= kMinSpareControllerNodeCount;
    if (storage_nodes.contains(id) && !is_spared && !node.slowness.IsSlow() &&
        node.stability.IsTrusted() && !node.IsTransient()) {
      directory.relays.push_back(node.address);
    } else if (node.is_controller) {
      directory.fallback_relays.push_back(node.address);
    }
  }
  return directory;
}

// Builds the directory only when a search needs it, because most epochs have none.
class RelaySelector final : public rpc::RelaySource {
 public:
  // `map` must stay valid until DetachMap.
  explicit RelaySelector(const ClusterMap& map) : map_(&map) {}

  const rpc::RelayDirectory& GetDirectory() override {
    if (map_ != nullptr && std::exchange(epoch_, map_->epoch) != map_->epoch) {
      directory_ = MakeDirectory(*map_);
    }
    return directory_;
  }
  void DetachMap() {
    GetDirectory();
    map_ = nullptr;
  }

 private:
  const ClusterMap* map_;
  Epoch epoch_ = 0;  // Of `directory_`.
  rpc::RelayDirectory directory_;
};

Task<> DetachMapOnCancellation(std::shared_ptr<RelaySelector> selector) {
  const absl::Cleanup detach_map = [&] { selector->DetachMap(); };
  co_await std::suspend_always();
}

}  // namespace

void ProvideRelays(rpc::RpcEndpoint& rpc, Membership& membership) {
  CHECK(!membership.GetScope().IsClosed());
  const auto selector = std::make_shared<RelaySelector>(membership.GetMap());
  membership.GetScope().Spawn(DetachMapOnCancellation(selector));
  rpc.SetRelaySource(selector);
}

void ProvideRelays(rpc::RpcEndpoint& rpc, const ClusterMap& map) {
  const auto selector = std::make_shared<RelaySelector>(map);
  selector->DetachMap();
  rpc.SetRelaySource(selector);
}

}  // namespace wutong::cluster
