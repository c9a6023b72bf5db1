#include "base/codec.h"

#include <algorithm>

namespace wutong {

void Encoder::WriteBuffer(const Buffer& buffer) {
  WriteVarint(buffer.size());
  if (buffer.size() >= kZeroCopyThreshold) {
    references_.push_back({bytes_.size(), buffer});
  } else {
    bytes_.append(buffer.GetView());
  }
}

Buffer Encoder::Finish() const {
  if (references_.empty()) return Buffer::CopyFrom(bytes_);
  Buffer result = Buffer::Allocate(GetSize());
  CopyTo(result.GetMutableData());
  return result;
}

std::vector<Buffer> Encoder::FinishSegments() const {
  const Buffer bytes = Buffer::CopyFrom(bytes_);
  std::vector<Buffer> segments;
  segments.reserve(2 * references_.size() + 1);
  size_t position = 0;
  for (const Reference& reference : references_) {
    segments.push_back(bytes.Slice(position, reference.position - position));
    segments.push_back(reference.buffer);
    position = reference.position;
  }
  if (position < bytes.size()) segments.push_back(bytes.Slice(position, bytes.size() - position));
  return segments;
}

size_t Decoder::ReadCount() {
  // Every element occupies at least one byte.
  const uint64_t count = ReadVarint();
  if (count <= input_.size() - position_) return count;
  SetFailed();
  return 0;
}

std::string_view Decoder::ReadBytes() {
  const size_t size = ReadCount();
  position_ += size;
  return input_.GetView().substr(position_ - size, size);
}

Buffer Decoder::ReadBuffer() {
  if (!references_.empty()) {
    const size_t start = position_;
    if (ReadVarint() == references_.back().buffer.size()) {
      Buffer buffer = std::move(references_.back().buffer);
      references_.pop_back();
      return buffer;
    }
    position_ = start;
  }
  const std::string_view bytes = ReadBytes();
  if (bytes.size() < kZeroCopyThreshold) return Buffer::CopyFrom(bytes);
  return input_.Slice(position_ - bytes.size(), bytes.size());
}

std::unexpected<Error> Decoder::MakeMalformedError() const {
  return MakeError(ErrorCode::kCorrupt, "malformed encoding: position={} size={}", position_,
                   input_.size());
}

}  // namespace wutong
