#include "base/buffer.h"

#include <algorithm>
#include <cstdint>

namespace wutong {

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
