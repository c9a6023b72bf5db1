#include "base/codec.h"

#include <algorithm>
#include <span>

namespace wutong {

void Encoder::AppendBytes(const Buffer& buffer) {
  if (buffer.size() >= kZeroCopyThreshold) {
    references_.push_back({bytes_.size(), buffer});
  } else {
    bytes_.append(buffer.GetView());
  }
}

void Encoder::FinishExtension(size_t start, uint64_t nesting_level,
                              std::string_view default_fields) {
  if (adds_unknown_fields) WriteVarint(1);
  if (std::string_view(bytes_).substr(start) == default_fields) return bytes_.resize(start);
  const std::span references(std::ranges::upper_bound(references_, start, {}, &Reference::position),
                             references_.end());
  const size_t end = bytes_.size();
  size_t size = end - start;
  for (const Reference& reference : references) size += reference.buffer.size();
  bytes_.append(codec_internal::kExtensionMarker);
  WriteVarint(nesting_level);
  WriteVarint(size);
  std::rotate(bytes_.begin() + start, bytes_.begin() + end, bytes_.end());
  for (Reference& reference : references) reference.position += bytes_.size() - end;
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

std::optional<size_t> Decoder::EnterExtension(uint64_t nesting_level) {
  while (!has_failed_ && IsAtExtension()) {
    const size_t start = position_;
    position_ += codec_internal::kExtensionMarker.size();
    const uint64_t level = ParseVarint();
    if (level == 0) SetFailed();
    if (has_failed_ || level < nesting_level) {
      position_ = start;
      break;
    }
    const uint64_t size = ParseVarint();
    const size_t end = GetConsumedSize() + size;  // SkipUntil rejects a sum that has wrapped.
    if (level == nesting_level) return end;
    SkipUntil(end);
  }
  return std::nullopt;
}

void Decoder::SkipUntil(size_t consumed_size) {
  if (consumed_size < GetConsumedSize() || consumed_size - GetConsumedSize() > GetRemainingSize()) {
    return SetFailed();
  }
  position_ = consumed_size - referenced_size_;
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
      referenced_size_ += buffer.size();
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
