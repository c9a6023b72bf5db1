#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "wal/write_ahead_log.h"

namespace wutong::wal {

struct RecoveredLog {
  NodeId node = 0;
  Incarnation incarnation = 0;
  // Already durable in the recoverer's log. If a recoverer dies, two incarnations may each receive
  // the same orphan.
  std::vector<BlockNumber> orphans;
  std::vector<std::pair<BlockNumber, std::string>> open_files;
};

// Replays each fenced incarnation's log that the map assigns to this incarnation, in its scope.
// `on_replayed` runs before the log is marked recovered.
void StartRecoveryService(cluster::Membership& membership, block::BlockClient& blocks,
                          WriteAheadLog& log, std::function<Task<>(RecoveredLog)> on_replayed);

}  // namespace wutong::wal
