#include "cluster/map_verifier.h"

#include "base/safety_rules.h"
#include "cluster/generation.h"

namespace wutong::cluster {
namespace {

// How long the controller waits for nodes, which may be gone permanently.
constexpr Duration kNodeTimeout = 30s;
// Nodes persist each epoch within seconds and the tick within an hour; this many ticks are 12 days.
constexpr uint64_t kCounterJump = uint64_t{1} << 20;

}  // namespace

Result<> MapVerifier::RecordJoin(const JoinRequest& request, TimePoint now) {
  const ClusterMap& newest = newer_map_ ? *newer_map_ : stored_;
  if (const auto& map = request.persisted_map; map && IsRuleEnabled("nodes_persist_map")) {
    if (map->cluster_id != newest.cluster_id && !newest.groups.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the disk of node {:?} belongs to cluster {:016x}, not to {:016x}",
                       request.identity.name, map->cluster_id, newest.cluster_id);
    }
    if (map->epoch > newest.epoch || newest.groups.empty()) {
      if (!newer_map_) {
        lease_expiry_time_ = now + AddDriftMargin(kLeaseDuration);
        first_request_time_ = now;
      }
      newer_map_ = map;
      is_verified_ = false;
    }
  }
  // An empty store admits a node that has no map, before a node that has one asks to join.
  if (!is_verified_ || stored_.groups.empty()) requesting_names_.insert(request.identity.name);
  if (!is_verified_) first_request_time_ = first_request_time_.value_or(now);
  return {};
}

bool MapVerifier::HasEnoughJoinRequests() const {
  // Once epochs are known to be lost, any node that was running may be the only one with the last.
  if (newer_map_ && IsRuleEnabled("restore_waits_for_all_nodes") &&
      std::ranges::any_of(newer_map_->nodes, [this](const auto& entry) {
        return entry.second.incarnation != 0 && !requesting_names_.contains(entry.second.name);
      })) {
    return false;
  }
  int margin = 0;
  const ClusterMap& map = newer_map_ ? *newer_map_ : stored_;
  for (const auto& [id, node] : map.nodes) {
    if (map.HasDisk(id)) margin += requesting_names_.contains(node.name) ? 1 : -1;
  }
  return margin > 0;
}

std::optional<ClusterMap> MapVerifier::Update(TimePoint now) {
  if (is_verified_ || !first_request_time_) return std::nullopt;
  if (now < *first_request_time_ + kNodeTimeout && !HasEnoughJoinRequests()) return std::nullopt;
  if (newer_map_ && now < lease_expiry_time_) return std::nullopt;
  is_verified_ = true;
  requesting_names_.clear();
  std::optional<ClusterMap> map = std::exchange(newer_map_, std::nullopt);
  if (map) {
    map->epoch = std::max(map->epoch, stored_.epoch) + kCounterJump;
    if (stored_.groups.empty()) map->epoch = GetNextGenerationEpoch(map->epoch);
    map->tick = std::max(map->tick, stored_.tick) + kCounterJump;
    map->last_incarnation =
        std::max(map->last_incarnation, stored_.last_incarnation) + kCounterJump;
  }
  return map;
}

}  // namespace wutong::cluster
