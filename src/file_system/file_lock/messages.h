// The file lock protocol. A node decides conflicts among its own processes. The master of an inode,
// which is the primary of its group, decides conflicts between nodes, and always knows a superset
// of what each node holds. A request whose `primary_epoch` is not the master's fails with
// kStaleEpoch.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "file_lock/file_lock.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::file_lock {

struct HeldRange {
  Incarnation holder = 0;
  LockedRange range;
};

struct ConflictResponse {
  std::optional<HeldRange> conflict;
};

// Replaces the sender's locks on `inode` with `held`, and adds `requested` unless it conflicts.
struct UpdateRequest {
  static constexpr rpc::MethodId kMethod = 80;
  using Response = ConflictResponse;
  BlockNumber inode = 0;
  Epoch primary_epoch = 0;
  // Counts the sender's calls with an unknown outcome. The master refuses a count below the highest
  // that it has seen, with kConflict, so a delayed request cannot undo its own retry's successor.
  uint64_t failed_call_count = 0;
  std::vector<LockedRange> held;
  std::optional<LockedRange> requested;
  bool is_blocking = false;  // Also conflicts with ranges that are reserved for earlier waiters.
};

// Returns a lock of another node that conflicts with `range`.
struct QueryRequest {
  static constexpr rpc::MethodId kMethod = 81;
  using Response = ConflictResponse;
  BlockNumber inode = 0;
  Epoch primary_epoch = 0;
  LockedRange range;
  // First waits, for a bounded time, until there is none; then reserves `range` for the sender.
  bool is_blocking = false;
};

// From a new master. Its handler runs under the master's epoch or a later one, so the receiver
// accepts no more grants from earlier masters.
struct ReportRequest {
  static constexpr rpc::MethodId kMethod = 82;
  struct Response {
    std::vector<std::pair<BlockNumber, std::vector<LockedRange>>> locks_by_inode;
  };
  std::vector<GroupId> groups;  // Ascending.
};

// The kernel reports the last close of a handle only after that close has returned. This request
// returns when the master knows of every such close that ended a conflict with `range`.
struct AwaitClosesRequest {
  static constexpr rpc::MethodId kMethod = 83;
  using Response = rpc::EmptyResponse;
  BlockNumber inode = 0;
  LockedRange range;
};

}  // namespace wutong::file_lock
