// Zstandard, for maps in transit: one controller sends each change to every node.
#pragma once

#include "base/buffer.h"
#include "base/result.h"

namespace wutong::cluster {

Buffer CompressBuffer(const Buffer& input);
// Fails with kCorrupt if `input` is malformed or would expand to more than 64 MiB.
Result<Buffer> DecompressBuffer(const Buffer& input);

}  // namespace wutong::cluster
