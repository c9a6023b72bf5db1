#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/buffer.h"

namespace wutong::fs {

// Detects sequential reads on one handle, and chooses how far to prefetch.
class Readahead {
 public:
  // Shorter runs are typical of headers and tiles.
  static constexpr uint64_t kMinRunBytes = 256 * kKiB;
  static constexpr uint64_t kMaxWindowBytes = 8 * kMiB;

  void RecordRead(uint64_t offset, size_t size) {
    if (offset != run_end_) run_begin_ = prefetch_end_ = offset;
    is_continuation_ = offset > run_begin_;
    run_end_ = offset + size;
    prefetch_end_ = std::max(prefetch_end_, run_end_);
  }

  bool IsSequential() const { return is_continuation_ && run_end_ - run_begin_ >= kMinRunBytes; }

  // Returns the file offsets [begin, end) that are due for a prefetch. The window is as long as the
  // run, so a reader that stops has wasted at most half of what was fetched.
  std::pair<uint64_t, uint64_t> GetPrefetchRange() const {
    if (!IsSequential()) return {run_end_, run_end_};
    return {prefetch_end_, run_end_ + std::min(run_end_ - run_begin_, kMaxWindowBytes)};
  }
  void RecordPrefetch(uint64_t end) { prefetch_end_ = std::max(prefetch_end_, end); }
  // Returns true, once, when a run of at least half of the file has prefetched up to its end.
  bool TakeEndOfFile(uint64_t file_size) {
    return run_begin_ <= file_size / 2 && prefetch_end_ >= file_size &&
           !std::exchange(has_reached_end_, true);
  }

 private:
  uint64_t run_begin_ = 0;
  uint64_t run_end_ = 0;
  uint64_t prefetch_end_ = 0;
  bool is_continuation_ = false;
  bool has_reached_end_ = false;
};

}  // namespace wutong::fs
