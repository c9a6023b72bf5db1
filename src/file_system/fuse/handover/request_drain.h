#pragma once

#include "fuse/dispatcher.h"

namespace wutong::fuse {

bool IsWriteBack(const DeviceMessage& message);
// Returns the first and the end offset of the pages that can be locked until the reply.
std::optional<std::pair<uint64_t, uint64_t>> FindLockedPages(const DeviceMessage& message);

// Brings a connection to a state in which another process can continue it: no handler runs, the
// kernel has applied every reply and has no grant, and no open file has a page. Later
// requests are *deferred*: read, but not dispatched. See docs/restarts.md#the-drain.
class RequestDrain {
 public:
  // `dispatch` takes each request of a program that is not deferred any longer.
  RequestDrain(RequestDispatcher& dispatcher, std::function<void(DeviceMessage)> dispatch)
      : dispatcher_(dispatcher), dispatch_(std::move(dispatch)) {}

  // Takes each message that the node's own threads have not caused.
  void HandleMessage(DeviceMessage message);
  // Drops the pages of all open files once, and defers nothing.
  void StartPageDrops();
  bool IsDroppingPages() const { return !page_drops_.IsEmpty(); }
  // Starts to defer requests. Poll it until it returns nullopt; until then it returns what it waits
  // for. `has_busy_worker`: a call of KernelConnection is in progress.
  std::optional<std::string> AdvanceDrain(bool has_busy_worker);
  // Dispatches the deferred requests, and all later ones.
  void ResumeRequests();
  bool IsDeferring() const { return is_deferring_; }
  // In the order in which they must be dispatched.
  std::vector<DeviceMessage> TakeDeferredMessages() { return std::exchange(deferred_, {}); }

 private:
  bool MustDispatch(const DeviceMessage& message) const;
  bool MayBlockPageDrop(const DeviceMessage& message) const;
  void DispatchMessage(DeviceMessage message);
  void DispatchDeferred(const std::function<bool(const DeviceMessage&)>& is_selected);
  void DispatchRound();
  void DeferLockWait(DeviceMessage message);
  // Returns an obstacle that can wait for a deferred request.
  std::optional<std::string> FindBlockedWork(bool has_busy_worker);
  std::vector<InodePointer> ListFilesWithPages() const;
  // Returns whether it has started a drop.
  bool DropRemainingPages();
  Task<> DropPages(InodePointer record, uint64_t offset, uint64_t size);
  std::optional<std::string> EndGrants();

  RequestDispatcher& dispatcher_;
  HandlerContext& context_ = dispatcher_.GetContext();
  const std::function<void(DeviceMessage)> dispatch_;
  bool is_deferring_ = false;
  std::vector<DeviceMessage> deferred_;
  std::set<FuseNodeId> dropped_nodes_;  // No request has filled their pages since their drop began.
  std::map<FuseNodeId, int> running_drop_counts_;
  std::set<uint64_t> skipped_uniques_;  // Of the deferred requests whose pages the drops omit.
  std::optional<TimePoint> round_time_;
  int round_count_ = 0;
  TaskScope call_waits_{context_.loop};
  TaskScope page_drops_{context_.loop};
};

}  // namespace wutong::fuse
