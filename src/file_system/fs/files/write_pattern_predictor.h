#pragma once

#include <algorithm>
#include <array>

#include "base/bit_mixing.h"
#include "fs/file_system.h"

namespace wutong::fs {

// Predicts how a file's next write can avoid the log record of a buffer mark. A *period* of a file
// ends with a requested flush, or when a peer takes its lock. A wrong prediction costs one record.
class WritePatternPredictor {
 public:
  // Call once for each write. Returns whether it is expected to be the only one of its period.
  bool RecordWrite(InodeNumber inode, bool needs_mark) {
    History& history = GetHistory(inode);
    if (history.inode != inode) {
      if (!needs_mark) return false;
      history = {inode};
    }
    if (std::exchange(history.is_truncated, false)) truncation_score_.Update(true);
    const bool is_first = !std::exchange(history.has_write, true);
    history.has_further_write = !is_first;
    return is_first && history.single_write_score.IsHigh();
  }

  // For the truncation of an open with O_TRUNC. Returns whether a write is expected to follow
  // within the period. It does not in a shell, which first closes a duplicate of the descriptor.
  bool RecordTruncation(InodeNumber inode) {
    History& history = GetHistory(inode);
    if (history.inode != inode) history = {inode};
    history.is_truncated = true;
    return truncation_score_.IsHigh();
  }

  void EndPeriod(InodeNumber inode) {
    History& history = GetHistory(inode);
    if (history.inode != inode) return;
    if (history.is_truncated) truncation_score_.Update(false);
    if (history.has_write) history.single_write_score.Update(!history.has_further_write);
    history = {inode, history.single_write_score};
  }

 private:
  static constexpr size_t kHistoryCount = 1024;

  // A saturating counter, which stays high while more than two thirds of the outcomes are true.
  class Score {
   public:
    void Update(bool outcome) { value_ = std::clamp(value_ + (outcome ? 1 : -2), 0, kMaxValue); }
    bool IsHigh() const { return value_ >= kMaxValue / 2; }

   private:
    static constexpr int kMaxValue = 8;
    int value_ = 0;
  };

  struct History {
    InodeNumber inode = 0;
    Score single_write_score;
    bool has_write = false;
    bool has_further_write = false;
    bool is_truncated = false;  // And no write has followed.
  };

  History& GetHistory(InodeNumber inode) { return histories_[MixBits(inode) % kHistoryCount]; }

  std::array<History, kHistoryCount> histories_{};  // A file replaces another with the same hash.
  Score truncation_score_;  // Of all files, because a program rewrites most only once.
};

}  // namespace wutong::fs
