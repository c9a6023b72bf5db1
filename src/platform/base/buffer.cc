#include "base/buffer.h"

#include <algorithm>
#include <cstdint>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): glibc's names.
extern "C" void* __libc_malloc(size_t size);
extern "C" void __libc_free(void* pointer);
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace wutong {

// Uses glibc's heap even where jemalloc has replaced malloc. That heap has huge pages and no size
// classes, which suits large buffers but not small objects (journal/161-two-heaps.md).
Buffer Buffer::AllocateLarge(size_t size) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  return {std::make_shared_for_overwrite<char[]>(size), size};
#else
  char* const bytes = static_cast<char*>(__libc_malloc(size));
  CHECK(bytes != nullptr);
  return {std::shared_ptr<char[]>(bytes, __libc_free), size};
#endif
}

Buffer Buffer::AllocateAligned(size_t size) {
  const Buffer padded = Allocate(size + kPageSize - 1);
  return padded.Slice(-reinterpret_cast<uintptr_t>(padded.data()) % kPageSize, size);
}

Buffer Buffer::CopyFrom(std::string_view bytes) {
  if (bytes.empty()) return {};
  Buffer buffer = Allocate(bytes.size());
  std::ranges::copy(bytes, buffer.GetMutableData());
  return buffer;
}

}  // namespace wutong
