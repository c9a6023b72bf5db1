#pragma once

#include <map>
#include <memory>
#include <vector>

#include "lock/lock_table.h"

namespace wutong::lock {

// Has the holders of kWrite stage their changes, without revoking their locks. A call is served by
// a round of messages that starts after it; the calls for one range that arrive during a round
// share the next. Must be owned by a shared_ptr.
class BlockCollector : public std::enable_shared_from_this<BlockCollector> {
 public:
  BlockCollector(std::shared_ptr<Mastership> mastership, std::shared_ptr<const LockTable> table)
      : mastership_(std::move(mastership)), table_(std::move(table)) {}

  // Returns when every change that a node other than `reader` made to `range` before the call is
  // staged or home, or when the mastership has ended.
  Task<> Collect(BlockRange range, Incarnation reader);

  void HandleAnswer(Incarnation client, uint64_t round_id);
  // Stops waiting for incarnations that are not live and hold no lock in the range.
  void RemoveDepartedClients();
  // Call when the mastership has ended.
  void AbandonRounds();

 private:
  struct Round {
    BlockRange range;
    Incarnation sole_reader = 0;
    std::vector<Incarnation> unanswered;
    Event answered;
  };

  Task<> RunRounds(std::shared_ptr<BlockCollector> self, BlockRange range);
  void RemoveUnanswered(Round& round, Incarnation client);

  std::shared_ptr<Mastership> mastership_;
  std::shared_ptr<const LockTable> table_;
  uint64_t last_round_id_ = 0;
  std::map<uint64_t, std::shared_ptr<Round>> running_rounds_;
  // Has an entry, possibly null, for each range with a running round.
  std::map<BlockRange, std::shared_ptr<Round>> next_rounds_;
};

}  // namespace wutong::lock
