#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <string_view>
#include <utility>

#include "base/log.h"

namespace wutong {

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kGiB = 1024 * kMiB;

// A reference-counted byte range. Copies and slices share storage, so the bytes must not change
// after the buffer has been shared. Copies may be used and destroyed on any thread.
class Buffer {
 public:
  // The address and size alignment that direct I/O requires.
  static constexpr size_t kPageSize = 4096;

  Buffer() = default;
  Buffer(std::shared_ptr<char[]> storage, size_t size)
      : storage_(std::move(storage)), size_(size) {}
  Buffer(const Buffer&) = default;
  Buffer& operator=(const Buffer&) = default;
  Buffer(Buffer&& other) noexcept
      : storage_(std::move(other.storage_)), size_(std::exchange(other.size_, 0)) {}
  Buffer& operator=(Buffer&& other) noexcept {
    storage_ = std::move(other.storage_);
    size_ = std::exchange(other.size_, 0);
    return *this;
  }

  // The contents are uninitialized.
  static Buffer Allocate(size_t size) {
    if (size >= kMinLargeSize) return AllocateLarge(size);
    return {std::make_shared_for_overwrite<char[]>(size), size};
  }
  // Like Allocate, at an address that is a multiple of kPageSize.
  static Buffer AllocateAligned(size_t size);
  static Buffer CopyFrom(std::string_view bytes);

  const char* data() const { return storage_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  char* GetMutableData() { return storage_.get(); }
  std::string_view GetView() const { return {data(), size_}; }

  Buffer Slice(size_t offset, size_t length) const {
    CHECK(offset <= size_ && length <= size_ - offset);
    return {std::shared_ptr<char[]>(storage_, storage_.get() + offset), length};
  }

  friend bool operator==(const Buffer& left, const Buffer& right) {
    return left.GetView() == right.GetView();
  }

 private:
  static constexpr size_t kMinLargeSize = 14 * kKiB;

  static Buffer AllocateLarge(size_t size);

  std::shared_ptr<char[]> storage_;
  size_t size_ = 0;
};

}  // namespace wutong
