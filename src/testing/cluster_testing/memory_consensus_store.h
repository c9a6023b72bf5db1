#pragma once

#include <functional>
#include <map>
#include <string>

#include "cluster/controller/consensus_store.h"
#include "runtime/event_loop.h"

namespace wutong::cluster {

// The replicated contents of a simulated consensus store. Copy and assign it to roll it back.
struct MemoryConsensusState {
  std::map<std::string, ConsensusEntry> entries;
  int64_t revision = 0;
};

// One machine's client of a MemoryConsensusState.
class MemoryConsensusStore final : public ConsensusStore {
 public:
  // `is_reachable` tells whether this machine reaches a quorum. It is checked before and after each
  // operation takes effect, so a failed Commit may have been applied. An operation takes a random
  // time of up to `max_latency`.
  MemoryConsensusStore(MemoryConsensusState& state, std::function<bool()> is_reachable,
                       Duration max_latency = 4ms)
      : state_(state), is_reachable_(std::move(is_reachable)), max_latency_(max_latency) {}

  Task<Result<std::vector<ConsensusEntry>>> ReadPrefix(std::string prefix) override;
  Task<Result<int64_t>> Commit(ConsensusTransaction transaction) override;
  // A simulation has one store, so this stands for a further takeover.
  void Abandon() override { state_.entries.clear(); }

 private:
  // Simulates a request or a response in transit.
  Task<Result<>> TransmitMessage();

  MemoryConsensusState& state_;
  std::function<bool()> is_reachable_;
  Duration max_latency_;
};

}  // namespace wutong::cluster
