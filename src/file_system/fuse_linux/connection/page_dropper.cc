#include "fuse_linux/connection/page_dropper.h"

#include <deque>

namespace wutong::fuse {
namespace {

// Each blocked page takes at least one thread. The parts of ranges leave some for whole files.
constexpr size_t kMaxThreadCount = 1024;
constexpr size_t kMaxThreadCountForParts = 768;
constexpr uint64_t kPartsPerRange = 16;
// A drop that is only slow is split too, which does no harm.
constexpr Duration kBlockedDropTime = 300us;

bool HasEnded(const std::future<void>& drop, Duration timeout = 0ns) {
  return drop.wait_for(timeout) == std::future_status::ready;
}

}  // namespace

std::future<void> RunInDropThread(int device_fd, std::function<void()> function) {
  return std::async(std::launch::async, [device_fd, function = std::move(function)] {
    // This thread can survive SIGKILL, and must then not keep the pipe of StartConnectionAborter.
    CHECK(close_range(device_fd + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0);
    close_range(STDERR_FILENO + 1, device_fd - 1, 0);
    function();
  });
}

std::future<void> DropPagesInThread(int device_fd, std::vector<FuseNodeId> nodes) {
  return RunInDropThread(device_fd, [device_fd, nodes = std::move(nodes)] {
    for (const FuseNodeId node : nodes) InvalidateInode(device_fd, node, /*offset=*/0);
  });
}

// The largest ranges come first, so the pages that remain at the limit are near blocked ones.
void PageDropper::StartDrops(const std::vector<FuseNodeId>& nodes) {
  std::deque<PageRange> blocked_ranges;
  for (const FuseNodeId node : nodes) {
    if (StartDrop({node})) blocked_ranges.push_back({node});
  }
  for (; !blocked_ranges.empty(); blocked_ranges.pop_front()) {
    const PageRange range = blocked_ranges.front();
    const uint64_t part_size = std::max<uint64_t>(range.size / kPartsPerRange, Buffer::kPageSize);
    if (part_size == range.size || !IsDropRunning(range)) continue;
    for (uint64_t offset = range.offset; offset < range.offset + range.size; offset += part_size) {
      const PageRange part{range.node, offset, part_size};
      if (StartDrop(part)) blocked_ranges.push_back(part);
    }
  }
}

bool PageDropper::StartDrop(PageRange range) {
  const std::scoped_lock lock(mutex_);
  if (is_stopped_) return false;
  if (const auto drop = drops_.find(range); drop != drops_.end()) {
    if (!HasEnded(drop->second)) return true;
    drops_.erase(drop);
  }
  const size_t limit = range.size == fs::kMaxFileSize ? kMaxThreadCount : kMaxThreadCountForParts;
  if (drops_.size() >= limit) RemoveEndedDrops();
  if (drops_.size() >= limit) return false;
  std::future<void> drop = RunInDropThread(device_fd_, [fd = device_fd_, range] {
    InvalidateInode(fd, range.node, static_cast<int64_t>(range.offset),
                    static_cast<int64_t>(range.size));
  });
  if (HasEnded(drop, kBlockedDropTime)) return false;
  drops_[range] = std::move(drop);
  return true;
}

bool PageDropper::IsDropRunning(PageRange range) {
  const std::scoped_lock lock(mutex_);
  const auto drop = drops_.find(range);
  return drop != drops_.end() && !HasEnded(drop->second);
}

void PageDropper::CompleteDrops(const std::vector<FuseNodeId>& nodes, Device& device) {
  is_stopped_ = true;
  const std::scoped_lock lock(mutex_);
  drops_[PageRange()] = DropPagesInThread(device_fd_, nodes);
  for (; !drops_.empty(); RemoveEndedDrops()) device.FailNextRequest();
}

void PageDropper::RemoveEndedDrops() {
  std::erase_if(drops_, [](const auto& drop) { return HasEnded(drop.second); });
}

}  // namespace wutong::fuse
