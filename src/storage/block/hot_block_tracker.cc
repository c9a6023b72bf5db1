#include "block/hot_block_tracker.h"

#include <algorithm>
#include <cmath>

namespace wutong::block {
namespace {

// A slice is forgotten one to two intervals after its last request.
constexpr Duration kRotationInterval = 2s;
constexpr size_t kMaxSliceCount = 4096;
// The replica sends each slice until it has sent this much.
constexpr size_t kUploadBytesPerSlice = kMaxBlockSize;
constexpr double kMinGrowthFactor = 1.125;
constexpr double kMaxGrowthFactor = 3;
constexpr double kGrowthCoefficient = 3;
constexpr size_t kMaxDirectCount = 16;
constexpr size_t kMaxPeerCount = 3;
constexpr uint16_t kPhaseCount = 256;

struct TreeShape {
  // Requires `rank >= direct_count`.
  size_t GetParentIndex(size_t rank, int phase) const {
    return static_cast<size_t>(
        (static_cast<double>(rank - direct_count) + (1.0 * phase / kPhaseCount)) / fan_out);
  }

  size_t direct_count = 0;  // Of the readers that the replica serves.
  double fan_out = 0;
};

// With a growth factor g, an early reader forwards g copies of the stream, and the last one waits
// for about log(readers) / log(g) transfers of a block. For B blocks, the sum is smallest where
// g - 1 is proportional to 1 / sqrt(B).
TreeShape ChooseTreeShape(size_t slice_size, uint64_t stream_size) {
  const size_t direct_count = std::clamp<size_t>(
      kUploadBytesPerSlice / std::max<size_t>(slice_size, 1), 1, kMaxDirectCount);
  double fan_out = kMinGrowthFactor * static_cast<double>(direct_count);
  if (stream_size > 0) {
    const double block_count = static_cast<double>(stream_size) / kMaxBlockSize;
    fan_out = std::max(
        fan_out, std::min(1 + (kGrowthCoefficient / std::sqrt(block_count)), kMaxGrowthFactor));
  }
  return {direct_count, fan_out};
}

// The phase spreads the extra children over the readers, whose order is similar for each slice.
int GetPhase(BlockSlice slice) { return static_cast<int>(hash_value(slice) >> 56); }

// For the last of `readers`.
Redirect MakeRedirect(const std::vector<NodeId>& readers, TreeShape shape, int phase) {
  Redirect redirect{.rank = static_cast<uint32_t>(readers.size() - 1)};
  if (redirect.rank < shape.direct_count) return redirect;
  const size_t parent_index = shape.GetParentIndex(redirect.rank, phase);
  redirect.peers.push_back(readers[parent_index]);
  // The latest readers have no children yet, and are the least likely to have evicted the slice.
  for (size_t i = redirect.rank; i-- > 0 && redirect.peers.size() < kMaxPeerCount;) {
    if (i != parent_index) redirect.peers.push_back(readers[i]);
  }
  return redirect;
}

}  // namespace

std::vector<NodeId>& HotBlockTracker::GetReaders(uint64_t key, TimePoint now) {
  if (now >= rotation_time_ || current_.size() >= kMaxSliceCount) {
    if (now >= rotation_time_ + kRotationInterval) current_.clear();
    previous_ = std::exchange(current_, {});
    rotation_time_ = now + kRotationInterval;
  }
  const auto [entry, is_new] = current_.try_emplace(key);
  if (const auto old_entry = is_new ? previous_.find(key) : previous_.end();
      old_entry != previous_.end()) {
    entry->second = std::move(old_entry->second);
  }
  return entry->second;
}

const std::vector<NodeId>& HotBlockTracker::AppendReader(uint64_t key, NodeId reader,
                                                         TimePoint now) {
  std::vector<NodeId>& readers = GetReaders(key, now);
  // The reader has evicted the slice, or lost the response. Its old peers may have too.
  if (std::ranges::find(readers, reader) != readers.end()) readers.clear();
  readers.push_back(reader);
  return readers;
}

Redirect HotBlockTracker::AddReader(BlockSlice slice, size_t size, uint64_t stream_size,
                                    NodeId reader, TimePoint now) {
  const TreeShape shape = ChooseTreeShape(size, stream_size);
  return MakeRedirect(AppendReader(hash_value(slice), reader, now), shape, GetPhase(slice));
}

SegmentRedirect HotBlockTracker::AddSegmentReader(uint64_t key, uint64_t stream_size, NodeId reader,
                                                  TimePoint now) {
  const TreeShape shape = ChooseTreeShape(kMaxBlockSize, stream_size);
  const std::vector<NodeId>& readers = AppendReader(key, reader, now);
  SegmentRedirect result{.redirect = MakeRedirect(readers, shape, /*phase=*/0),
                         .second_parent_phase = kPhaseCount};
  if (result.redirect.peers.empty()) return result;
  const uint32_t rank = result.redirect.rank;
  const size_t first_index = shape.GetParentIndex(rank, 0);
  while (shape.GetParentIndex(rank, result.second_parent_phase - 1) > first_index) {
    result.second_parent = readers[first_index + 1];
    --result.second_parent_phase;
  }
  return result;
}

Redirect SegmentRedirect::SelectRedirect(BlockSlice slice) const {
  Redirect selected = redirect;
  if (GetPhase(slice) >= second_parent_phase) {
    std::erase(selected.peers, second_parent);
    selected.peers.insert(selected.peers.begin(), second_parent);
  }
  return selected;
}

}  // namespace wutong::block
