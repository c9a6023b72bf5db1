#pragma once

#include <memory>

#include "lock_testing/model_owner.h"

namespace wutong::lock {

// Random acquisitions, writes, reads, scans, releases and cancellations on a few locks. The owners
// record violations. Must outlive its workers.
class RandomLockWorkload {
 public:
  // Uses the groups `i * group_stride` for i below `group_count`.
  explicit RandomLockWorkload(GroupId group_count, GroupId group_stride = 1)
      : group_count_(group_count), group_stride_(group_stride) {}

  void StartWorkers(TaskScope& scope, ModelOwner& owner);
  // Each worker ends after its current operation.
  void Stop() { is_stopping_ = true; }
  bool IsRunning() const { return worker_token_.use_count() > 1; }
  int GetOperationCount() const { return operation_count_; }

  // Never completes if a master records a right of which its client does not know.
  Task<> AcquireEveryLock(ModelOwner& owner) const;

 private:
  BlockNumber GenerateName(EventLoop& loop) const;
  Task<> RunLockedOperation(EventLoop& loop, ModelOwner& owner) const;
  Task<> RunWorker(EventLoop& loop, ModelOwner& owner, std::shared_ptr<int> token);

  GroupId group_count_;
  GroupId group_stride_;
  std::shared_ptr<int> worker_token_ = std::make_shared<int>();  // Each worker has a copy.
  bool is_stopping_ = false;
  int operation_count_ = 0;
};

}  // namespace wutong::lock
