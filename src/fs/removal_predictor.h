#pragma once

#include "fs/file_system.h"

namespace wutong {

// Notices that each lookup in a directory is followed by the unlink of that file. The lookups can
// then take the unlink's locks, which saves two of its four round trips.
class RemovalPredictor {
 public:
  void RecordLookup(InodeNumber file) {
    if (looked_up_ != 0 && looked_up_ != file) streak_ = 0;
    looked_up_ = file;
  }
  void RecordMiss() { streak_ = 0; }
  void RecordUnlink(InodeNumber file) {
    if (std::exchange(looked_up_, 0) == file) streak_ = std::min(streak_ + 1, kMinStreak);
  }
  bool ExpectsUnlink() const { return streak_ == kMinStreak && looked_up_ == 0; }

 private:
  static constexpr int kMinStreak = 3;

  InodeNumber looked_up_ = 0;
  int streak_ = 0;
};

}  // namespace wutong
