#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "fs/file_system.h"
#include "runtime/sync.h"

namespace wutong::fuse {

// Notifications that can block behind a request in progress.
struct NotificationBatch {
  struct Name {
    std::string name;
    // Keeps the kernel's entry and only ends its timeout. Dropping a directory's entry would detach
    // the mounts below it and make getcwd(3) fail in it.
    bool expires_only = false;
  };

  fs::InodeNumber inode = 0;
  std::vector<Name> names;  // Entries of `inode`. If empty, its pages are invalidated instead:
  uint64_t offset = 0;      // those from this offset,
  uint64_t length = 0;      // for this length, or with 0 to the end.
  uint64_t min_size =
      0;  // If set, the kernel's size is raised to this first, and only a `length` is invalidated.
  bool refreshes = false;  // If set, nothing is invalidated: the kernel requests the attributes.
  std::atomic<bool> is_cancelled = false;
  bool is_awaited = false;  // Without it, a batch without names need not be marked complete.

  // Used on the event loop only.
  bool is_complete = false;
  Condition completed;
};

// Sends invalidations to the kernel. No call blocks.
class Notifier {
 public:
  virtual ~Notifier() = default;

  virtual bool HasInode(fs::InodeNumber inode) = 0;
  // Returns false if the kernel does not have the inode.
  virtual bool InvalidateAttributes(fs::InodeNumber inode) = 0;
  // Invalidates every entry of the mount. Returns false before Linux 6.16, or if that would detach
  // another mount.
  virtual bool InvalidateAllEntries() = 0;
  // Whether a request of this thread belongs to a batch that `refreshes`.
  virtual bool IsOwnThread(uint32_t thread_id) = 0;
  virtual bool SupportsExpiry() const = 0;
  virtual void SubmitBatch(std::shared_ptr<NotificationBatch> batch) = 0;

  // Submits `batch`, and returns when it is complete.
  Task<> RunBatch(std::shared_ptr<NotificationBatch> batch) {
    batch->is_awaited = true;
    SubmitBatch(batch);
    while (!batch->is_complete) co_await batch->completed.Wait();
  }
};

}  // namespace wutong::fuse
