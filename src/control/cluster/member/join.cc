#include "cluster/member/join.h"

#include <fmt/ranges.h>

#include "base/release.h"
#include "base/safety_rules.h"
#include "cluster/edits/map_edits.h"
#include "cluster/link_state.h"
#include "cluster/map/compression.h"
#include "cluster/map/feature_level.h"
#include "cluster/map/map_lineage.h"
#include "cluster/member/cluster_member.h"
#include "cluster/member/link_monitor.h"
#include "cluster/member/local_disks.h"
#include "cluster/member/relay_selector.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

constexpr size_t kMaxNameLength = 255;
constexpr Duration kProbeRoundTime = 5s;
constexpr Duration kSavedRelayDelay = 500ms;
constexpr Duration kOldControllerRetryInterval = 3s;

Result<> CheckOptions(const JoinOptions& options) {
  if (options.name.empty() || options.name.size() > kMaxNameLength) {
    return MakeError(ErrorCode::kInvalidArgument, "a node name has 1 to {} bytes, not {}",
                     kMaxNameLength, options.name.size());
  }
  if (options.failure_domain.size() > kMaxNameLength) {
    return MakeError(ErrorCode::kInvalidArgument, "a failure domain has at most {} bytes, not {}",
                     kMaxNameLength, options.failure_domain.size());
  }
  if (options.controllers.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "no controller address");
  }

  return {};
}

Task<> ProbeUntilAnswered(rpc::RpcEndpoint& rpc, std::optional<NodeId> own_node, Address peer) {
  while (!co_await (own_node ? ProbeBothDirections(rpc, *own_node, peer) : ProbePath(rpc, peer))) {
    co_await Sleep(kHeartbeatInterval);
  }
}

// Returns whether all `peers` answer within a few seconds, and can call this node back.
Task<bool> ProbePeers(rpc::RpcEndpoint& rpc, const ClusterMap& map, const std::string& name,
                      const std::vector<Address>& peers) {
  // Peers call only the address that the map has.
  std::optional<NodeId> own_node = FindNodeByName(map, name);
  if (map.feature_level < kRelayFeatureLevel || !IsRuleEnabled("rejoin_probes_both_directions") ||
      (own_node && map.nodes.at(*own_node).address != rpc.GetAddress())) {
    own_node.reset();
  }
  std::vector<Task<>> probes;
  probes.reserve(peers.size());
  for (const Address& peer : peers) probes.push_back(ProbeUntilAnswered(rpc, own_node, peer));
  if (co_await RunWithTimeout(WhenAll(std::move(probes)), kProbeRoundTime)) co_return true;
  Log(LogLevel::kWarning, "cannot rejoin: one of the nodes at {} is still unreachable",
      fmt::join(peers, ", "));
  co_return false;
}

// A cluster that was restored from a copy issues inode numbers again, so the open files and kernel
// inodes of this process could refer to other files.
Result<> CheckHistoryContinues(const JoinOptions& options, const Membership& membership) {
  const ClusterMap* previous = options.previous_map.get();
  if (previous == nullptr || previous->groups.empty()) return {};
  const Epoch shared_epoch = FindLastSharedEpoch(*previous, membership.GetMap());
  // The present tick may have caught up since the fence. A node that was removed has no fence tick,
  // and one of an abandoned history has that of an earlier incarnation.
  const uint64_t fence_tick = membership.GetMap().nodes.at(membership.GetNodeId()).fence_tick;
  const uint64_t last_tick =
      fence_tick != 0 && shared_epoch == previous->epoch ? fence_tick : membership.GetTick();
  if (!MayHaveWrittenAfter(*previous, shared_epoch) && options.known_tick <= last_tick) return {};
  return MakeError(
      ErrorCode::kConflict,
      "the cluster was restored to a state before epoch {} or tick {}, which this node "
      "has used, so its open files are invalid; start the node again",
      previous->epoch, options.known_tick);
}

Task<> ProvideSavedRelaysAfterDelay(rpc::RpcEndpoint& rpc, MapStorage& storage) {
  co_await Sleep(kSavedRelayDelay);
  if (const auto map = co_await LoadPersistedMap(storage)) ProvideRelays(rpc, *map);
}

Task<Result<WatchMapResponse>> FetchMap(rpc::RpcEndpoint& rpc, ControllerLink& link,
                                        const JoinOptions& options, uint64_t join_id) {
  TaskScope scope(co_await GetCurrentLoop());
  // The link to the active controller may be broken. A rejoining process has its relays already.
  if (!options.previous_map && options.map_storage != nullptr) {
    scope.Spawn(ProvideSavedRelaysAfterDelay(rpc, *options.map_storage));
  }
  co_return co_await link.Call({}, WatchMapRequest{.join_id = join_id});
}

// Returns nullptr if the node must try again.
Task<Result<std::unique_ptr<Membership>>> TryJoin(rpc::RpcEndpoint& rpc, const JoinOptions& options,
                                                  uint64_t join_id, TimePoint start_time,
                                                  bool& has_reached_peers) {
  auto link = std::make_unique<ControllerLink>(rpc, options.controllers, options.keyring);
  const WatchMapResponse fetched = CO_TRY(co_await FetchMap(rpc, *link, options, join_id));
  ClusterMap map = CO_TRY(DecodeSnapshot(CO_TRY(DecompressBuffer(fetched.snapshot))));
  CO_TRY(CheckFeatureLevel(map, rpc::SupportedVersions::feature_levels));
  // A controller that reports its level raises the map to the minimum before it admits a node.
  if (fetched.max_feature_level == 0 && !map.nodes.empty()) {
    CO_TRY(CheckMinFeatureLevel(map.feature_level));
  }
  JoinRequest request{
      .identity = {.name = options.name,
                   .address = rpc.GetAddress(),
                   .failure_domain =
                       options.failure_domain.empty() ? options.name : options.failure_domain,
                   .is_controller = options.is_controller,
                   .is_ephemeral = options.is_ephemeral,
                   .release = GetRelease()},
      .join_id = join_id,
      .fetched_epoch = map.epoch,
      .oldest_awaited_incarnation = options.oldest_awaited_incarnation,
      .has_reached_peers = std::exchange(has_reached_peers, false),
      .known_tick = options.known_tick,
      .fetched_term_id = FindTermId(map, map.epoch)};
  uint64_t keyring_version = 0;
  if (options.keyring != nullptr) {
    options.keyring->RecordCommittedKeyring(map.keyring);
    keyring_version = options.keyring->GetKeyring().version;
    request.identity.link_key = options.keyring->GetOwnLinkKey();
  }
  std::optional<ClusterMap>& persisted = request.persisted_map;
  if (options.map_storage != nullptr) persisted = co_await LoadPersistedMap(*options.map_storage);
  if (const auto& previous = options.previous_map;
      previous && !previous->groups.empty() && (!persisted || persisted->epoch < previous->epoch)) {
    persisted = *previous;
  }
  if (persisted && IsAncestor(*persisted, map)) persisted.reset();
  co_await options.disks->CheckSavedMaps(map, &persisted);
  // A program drops the fields of a map that it does not know, and a restore would commit the rest.
  if (persisted) {
    CO_TRY(CheckFeatureLevel(*persisted, rpc::SupportedVersions::feature_levels));
    if (persisted->feature_level > std::max(map.feature_level, fetched.max_feature_level)) {
      Log(LogLevel::kWarning,
          "cannot join: the controller at {} runs an earlier release, and has lost the cluster map "
          "of feature level {}; upgrade the controllers",
          link->GetAddress(link->GetActiveIndex()), persisted->feature_level);
      co_await Sleep(kOldControllerRetryInterval);
      co_return nullptr;
    }
  }
  request.witnessed_counters =
      co_await LoadWitnessedCounters(options, persisted ? *persisted : map);
  request.disks = options.disks->DeclareForJoin();
  if (options.unverified_nodes != nullptr) request.unverified_nodes = *options.unverified_nodes;

  request.process = options.process;
  JoinResponse admission;
  do {
    request.wait_time = (co_await GetCurrentLoop()).GetTime() - start_time;
    admission = CO_TRY(co_await link->Call({}, request));
  } while (admission.needs_repetition);
  if (!admission.peers_to_probe.empty()) {
    has_reached_peers = co_await ProbePeers(rpc, map, options.name, admission.peers_to_probe);
  }
  if (admission.incarnation == 0) co_return nullptr;
  // The controller has rejected that history, which would outrank the maps that are saved next.
  if (options.map_storage != nullptr && persisted && persisted->epoch >= admission.epoch) {
    co_await ReplacePersistedMap(*options.map_storage, map);
  }
  // The controller stores these counters before it grants a lease.
  co_await options.disks->RaiseWriteCounters(admission.tick);
  auto member = std::make_unique<ClusterMember>(co_await GetCurrentLoop(), rpc, std::move(link),
                                                options, std::move(map), admission, join_id);
  ProvideRelays(rpc, *member);
  while (!member->HasLease()) {
    if (member->GetFencedEvent().IsSet()) co_return nullptr;
    co_await member->GetChangeCondition().Wait();
  }
  // A controller of release 0.2.1 admits the first node of a cluster at its own level.
  CO_TRY(CheckMinFeatureLevel(member->GetMap().feature_level));
  CO_TRY(CheckHistoryContinues(options, *member));
  // The map is later than every keyring that its history had committed before the request.
  if (keyring_version > member->GetMap().keyring.version) {
    options.keyring->ReplaceKeyring(member->GetMap().keyring);
  }
  member->ServeDisks();
  co_return member;
}

}  // namespace

Task<Result<std::unique_ptr<Membership>>> JoinCluster(rpc::RpcEndpoint& rpc, JoinOptions options) {
  CO_TRY(CheckOptions(options));
  co_await options.disks->LoadSeals(options.map_storage);
  const uint64_t join_id = (co_await GetCurrentLoop()).GenerateRandom() | 1;
  const TimePoint start_time = (co_await GetCurrentLoop()).GetTime();
  for (bool has_reached_peers = false;;) {
    std::unique_ptr<Membership> membership =
        CO_TRY(co_await TryJoin(rpc, options, join_id, start_time, has_reached_peers));
    if (membership) co_return membership;
  }
}

}  // namespace wutong::cluster
