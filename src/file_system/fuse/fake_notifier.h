#pragma once

#include <vector>

#include "fuse/notifier.h"

namespace wutong::fuse {

// For tests: records notifications. A batch stays blocked until CompleteBatches.
struct FakeNotifier final : Notifier {
  bool HasInode(fs::InodeNumber /*inode*/) override { return has_inode; }
  bool InvalidateAttributes(fs::InodeNumber inode) override {
    invalidated_inodes.push_back(inode);
    return has_inode;
  }
  bool InvalidateAllEntries() override {
    epoch += supports_epoch ? 1 : 0;
    return supports_epoch;
  }
  bool IsOwnThread(uint32_t /*thread_id*/) override { return false; }
  bool SupportsExpiry() const override { return supports_expiry; }
  void SubmitBatch(std::shared_ptr<NotificationBatch> batch) override { batches.push_back(batch); }

  void CompleteBatches() {
    for (const auto& batch : batches) {
      batch->is_complete = true;
      batch->completed.NotifyAll();
    }
  }

  bool has_inode = true;
  bool supports_epoch = false;
  bool supports_expiry = true;
  int epoch = 0;
  std::vector<fs::InodeNumber> invalidated_inodes;
  std::vector<std::shared_ptr<NotificationBatch>> batches;
};

}  // namespace wutong::fuse
