#include "fuse_linux/connection/page_dropper.h"

namespace wutong::fuse {

std::future<void> DropPagesInThread(int device_fd, std::vector<FuseNodeId> nodes) {
  return std::async(std::launch::async, [device_fd, nodes = std::move(nodes)] {
    // This thread can survive SIGKILL, and must then not keep the pipe of StartConnectionAborter.
    CHECK(close_range(device_fd + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0);
    close_range(STDERR_FILENO + 1, device_fd - 1, 0);
    for (const FuseNodeId node : nodes) InvalidateInode(device_fd, node, /*offset=*/0);
  });
}

void PageDropper::StartDrops(const std::vector<FuseNodeId>& nodes) {
  for (const FuseNodeId node : nodes) {
    const std::scoped_lock lock(mutex_);
    RemoveEndedDrops();
    if (is_stopped_ || drops_.size() == kMaxThreadCount) return;
    if (!drops_.contains(node))
      (drops_[node] = DropPagesInThread(device_fd_, {node})).wait_for(1ms);
  }
}

void PageDropper::CompleteDrops(const std::vector<FuseNodeId>& nodes, Device& device) {
  is_stopped_ = true;
  const std::scoped_lock lock(mutex_);
  drops_[FuseNodeId::kNone] = DropPagesInThread(device_fd_, nodes);
  for (; !drops_.empty(); RemoveEndedDrops()) device.FailNextRequest();
}

void PageDropper::RemoveEndedDrops() {
  std::erase_if(drops_, [](const auto& drop) {
    return drop.second.wait_for(0ns) == std::future_status::ready;
  });
}

}  // namespace wutong::fuse
