#pragma once

#include <set>

#include "fuse/request.h"
#include "runtime/sync.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// Drops all pages of a file. The kernel does that in offset order, and blocks at a page that is
// being filled. While such a fill is stalled, further drops cover the rest of the file.
class PageDrops {
 public:
  // A READ that is waiting for FileSystem::Read. That call pins the file's lock, so its result
  // includes every change that a peer makes before it returns.
  struct Fill : IntrusiveListHook {
    Fill(PageDrops& drops, const Request& request, uint64_t offset, uint64_t size);

    const Request& request;
    uint64_t offset;
    uint64_t end_offset;
    bool was_skipped = false;  // A drop counts as complete without having removed these pages.
  };

  PageDrops(EventLoop& loop, KernelConnection& kernel) : loop_(loop), kernel_(kernel) {}

  // Returns when no drop that this call has started is running.
  Task<> DropAllPages(FuseNodeId node);
  // Returns when no page of `node` is older than the latest preceding call of DropAllPages.
  Task<> WaitForDrops(FuseNodeId node);

 private:
  // In the order of their starts. A drop leaves the list once the older pages are gone.
  struct Drop : IntrusiveListHook {
    Drop(FuseNodeId node, uint64_t number) : node(node), number(number) {}

    FuseNodeId node;
    uint64_t number;
  };

  Task<> SkipStalledFills(Drop& drop, TaskScope& partial_drops);
  // `ranges` has the start and end offsets of the pages to keep.
  Task<> DropOtherPages(Drop& drop, std::set<std::pair<uint64_t, uint64_t>> ranges);
  void CompleteDrop(Drop& drop);

  EventLoop& loop_;
  KernelConnection& kernel_;
  IntrusiveList<Fill> fills_;
  IntrusiveList<Drop> drops_;
  uint64_t drop_count_ = 0;
  Condition drop_completed_;
};

}  // namespace wutong::fuse
