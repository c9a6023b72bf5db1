#pragma once

#include "fs/file_system.h"

namespace wutong::fs {

// Notices that each lookup in a directory is followed by the unlink of that file. The lookups can
// then take the unlink's locks, which saves two of its four round trips.
class RemovalPredictor {
 public:
  void RecordLookup(InodeNumber file) {
    if (looked_up_ != 0 && looked_up_ != file) consecutive_count_ = 0;
    looked_up_ = file;
  }
  void RecordMiss() { consecutive_count_ = 0; }
  void RecordUnlink(InodeNumber file) {
    if (std::exchange(looked_up_, 0) == file)
      consecutive_count_ = std::min(consecutive_count_ + 1, kMinConsecutiveCount);
  }
  bool ExpectsUnlink() const {
    return consecutive_count_ == kMinConsecutiveCount && looked_up_ == 0;
  }

 private:
  static constexpr int kMinConsecutiveCount = 3;

  InodeNumber looked_up_ = 0;
  int consecutive_count_ = 0;
};

}  // namespace wutong::fs
