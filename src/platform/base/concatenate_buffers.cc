#include "base/concatenate_buffers.h"

#include <algorithm>

namespace wutong {

Buffer ConcatenateBuffers(const std::vector<Buffer>& buffers) {
  constexpr size_t kMinAlignedSize = 128 * kKiB;
  if (buffers.size() == 1) return buffers.front();
  size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  // The store writes whole aligned pages without another copy.
  Buffer result = size >= kMinAlignedSize ? Buffer::AllocateAligned(size) : Buffer::Allocate(size);
  char* output = result.GetMutableData();
  for (const Buffer& buffer : buffers) output = std::ranges::copy(buffer.GetView(), output).out;
  return result;
}

}  // namespace wutong
