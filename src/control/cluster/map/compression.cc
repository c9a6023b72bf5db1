#include "cluster/map/compression.h"

#include <zstd.h>

#include "base/log.h"

namespace wutong::cluster {
namespace {

constexpr int kCompressionLevel = 1;
constexpr size_t kMaxDecompressedSize = 64 * kMiB;

}  // namespace

Buffer CompressBuffer(const Buffer& input) {
  std::string output(ZSTD_compressBound(input.size()), '\0');
  const size_t size =
      ZSTD_compress(output.data(), output.size(), input.data(), input.size(), kCompressionLevel);
  CHECK(ZSTD_isError(size) == 0);
  return Buffer::CopyFrom({output.data(), size});
}

Result<Buffer> DecompressBuffer(const Buffer& input) {
  // The error values exceed the limit too.
  const uint64_t size = ZSTD_getFrameContentSize(input.data(), input.size());
  if (size <= kMaxDecompressedSize) {
    Buffer output = Buffer::Allocate(size);
    if (ZSTD_decompress(output.GetMutableData(), size, input.data(), input.size()) == size) {
      return output;
    }
  }
  return MakeError(ErrorCode::kCorrupt, "malformed compressed buffer of {} bytes", input.size());
}

}  // namespace wutong::cluster
