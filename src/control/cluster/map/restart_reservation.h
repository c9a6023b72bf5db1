#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace wutong::cluster {

// The bytes of a file that a restarting node has locked. flock and fcntl locks share this form.
struct ReservedRange {
  BlockNumber inode = 0;
  uint64_t first = 0;
  uint64_t last = 0;  // Inclusive.
  bool is_exclusive = false;
  friend bool operator==(const ReservedRange&, const ReservedRange&) = default;
};

// What no other node may free or lock. Each list is ascending by inode. In place of a list that
// would be too long for the map, a flag covers every file.
struct ReservedFiles {
  std::vector<BlockNumber> open_inodes;
  std::vector<ReservedRange> ranges;
  bool covers_all_inodes = false;
  bool covers_all_ranges = false;
  friend bool operator==(const ReservedFiles&, const ReservedFiles&) = default;
};

// Protects the open files and the file locks of a node from the end of one incarnation until the
// next has taken them again. See docs/restarts.md.
struct RestartReservation {
  enum class State : uint8_t {
    kEnded,
    kActive,
    kReclaimed,  // It was active until a later incarnation had all of `files`.
  };

  State state = State::kEnded;
  Incarnation incarnation = 0;  // That has made it.
  uint64_t sequence = 0;        // Of that incarnation's latest request for it.
  uint64_t expiry_tick = 0;
  ReservedFiles files;  // Empty unless it is active.
  friend bool operator==(const RestartReservation&, const RestartReservation&) = default;
};

// Replaces the reservation of the sender's node.
struct ReserveForRestart {
  ReservedFiles files;
};
// Ends the reservation that `incarnation` has made. With `is_reclaimed`, fails if it has expired.
struct EndRestartReservation {
  Incarnation incarnation = 0;
  bool is_reclaimed = false;
};

}  // namespace wutong::cluster
