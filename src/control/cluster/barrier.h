// Asks many nodes one question, while any of them can fail. See docs/membership.md#barriers.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "cluster/membership.h"

namespace wutong::cluster {

// What replaces the answer of a participant that has failed.
enum class EndState : uint8_t {
  kFenced,     // It has no lease.
  kReplayed,   // All that it has logged is home too.
  kRecovered,  // Its recoverer also has its orphans.
};

// The participants that have neither answered nor reached the end state. An incarnation that joins
// later is none: it starts with a map that is at least as late as the barrier's.
class BarrierState {
 public:
  // The participants are the incarnations of `map` whose nodes `is_participant` accepts, by default
  // all.
  BarrierState(const ClusterMap& map, EndState end_state,
               const std::function<bool(const NodeRecord&)>& is_participant = {});

  // The participants are those that `is_participant` accepts by their records.
  static BarrierState SelectIncarnations(
      const ClusterMap& map, EndState end_state,
      const std::function<bool(const IncarnationRecord&)>& is_participant);

  // Returns false unless `incarnation` was pending.
  bool RecordAnswer(Incarnation incarnation) { return pending_.erase(incarnation) > 0; }
  void ApplyMap(const ClusterMap& map);

  // Whether the end state replaces the answer of `incarnation`.
  bool HasEnded(const ClusterMap& map, Incarnation incarnation) const;
  const std::set<Incarnation>& GetPending() const { return pending_; }
  // Whether the end state has replaced the answer of a participant.
  bool HasMissingAnswer() const { return has_missing_answer_; }
  // For the error of a caller that gives up.
  std::string DescribePending(const ClusterMap& map) const;

 private:
  EndState end_state_;
  std::set<Incarnation> pending_;
  bool has_missing_answer_ = false;
};

namespace barrier_internal {

// `call` makes one attempt, and records the answer in `state`.
Task<> CallParticipants(Membership& membership, BarrierState& state,
                        std::function<Task<>(NodeId, Incarnation)> call);

}  // namespace barrier_internal

// Sends `request` to each pending, live participant until it answers, and returns when none is
// pending. Its handler may therefore run twice, but `on_answer` runs at most once for each. It has
// no timeout, and may be cancelled.
template <typename Request>
Task<> RunBarrier(Membership& membership, BarrierState& state, Request request,
                  rpc::Channel channel = rpc::Channel::kForeground,
                  std::function<void(Incarnation, typename Request::Response)> on_answer = {}) {
  const auto call = [&](NodeId node, Incarnation incarnation) -> Task<> {
    auto response = co_await membership.Call(node, request, {channel});
    if (response && state.RecordAnswer(incarnation) && on_answer) {
      on_answer(incarnation, *std::move(response));
    }
  };
  co_await barrier_internal::CallParticipants(membership, state, call);
}

}  // namespace wutong::cluster
