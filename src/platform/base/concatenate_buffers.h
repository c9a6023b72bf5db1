#pragma once

#include <vector>

#include "base/buffer.h"

namespace wutong {

// Copies only if there are several buffers.
Buffer ConcatenateBuffers(const std::vector<Buffer>& buffers);

}  // namespace wutong
