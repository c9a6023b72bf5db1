#include "fs/files/byte_ranges.h"

#include <algorithm>

#include "base/concatenate_buffers.h"

namespace wutong::fs {
namespace {

constexpr size_t kMaxJoinedPieceSize = 4 * kKiB;

void AppendZeros(uint64_t count, std::vector<Buffer>& output) {
  static const Buffer kZeros = Buffer::CopyFrom(std::string(64 * kKiB, '\0'));
  while (count > 0) {
    output.push_back(kZeros.Slice(0, std::min<uint64_t>(count, kZeros.size())));
    count -= output.back().size();
  }
}

// Calls `visit(offset, data)` for the part of each piece that lies in [begin, end).
void VisitPieces(const auto& pieces, uint64_t begin, uint64_t end, const auto& visit) {
  auto piece = pieces.upper_bound(begin);
  if (piece != pieces.begin()) --piece;
  for (; piece != pieces.end() && piece->first < end; ++piece) {
    const Buffer& data = piece->second.data;
    const uint64_t first = std::max(begin, piece->first);
    const uint64_t last = std::min(end, piece->first + data.size());
    if (first < last) visit(first, data.Slice(first - piece->first, last - first));
  }
}

}  // namespace

void ByteRanges::Piece::ShrinkStorage() {
  if (2 * data.size() >= storage_size) return;
  data = Buffer::CopyFrom(data.GetView());
  storage_size = data.size();
}

void ByteRanges::SplitAt(uint64_t offset) {
  auto piece = pieces_.lower_bound(offset);
  if (piece == pieces_.begin()) return;
  --piece;
  const uint64_t head_size = offset - piece->first;
  auto& [data, storage_size] = piece->second;
  if (head_size >= data.size()) return;
  pieces_.emplace(offset, Piece{data.Slice(head_size, data.size() - head_size), storage_size});
  data = data.Slice(0, head_size);
}

void ByteRanges::Insert(uint64_t offset, Buffer data) {
  const size_t size = data.size();
  if (size == 0) return;
  auto next = pieces_.end();
  if (offset < GetEnd()) {
    const uint64_t end = offset + size;
    SplitAt(offset);
    SplitAt(end);
    for (next = pieces_.lower_bound(offset); next != pieces_.end() && next->first < end;) {
      byte_count_ -= next->second.data.size();
      next = pieces_.erase(next);
    }
  }
  byte_count_ += size;
  pieces_.emplace_hint(next, offset, Piece{std::move(data), size});
}

void ByteRanges::InsertAndCompact(uint64_t offset, Buffer data) {
  if (data.empty()) return;
  Insert(offset, std::move(data));
  const auto inserted = pieces_.find(offset);
  if (const auto next = std::next(inserted); next != pieces_.end()) next->second.ShrinkStorage();
  if (inserted == pieces_.begin()) return;

  auto& [previous_offset, previous] = *std::prev(inserted);
  const size_t joined_size = previous.data.size() + inserted->second.data.size();
  if (previous_offset + previous.data.size() == offset && joined_size <= kMaxJoinedPieceSize) {
    previous = {ConcatenateBuffers({previous.data, inserted->second.data}), joined_size};
    pieces_.erase(inserted);
  } else {
    previous.ShrinkStorage();
  }
}

void ByteRanges::InsertFrom(const ByteRanges& other, uint64_t begin, uint64_t end) {
  VisitPieces(other.pieces_, begin, end,
              [this](uint64_t offset, Buffer data) { Insert(offset, std::move(data)); });
}

ByteRanges ByteRanges::ExtractPrefix(uint64_t offset) {
  if (offset >= GetEnd()) return std::exchange(*this, {});
  SplitAt(offset);
  ByteRanges prefix;
  while (pieces_.begin()->first < offset) {
    prefix.byte_count_ += pieces_.begin()->second.data.size();
    prefix.pieces_.insert(prefix.pieces_.end(), pieces_.extract(pieces_.begin()));
  }
  byte_count_ -= prefix.byte_count_;
  pieces_.begin()->second.ShrinkStorage();
  return prefix;
}

std::vector<Buffer> ByteRanges::GetBytes(uint64_t begin, uint64_t end) const {
  std::vector<Buffer> output;
  uint64_t position = begin;
  VisitPieces(pieces_, begin, end, [&](uint64_t offset, Buffer data) {
    AppendZeros(offset - position, output);
    position = offset + data.size();
    output.push_back(std::move(data));
  });
  AppendZeros(end - position, output);
  return output;
}

std::vector<ByteRange> ByteRanges::GetRuns() const {
  std::vector<ByteRange> runs;
  for (const auto& [offset, piece] : pieces_) {
    if (runs.empty() || runs.back().end != offset) runs.push_back({offset, offset});
    runs.back().end += piece.data.size();
  }
  return runs;
}

Buffer ByteRanges::ConcatenateRuns() const {
  std::vector<Buffer> buffers;
  buffers.reserve(pieces_.size());
  for (const auto& [offset, piece] : pieces_) buffers.push_back(piece.data);
  return ConcatenateBuffers(buffers);
}

uint64_t ByteRanges::FindData(uint64_t offset) const {
  const auto next = pieces_.upper_bound(offset);
  if (next != pieces_.begin()) {
    const auto& [previous_offset, previous] = *std::prev(next);
    if (previous_offset + previous.data.size() > offset) return offset;
  }
  return next == pieces_.end() ? UINT64_MAX : next->first;
}

}  // namespace wutong::fs
