#include "cluster/barrier.h"

#include <fmt/format.h>

#include "cluster/retry_backoff.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

constexpr Duration kRetryInterval = 100ms;
// These bound the rate of new connections. A silent node delays the other calls only that long.
constexpr int64_t kMaxRecentCallCount = 256;
constexpr Duration kRecentCallAge = 100ms;

Task<> HoldPermit(Semaphore::Permit permit) {
  co_await Sleep(kRecentCallAge);
  permit.reset();
}

class BarrierRun {
 public:
  BarrierRun(Membership& membership, BarrierState& state,
             std::function<Task<>(NodeId, Incarnation)> call)
      : membership_(membership), state_(state), call_(std::move(call)) {}

  Task<> WaitForParticipants() {
    tasks_.Spawn(FollowMap());
    for (const Incarnation incarnation : auto(state_.GetPending())) {
      tasks_.Spawn(CallUntilAnswered(incarnation));
    }
    while (!state_.GetPending().empty()) co_await ended_.Wait();
  }

 private:
  Task<> FollowMap() {
    for (;; co_await membership_.GetChangeCondition().Wait()) {
      state_.ApplyMap(membership_.GetMap());
      if (state_.GetPending().empty()) ended_.NotifyAll();
    }
  }

  // The fence of the receiver fails a call that is in progress.
  Task<> CallUntilAnswered(Incarnation incarnation) {
    const ClusterMap& map = membership_.GetMap();
    for (RetryBackoff backoff(membership_, kRetryInterval);; co_await backoff.WaitForRetry()) {
      TaskScope timer(membership_.GetLoop());
      timer.Spawn(HoldPermit(co_await recent_calls_.Acquire()));
      if (!map.IsLive(incarnation)) co_return;
      co_await call_(map.incarnations.at(incarnation).node, incarnation);
      if (!state_.GetPending().contains(incarnation)) break;
    }
    if (state_.GetPending().empty()) ended_.NotifyAll();
  }

  Membership& membership_;
  BarrierState& state_;
  std::function<Task<>(NodeId, Incarnation)> call_;
  Semaphore recent_calls_{kMaxRecentCallCount};
  Condition ended_;
  TaskScope tasks_{membership_.GetLoop()};
};

}  // namespace

BarrierState::BarrierState(const ClusterMap& map, EndState end_state,
                           const std::function<bool(const NodeRecord&)>& is_participant)
    : end_state_(end_state) {
  for (const auto& [incarnation, record] : map.incarnations) {
    if (!HasEnded(map, incarnation) &&
        (!is_participant || is_participant(map.nodes.at(record.node)))) {
      pending_.insert(incarnation);
    }
  }
}

BarrierState BarrierState::SelectIncarnations(
    const ClusterMap& map, EndState end_state,
    const std::function<bool(const IncarnationRecord&)>& is_participant) {
  BarrierState state(map, end_state);
  std::erase_if(state.pending_, [&](Incarnation incarnation) {
    return !is_participant(map.incarnations.at(incarnation));
  });
  return state;
}

void BarrierState::ApplyMap(const ClusterMap& map) {
  has_missing_answer_ |= std::erase_if(pending_, [&](Incarnation incarnation) {
                           return HasEnded(map, incarnation);
                         }) > 0;
}

std::string BarrierState::DescribePending(const ClusterMap& map) const {
  constexpr size_t kMaxNamedCount = 8;
  std::vector<std::string> descriptions;
  for (const Incarnation incarnation : pending_) {
    if (HasEnded(map, incarnation)) continue;
    const std::string& name = map.nodes.at(map.incarnations.at(incarnation).node).name;
    descriptions.push_back(map.IsLive(incarnation)
                               ? fmt::format("node {:?} has not answered", name)
                               : fmt::format("the log of node {:?} is not recovered yet", name));
  }
  if (const size_t count = descriptions.size(); count > kMaxNamedCount) {
    descriptions.resize(kMaxNamedCount);
    descriptions.push_back(fmt::format("{} more nodes are awaited", count - kMaxNamedCount));
  }
  return fmt::format("{}", fmt::join(descriptions, "; "));
}

bool BarrierState::HasEnded(const ClusterMap& map, Incarnation incarnation) const {
  if (end_state_ == EndState::kFenced) return !map.IsLive(incarnation);
  if (end_state_ == EndState::kReplayed) return !map.MayHoldLocks(incarnation);
  return !map.incarnations.contains(incarnation);
}

Task<> barrier_internal::CallParticipants(Membership& membership, BarrierState& state,
                                          std::function<Task<>(NodeId, Incarnation)> call) {
  BarrierRun run(membership, state, std::move(call));
  co_await run.WaitForParticipants();
}

}  // namespace wutong::cluster
