#include "fs/files/byte_ranges.h"

#include <algorithm>

#include "base/block.h"

namespace wutong::fs {
namespace {

void AppendZeros(uint64_t count, std::vector<Buffer>& output) {
  static const Buffer kZeros = Buffer::CopyFrom(std::string(64 * kKiB, '\0'));
  while (count > 0) {
    output.push_back(kZeros.Slice(0, std::min<uint64_t>(count, kZeros.size())));
    count -= output.back().size();
  }
}

// Calls `visit(offset, data)` for the part of each piece that lies in [begin, end).
void VisitPieces(const std::map<uint64_t, Buffer>& pieces, uint64_t begin, uint64_t end,
                 const auto& visit) {
  auto piece = pieces.upper_bound(begin);
  if (piece != pieces.begin()) --piece;
  for (; piece != pieces.end() && piece->first < end; ++piece) {
    const uint64_t first = std::max(begin, piece->first);
    const uint64_t last = std::min(end, piece->first + piece->second.size());
    if (first < last) visit(first, piece->second.Slice(first - piece->first, last - first));
  }
}

}  // namespace

void ByteRanges::SplitAt(uint64_t offset) {
  auto piece = pieces_.lower_bound(offset);
  if (piece == pieces_.begin()) return;
  --piece;
  const uint64_t head_size = offset - piece->first;
  Buffer& data = piece->second;
  if (head_size >= data.size()) return;
  pieces_.emplace(offset, data.Slice(head_size, data.size() - head_size));
  data = data.Slice(0, head_size);
}

void ByteRanges::Insert(uint64_t offset, Buffer data) {
  if (data.empty()) return;
  auto next = pieces_.end();
  if (offset < GetEnd()) {
    const uint64_t end = offset + data.size();
    SplitAt(offset);
    SplitAt(end);
    for (next = pieces_.lower_bound(offset); next != pieces_.end() && next->first < end;) {
      byte_count_ -= next->second.size();
      next = pieces_.erase(next);
    }
  }
  byte_count_ += data.size();
  pieces_.emplace_hint(next, offset, std::move(data));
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
    prefix.byte_count_ += pieces_.begin()->second.size();
    prefix.pieces_.insert(prefix.pieces_.end(), pieces_.extract(pieces_.begin()));
  }
  byte_count_ -= prefix.byte_count_;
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

}  // namespace wutong::fs
