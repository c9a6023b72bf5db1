#include "cluster/member/footprint_replicator.h"

#include <ranges>

#include "base/safety_rules.h"
#include "cluster/member/footprint_witness.h"
#include "cluster/retry_backoff.h"

namespace wutong::cluster {
namespace {

// The loss of a random tenth of the nodes takes all witnesses of one footprint in 1,000.
constexpr size_t kWitnessCount = 3;
// A change waits this long for a witness, in addition to two of its round trips.
constexpr Duration kDismissalTimeout = 250ms;
constexpr rpc::CallOptions kCallOptions{rpc::Channel::kForeground, 2s};
constexpr Duration kRetryDelay = 200ms;

}  // namespace

FootprintReplicator::FootprintReplicator(Membership& membership, Owner owner,
                                         EarlierDeclarations earlier)
    : membership_(membership),
      owner_(std::move(owner)),
      term_id_(earlier.term_id),
      sequence_(earlier.sequence),
      revision_(earlier.revision),
      stored_revision_(earlier.revision),
      is_controller_outdated_(earlier.term_id != 0) {
  if (earlier.term_id != 0 && IsRuleEnabled("controller_drops_footprint_first")) {
    controller_revision_ = earlier.revision;
  }
  membership.GetScope().Spawn(SendWitnesses());
  membership.AddMapObserver([this](const std::vector<GroupId>&) { ReplaceWitnesses(); });
}

void FootprintReplicator::BeginRevision(uint64_t revision) {
  revision_ = revision;
  image_changed_.NotifyAll();
  UpdateStoredRevision();
}

void FootprintReplicator::RefreshWitnesses() {
  for (const auto& witness : witnesses_ | std::views::values) witness->needs_refresh = true;
  image_changed_.NotifyAll();
}

void FootprintReplicator::RefreshController() {
  if (term_id_ == 0 && ListWitnesses().empty()) return;
  is_controller_outdated_ = true;
  controller_outdated_.NotifyAll();
}

// A master asks no witness whose fence it knows. If it does not know it, this node has a later map.
void FootprintReplicator::ReplaceWitnesses() {
  const ClusterMap& map = membership_.GetMap();
  if (!map.IsLive(membership_.GetIncarnation())) return;
  std::vector<Incarnation> incarnations;
  for (const auto& [incarnation, witness] : auto(witnesses_)) {
    if (map.IsLive(incarnation)) {
      incarnations.push_back(incarnation);
    } else {
      Remove(*witness);
    }
  }
  while (incarnations.size() < kWitnessCount) {
    const Incarnation incarnation = SelectWitness(membership_, incarnations);
    if (incarnation == 0) break;
    incarnations.push_back(incarnation);
    const auto witness =
        std::make_shared<Witness>(incarnation, map.incarnations.at(incarnation).node);
    witnesses_[incarnation] = witness;
    membership_.GetScope().Spawn(SendImages(witness));
  }
}

std::vector<Incarnation> FootprintReplicator::ListWitnesses() const {
  std::vector<Incarnation> incarnations;
  for (const auto& [incarnation, witness] : witnesses_) {
    if (witness->state == State::kNamed) incarnations.push_back(incarnation);
  }
  return incarnations;
}

Task<> FootprintReplicator::SendImages(std::shared_ptr<Witness> witness) {
  EventLoop& loop = membership_.GetLoop();
  co_await Sleep(0ns);  // A map observer may have started this task.
  while (witness->state != State::kRemoved) {
    if (!std::exchange(witness->needs_refresh, false) && witness->stored_revision == revision_) {
      co_await image_changed_.Wait();
      continue;
    }
    const uint64_t revision = revision_;
    const TimePoint start_time = loop.GetTime();
    TaskScope timer(loop);
    if (witness->state == State::kNamed) timer.Spawn(DismissWhenSlow(*witness));
    const Result<Epoch> read_epoch = co_await membership_.Call(
        witness->node, StoreFootprintRequest{witness->incarnation, ++sequence_, owner_.get_image()},
        kCallOptions);
    if (!read_epoch) {
      Dismiss(*witness);
      co_await Sleep(kRetryDelay);
      continue;
    }
    if (IsRuleEnabled("first_use_follows_new_master")) {
      co_await membership_.WaitForEpoch(*read_epoch);
    }
    witness->stored_revision = revision;
    if (witness->state == State::kJoining && revision >= stored_revision_) {
      witness->state = State::kNamed;
      witness->round_trip = loop.GetTime() - start_time;
      RefreshController();
    }
    UpdateStoredRevision();
  }
}

Task<> FootprintReplicator::DismissWhenSlow(Witness& witness) {
  do {
    co_await Sleep(kDismissalTimeout + (2 * witness.round_trip));
  } while (witness.stored_revision == revision_);
  Dismiss(witness);
}

void FootprintReplicator::Dismiss(Witness& witness) {
  if (witness.state == State::kJoining) return Remove(witness);
  if (witness.state != State::kNamed) return;
  ++membership_.GetLoop().GetMetrics().GetValue("footprint_dismissed_witnesses_total");
  RefreshController();
  witness.state = State::kLeaving;
  if (!IsRuleEnabled("witness_leaves_through_controller")) Remove(witness);
}

void FootprintReplicator::Remove(Witness& witness) {
  if (std::exchange(witness.state, State::kRemoved) == State::kRemoved) return;
  witnesses_.erase(Incarnation{witness.incarnation});
  image_changed_.NotifyAll();
  UpdateStoredRevision();
}

// One request is in flight, so `term_id_` never returns to an earlier term. A term that this node
// has left commits no later epoch than the answer's.
Task<> FootprintReplicator::SendWitnesses() {
  for (std::optional<RetryBackoff> backoff;;) {
    while (!std::exchange(is_controller_outdated_, false)) co_await controller_outdated_.Wait();
    std::vector<std::shared_ptr<Witness>> omitted;
    for (const auto& witness : witnesses_ | std::views::values) {
      if (witness->state == State::kLeaving) omitted.push_back(witness);
    }
    const Result<SetWitnessesRequest::Response> response = co_await owner_.set_witnesses(
        {.term_id = term_id_, .sequence = ++sequence_, .witnesses = ListWitnesses()});
    if (!response) {
      is_controller_outdated_ = true;
      if (!backoff) backoff.emplace(membership_, kRetryDelay);
      co_await backoff->WaitForRetry();
      continue;
    }
    backoff.reset();
    if (std::exchange(term_id_, response->term_id) != response->term_id) {
      is_controller_outdated_ = true;
      continue;
    }
    if (!omitted.empty() && IsRuleEnabled("first_use_follows_new_master")) {
      co_await membership_.WaitForEpoch(response->epoch);
    }
    for (const std::shared_ptr<Witness>& witness : omitted) Remove(*witness);
    controller_revision_.reset();
    UpdateStoredRevision();
  }
}

void FootprintReplicator::UpdateStoredRevision() {
  uint64_t revision = controller_revision_.value_or(revision_);
  for (const auto& witness : witnesses_ | std::views::values) {
    if (witness->state != State::kJoining) revision = std::min(revision, witness->stored_revision);
  }
  if (revision <= stored_revision_) return;
  stored_revision_ = revision;
  owner_.on_revision_stored(revision);
}

}  // namespace wutong::cluster
