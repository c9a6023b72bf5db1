#pragma once

#include <functional>

#include "fs/file_system.h"
#include "fuse/directory_nodes.h"
#include "fuse/entry_tracker.h"
#include "fuse/inode_tracker.h"
#include "fuse/local_changes.h"
#include "fuse/page_checksums.h"
#include "fuse/request.h"
#include "fuse/shared_memory_files.h"
#include "fuse/timeout_guard.h"
#include "fuse/watchdog.h"

namespace wutong::fuse {

// Sends the replies that the kernel caches, and records them. Call it without suspending after the
// FileSystem call that produced the value. Each method returns false if the reply was dropped.
class Responder {
 public:
  Responder(fs::FileSystem& file_system, EntryTracker& entries, InodeTracker& inodes,
            PageTracker& pages, PendingReplies& replies, DirectoryNodes& nodes, TimeoutGuard& guard,
            Watchdog& watchdog)
      : file_system_(file_system),
        entries_(entries),
        inodes_(inodes),
        pages_(pages),
        replies_(replies),
        nodes_(nodes),
        guard_(guard),
        watchdog_(watchdog) {}

  // Returns `attributes`, or newer ones, when the kernel may be given them.
  Task<Result<fs::Attributes>> PrepareAttributes(fs::Attributes attributes);
  // Gives the kernel the size of an open file that has grown, in a way that it cannot discard.
  // After an error, the caller's next request for the attributes fails too.
  Task<Result<>> UpdateSize(fs::InodeNumber inode);
  // `key.parent` is the request's node. `opened` is set for CREATE.
  bool SendEntry(Request& request, const EntryKey& key, fs::Entry entry,
                 const fuse_open_out* opened = nullptr);
  bool SendAttributes(Request& request, fs::Attributes attributes);

  SharedMemoryFiles& GetSharedMemoryFiles() { return shared_memory_files_; }

 private:
  // Keeps the timeouts within the lease. The result must last until the kernel has applied them.
  ReplyTable::SlotHandle BeginReply(const Request& request, fs::InodeNumber inode,
                                    TimeoutGuard::Fields attribute_timeout,
                                    TimeoutGuard::Fields entry_timeout);
  Duration ChooseAttributeTimeout(const Request& request, const fs::Attributes& attributes);

  fs::FileSystem& file_system_;
  EntryTracker& entries_;
  InodeTracker& inodes_;
  PageTracker& pages_;
  PendingReplies& replies_;
  DirectoryNodes& nodes_;
  TimeoutGuard& guard_;
  Watchdog& watchdog_;
  SharedMemoryFiles shared_memory_files_;
};

// What the request handlers share.
struct HandlerContext {
  EventLoop& loop;
  fs::FileSystem& file_system;
  EntryTracker& entries;
  InodeTracker& inodes;
  PageTracker& pages;
  PageChecksums& checksums;
  ReaderThreads& readers;
  Responder& responder;
  DirectoryNodes& nodes;
  LocalChanges& changes;
  // Whether a request in progress holds the kernel lock of a directory's node.
  std::function<bool(FuseNodeId)> is_directory_busy;
};

}  // namespace wutong::fuse
