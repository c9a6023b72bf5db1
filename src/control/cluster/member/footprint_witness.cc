#include "cluster/member/footprint_witness.h"

#include <map>
#include <ranges>

#include "base/safety_rules.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

// The loss of a random tenth of the nodes takes all witnesses of one footprint in 1,000.
constexpr size_t kWitnessCount = 3;
constexpr rpc::CallOptions kCallOptions{rpc::Channel::kForeground, 1s};

using SequenceTable = std::map<Incarnation, uint64_t>;

Result<> CheckIncarnation(const Membership& membership, Incarnation witness) {
  if (witness == membership.GetIncarnation()) return {};
  return MakeError(ErrorCode::kUnavailable, "the witness is incarnation {}, but this node runs {}",
                   witness, membership.GetIncarnation());
}

rpc::ResponseTask<InvalidateFootprintRequest> HandleInvalidation(
    Membership& membership, std::shared_ptr<SequenceTable> sequences, rpc::CallHeader header,
    InvalidateFootprintRequest request) {
  CO_TRY(CheckIncarnation(membership, request.witness));
  std::erase_if(*sequences,
                [&](const auto& entry) { return !membership.GetMap().MayHoldLocks(entry.first); });
  uint64_t& sequence = (*sequences)[header.sender];
  sequence = std::max(sequence, request.min_valid_sequence);
  co_return rpc::EmptyResponse{};
}

// The answer is final, because this node refuses the requests of a fenced owner.
rpc::ResponseTask<CheckFootprintRequest> HandleCheck(Membership& membership,
                                                     std::shared_ptr<SequenceTable> sequences,
                                                     rpc::CallHeader /*header*/,
                                                     CheckFootprintRequest request) {
  CO_TRY(CheckIncarnation(membership, request.witness));
  const ClusterMap& map = membership.GetMap();
  if (map.IsLive(request.owner) || !map.MayHoldLocks(request.owner)) {
    co_return MakeError(ErrorCode::kConflict, "incarnation {} awaits no replay in epoch {}",
                        request.owner, map.epoch);
  }
  const auto entry = sequences->find(request.owner);
  co_return entry == sequences->end() ? 0 : entry->second;
}

// Returns 0 if no other node is live. A witness should fail neither with the controller, nor with
// this node or its other witnesses.
Incarnation SelectWitness(Membership& membership, const std::vector<Incarnation>& witnesses) {
  const ClusterMap& map = membership.GetMap();
  std::vector<std::string_view> used_domains{map.nodes.at(membership.GetNodeId()).failure_domain};
  for (const Incarnation witness : witnesses) {
    used_domains.push_back(map.nodes.at(map.incarnations.at(witness).node).failure_domain);
  }
  Incarnation best = 0;
  std::tuple<bool, bool, bool, uint64_t> best_rank;
  for (const NodeRecord& node : map.nodes | std::views::values) {
    if (node.incarnation == 0 || node.incarnation == membership.GetIncarnation() ||
        std::ranges::count(witnesses, node.incarnation) > 0) {
      continue;
    }
    const std::tuple rank(node.is_controller, node.IsTransient(),
                          std::ranges::count(used_domains, node.failure_domain) > 0,
                          membership.GetLoop().GenerateRandom());
    if (best == 0 || rank < best_rank)
      std::tie(best, best_rank) = std::pair(node.incarnation, rank);
  }
  return best;
}

}  // namespace

void ServeFootprintWitness(Membership& membership) {
  const auto sequences = std::make_shared<SequenceTable>();
  membership.Serve<InvalidateFootprintRequest>(
      std::bind_front(HandleInvalidation, std::ref(membership), sequences));
  membership.Serve<CheckFootprintRequest>(
      std::bind_front(HandleCheck, std::ref(membership), sequences));
}

std::vector<Incarnation> ReplaceFencedWitnesses(Membership& membership,
                                                std::vector<Incarnation> witnesses) {
  const ClusterMap& map = membership.GetMap();
  if (map.feature_level < kFootprintWitnessFeatureLevel) return witnesses;
  std::vector<Incarnation> live_witnesses = witnesses;
  std::erase_if(live_witnesses, [&map](Incarnation witness) { return !map.IsLive(witness); });
  while (live_witnesses.size() < kWitnessCount) {
    const Incarnation witness = SelectWitness(membership, live_witnesses);
    if (witness == 0) break;
    live_witnesses.push_back(witness);
  }
  return live_witnesses.empty() ? witnesses : live_witnesses;
}

// A master learns of this node's fence only after the fences that this node has seen.
Task<Result<>> InvalidateFootprint(Membership& membership, std::vector<Incarnation> witnesses,
                                   uint64_t min_valid_sequence) {
  const ClusterMap& map = membership.GetMap();
  std::vector<rpc::ResponseTask<InvalidateFootprintRequest>> calls;
  for (const Incarnation witness : witnesses) {
    if (!map.IsLive(witness)) continue;
    calls.push_back(membership.Call(map.incarnations.at(witness).node,
                                    InvalidateFootprintRequest{witness, min_valid_sequence},
                                    kCallOptions));
  }
  CO_TRY(co_await WhenAllSucceed(std::move(calls)));
  co_return {};
}

Task<bool> ConfirmFootprint(Membership& membership, const FencedFootprint& fenced) {
  if (fenced.witnesses.empty() || !IsRuleEnabled("footprint_needs_witness")) co_return true;
  const ClusterMap& map = membership.GetMap();
  for (const Incarnation witness : fenced.witnesses) {
    if (map.IsLive(fenced.incarnation) || !map.IsLive(witness)) continue;
    const Result<uint64_t> min_valid_sequence =
        co_await membership.Call(map.incarnations.at(witness).node,
                                 CheckFootprintRequest{witness, fenced.incarnation}, kCallOptions);
    if (min_valid_sequence) co_return fenced.sequence >= *min_valid_sequence;
  }
  co_return false;
}

}  // namespace wutong::cluster
