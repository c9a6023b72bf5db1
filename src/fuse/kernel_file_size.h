// A cached read ends at the kernel's copy of the file's size. These two classes record when that
// copy may be too small, and when it must not grow yet. See journal/137-growing-files.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#include "base/buffer.h"

namespace wutong {

// The kernel discards every reply whose request predates an invalidation, and does not say so. Its
// size is then unconfirmed until one thread has been answered twice: that thread has sent its
// second request after the first reply, and so after the invalidation.
class SizeConfirmation {
 public:
  bool IsConfirmed() const { return is_confirmed_; }
  void RecordInvalidation() {
    is_confirmed_ = false;
    answered_threads_.clear();
  }
  // Call only while the size is unconfirmed. Returns whether this reply confirms it.
  bool RecordReply(uint32_t thread_id) {
    if (std::ranges::count(answered_threads_, thread_id) == 0) {
      answered_threads_.push_back(thread_id);
    } else {
      *this = {};
    }
    return is_confirmed_;
  }

 private:
  bool is_confirmed_ = true;
  std::vector<uint32_t> answered_threads_;
};

// The kernel pads a file's last page with zeros when it reads that page, and when it applies a new
// size. It raises the size before it drops the page, so a reader can take the padding for data.
// Padding becomes stale when the file may have grown without the page.
class PagePadding {
 public:
  void RecordPadding(uint64_t file_size, bool is_stale) {
    if (file_size % Buffer::kPageSize == 0) return;
    current_offset_ = std::min(current_offset_, file_size);
    if (is_stale) stale_offset_ = std::min(stale_offset_, file_size);
  }
  void MarkStale() {
    stale_offset_ = std::min(stale_offset_, std::exchange(current_offset_, kNoOffset));
  }
  void ClearStalePadding() { stale_offset_ = kNoOffset; }
  bool HasStalePadding() const { return stale_offset_ != kNoOffset; }
  bool HasStalePaddingBelow(uint64_t size) const { return stale_offset_ < size; }
  bool HasCurrentPaddingBelow(uint64_t size) const { return current_offset_ < size; }

 private:
  static constexpr uint64_t kNoOffset = std::numeric_limits<uint64_t>::max();

  uint64_t current_offset_ = kNoOffset;
  uint64_t stale_offset_ = kNoOffset;
};

}  // namespace wutong
