#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "block/block_client.h"
#include "wal/log_format.h"

namespace wutong::wal {

// What puts a record that may be on one replica only into the group of the checkpoint.
struct RecordRewrite {
  std::vector<Block> earlier_blocks;  // Its attachments, if it was found in another group.
  std::vector<Block> blocks;          // To be written atomically.
};

struct StoredLog {
  LogCheckpoint checkpoint;
  std::vector<LogRecord> records;  // The gap-free run after the checkpoint.
  std::vector<RecordRewrite> unconfirmed_writes;

  Sequence GetLastSequence() const { return checkpoint.sequence + records.size(); }
};

// Returns a node with a complete replica of the group.
using ReplicaSource = std::function<Task<Result<NodeId>>(GroupId)>;
// Like ScanRange. For an attachment, an empty result means that it has been discarded.
using RangeScanner = std::function<Task<Result<std::vector<Block>>>(BlockRange, NodeId)>;

// What ReadLog does if an attachment of a record that may be unacknowledged is corrupt.
enum class CorruptAttachmentPolicy : uint8_t { kFail, kEndBeforeRecord };

// Reads a fenced incarnation's log from one replica of each of its groups, which has a record's
// attachments if it has the record. With `last_sequence`, the result ends there at the latest and
// has no `unconfirmed_writes`.
Task<Result<StoredLog>> ReadLog(RangeScanner scan_range, LogLocation location,
                                ReplicaSource select_replica, std::optional<Sequence> last_sequence,
                                CorruptAttachmentPolicy policy);

}  // namespace wutong::wal
