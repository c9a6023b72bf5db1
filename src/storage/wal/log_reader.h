#pragma once

#include <optional>
#include <vector>

#include "block/block_client.h"
#include "wal/log_format.h"

namespace wutong::wal {

struct StoredLog {
  LogCheckpoint checkpoint;
  std::vector<LogRecord> records;  // The gap-free run after the checkpoint.
  // For each of the last records, which may be on one replica only: its blocks and attachments.
  std::vector<std::vector<Block>> unconfirmed_writes;

  Sequence GetLastSequence() const { return checkpoint.sequence + records.size(); }
};

// Reads a fenced incarnation's log from one replica, which has a record's attachments if it has the
// record. With `last_sequence`, the result ends there and has no `unconfirmed_writes`, or is empty
// if an earlier recoverer has already discarded the log.
Task<Result<StoredLog>> ReadLog(block::BlockClient& client, LogLocation location, NodeId replica,
                                std::optional<Sequence> last_sequence);

}  // namespace wutong::wal
