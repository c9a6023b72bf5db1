#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "fs/file_system.h"

namespace wutong::fs {

// Notices that a program unlinks the frames of a sequence by name, with a constant step, as a task
// does that cleans up every Nth frame. The unlinks of several programs may interleave.
class SequenceRemovalPredictor {
 public:
  // Returns the names that are likely to follow and that no earlier call has returned. They are at
  // most as many as the sequence has lost within kMaxAge, so that their locks are used in time.
  std::vector<std::string> RecordUnlink(InodeNumber directory, std::string_view name,
                                        TimePoint now);

 private:
  static constexpr Duration kMaxAge = 500ms;  // An idle bucket lock is held for as long.

  // The hash of the directory, prefix and suffix, and the frame's number.
  using Key = std::pair<size_t, uint64_t>;
  struct Frame {
    uint64_t step = 0;
    uint64_t predicted_count = 0;  // Of the frames that follow this one.
  };

  // Counts the recent frames that precede `key` at intervals of `step`.
  uint64_t CountPredecessors(Key key, uint64_t step) const;

  std::map<Key, Frame> frames_;
  std::deque<std::pair<TimePoint, Key>> history_;  // Of `frames_`, the oldest first.
};

}  // namespace wutong::fs
