// The kernel's copy of an inode's attributes bounds cached reads and decides permission checks.
// These classes record when it may be outdated, and when its size must not grow yet. See
// journal/137-growing-files.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "fs/file_system.h"

namespace wutong::fuse {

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

// What the kernel may have kept in place of a reply that it has discarded. It checks permissions
// against those, and a store can only raise its size.
class AppliedAttributes {
 public:
  void RecordReply(const fs::InodeStatus& status) {
    has_mixed_permissions_ |=
        std::exchange(permissions_, GetPermissions(status)) != GetPermissions(status);
    size_ = status.size;
    max_size_ = std::max(max_size_, size_);
  }
  // The kernel is known to have applied the latest reply.
  void KeepLatestReply() {
    has_mixed_permissions_ = false;
    max_size_ = size_;
  }
  void RecordWrite(uint64_t end) {
    size_ = std::max(size_, end);
    max_size_ = std::max(max_size_, end);
  }
  bool MayHaveOtherPermissions(const fs::InodeStatus& status) const {
    return has_mixed_permissions_ || permissions_ != GetPermissions(status);
  }
  bool MayExceedSize(uint64_t size) const { return max_size_ > size; }

 private:
  static std::array<uint32_t, 3> GetPermissions(const fs::InodeStatus& status) {
    return {status.mode, status.uid, status.gid};
  }

  std::array<uint32_t, 3> permissions_{};
  bool has_mixed_permissions_ = false;
  uint64_t size_ = 0;
  uint64_t max_size_ = 0;
};

// A lower bound of the kernel's size. `stat` returns the size in a reply even if the kernel
// discards that reply, but a mapping faults beyond the kernel's own size.
class MinimumSize {
 public:
  // A request of the thread that caused the latest growth proves that the kernel has applied it.
  bool CoversSize(uint64_t size, uint32_t thread_id) const {
    return size <= (thread_id != 0 && thread_id == growing_thread_ ? pending_size_ : size_);
  }
  // Includes the growth by local calls, which drop their own pages.
  uint64_t GetSize() const { return local_size_; }
  void RecordAppliedSize(uint64_t size) { size_ = local_size_ = pending_size_ = size; }
  // The kernel may lower its size to `size`.
  void RecordLimit(uint64_t size) {
    size_ = std::min(size_, size);
    local_size_ = std::min(local_size_, size);
    pending_size_ = std::min(pending_size_, size);
  }
  // A caller, or without `thread_id` the notifier, is about to raise the kernel's size.
  void BeginGrowth(uint64_t size, std::optional<uint32_t> thread_id) {
    if (thread_id) local_size_ = std::max(local_size_, size);
    if (size <= pending_size_) return;
    pending_size_ = size;
    growing_thread_ = thread_id.value_or(0);
  }
  void EndGrowth(uint64_t size) {
    size_ = std::clamp(size, size_, pending_size_);
    local_size_ = std::max(local_size_, size_);
  }

 private:
  uint64_t size_ = 0;
  uint64_t local_size_ = 0;
  uint64_t pending_size_ = 0;
  uint32_t growing_thread_ = 0;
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

}  // namespace wutong::fuse
