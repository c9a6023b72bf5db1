#include "base/buffer.h"

#include <algorithm>
#include <new>

namespace wutong {

Buffer Buffer::AllocateAligned(size_t size) {
  // Padding for the alignment would move a power of two to the allocator's next size class.
  static constexpr std::align_val_t kAlignment{kPageSize};
  return {{static_cast<char*>(::operator new(size, kAlignment)),
           [](char* bytes) { ::operator delete(bytes, kAlignment); }},
          size};
}

Buffer Buffer::CopyFrom(std::string_view bytes) {
  if (bytes.empty()) return {};
  Buffer buffer = Allocate(bytes.size());
  std::ranges::copy(bytes, buffer.GetMutableData());
  return buffer;
}

}  // namespace wutong
