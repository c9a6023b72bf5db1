#include "block/hot_block_tracker.h"

#include <algorithm>

namespace wutong::block {
namespace {

// A slice is forgotten one to two intervals after its last request.
constexpr Duration kRotationInterval = 2s;
constexpr size_t kMaxSliceCount = 4096;
// The replica sends each slice until it has sent this much, and each reader forwards kGrowthFactor
// times as much. A factor of 1 makes a chain, in which every link carries the file once but the
// depth is the reader count; a factor of 2 halves the rate of the early readers' children.
constexpr size_t kUploadBytesPerSlice = kMaxBlockSize;
constexpr double kGrowthFactor = 1.125;
constexpr size_t kMaxFanOut = 16;
constexpr size_t kMaxPeerCount = 3;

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

Redirect HotBlockTracker::AddReader(BlockSlice slice, size_t size, NodeId reader, TimePoint now) {
  const uint64_t key = hash_value(slice);
  std::vector<NodeId>& readers = GetReaders(key, now);
  // The reader has evicted the slice, or lost the response. Its old peers may have too.
  if (std::ranges::find(readers, reader) != readers.end()) readers.clear();
  Redirect redirect{.rank = static_cast<uint32_t>(readers.size())};
  const size_t direct_count =
      std::clamp<size_t>(kUploadBytesPerSlice / std::max<size_t>(size, 1), 1, kMaxFanOut);
  if (readers.size() >= direct_count) {
    // The phase spreads the extra children over the readers, whose order is similar for each slice.
    const double phase = static_cast<double>(key >> 56) / 256;
    const auto parent_index =
        static_cast<size_t>((static_cast<double>(readers.size() - direct_count) + phase) /
                            (kGrowthFactor * static_cast<double>(direct_count)));
    redirect.peers.push_back(readers[parent_index]);
    // The latest readers have no children yet, and are the least likely to have evicted the slice.
    for (size_t i = readers.size(); i-- > 0 && redirect.peers.size() < kMaxPeerCount;) {
      if (i != parent_index) redirect.peers.push_back(readers[i]);
    }
  }
  readers.push_back(reader);
  return redirect;
}

}  // namespace wutong::block
