#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <string>

#include "fs/file_system.h"
#include "fuse/kernel_inode_counter.h"
#include "fuse/notifier.h"
#include "fuse/process_status.h"
#include "fuse/reply_table.h"
#include "runtime/event_loop.h"

namespace wutong::fuse {

struct EntryKey {
  fs::InodeNumber parent = 0;
  std::string name;
  friend bool operator==(const EntryKey&, const EntryKey&) = default;
};

struct PendingReply {
  EntryKey key;               // Meaningful only with an `entry_timeout`.
  fs::InodeNumber inode = 0;  // 0 for an absent name.
  bool is_directory = false;
  Duration entry_timeout{};
  Duration attribute_timeout{};
  ReplyTable::SlotHandle watchdog_slot;
  bool is_being_invalidated = false;
};

// Whether a thread in `state` has applied its last reply, which may have made the kernel allocate
// `new_inode` (0 for none). Pass the same `progress` to every check of that reply.
bool HasAppliedReply(Notifier& notifier, const ThreadState& state, fs::InodeNumber new_inode,
                     ThreadProgress& progress);

// The replies with a timeout that the kernel may not have applied yet. The caller's own thread
// applies a reply, and starts its timeouts, when it next gets a CPU, which can take arbitrarily
// long. It has done so once it has sent another request, used some CPU time or gone to sleep,
// unless it sleeps for the memory of the reply's inode.
class PendingReplies {
 public:
  struct Options {
    ThreadStateReader read_thread_state;
    // Called when a reply's timeouts may start as late as now, more than kReplyDeliveryMargin after
    // it was sent. It must not add or remove replies.
    std::function<void(PendingReply&)> extend_timeouts;
  };
  using Filter = std::function<bool(const PendingReply&)>;

  PendingReplies(EventLoop& loop, Notifier& notifier, Options options)
      : loop_(loop), notifier_(notifier), options_(std::move(options)) {}

  void RecordReply(uint32_t thread_id, PendingReply reply);
  // Call for a request that its thread waits for, which proves that the previous one has ended.
  void RecordRequest(uint32_t thread_id);
  // These two follow the kernel's references to `inode`.
  void RecordLookup(fs::InodeNumber inode) { kernel_inodes_.RecordLookup(inode); }
  void RecordForget(fs::InodeNumber inode, uint64_t lookup_count);
  // Follows the kernel, which applies a reply to its entry under the entry's new name.
  void RecordRename(const fs::RenameRequest& request);

  // Whether a reply for `inode` was pending when last checked, or its thread was waiting for a
  // page, which it may then truncate. Makes no system call.
  bool HasReply(fs::InodeNumber inode) const;
  // Checks the threads of the replies that match `filter`, and returns whether any is pending.
  bool CheckReplies(const Filter& filter);
  bool CheckInodeReplies(fs::InodeNumber inode) {
    return CheckReplies([inode](const PendingReply& reply) { return reply.inode == inode; });
  }
  // Calls `extend_timeouts` for every reply that is late.
  void ExtendTimeouts();
  // Returns when no entry that matches `filter` can still be applied. If a thread stays without a
  // CPU, this invalidates every entry of the mount instead where the kernel can.
  Task<> WaitForEntries(Filter filter);
  // Returns false if the kernel cannot, or if the next callers would spend more than `max_duration`
  // on dropping its cached inodes.
  bool InvalidateAllEntries(Duration max_duration);
  bool HasThreadRun(uint32_t thread_id, ThreadProgress& progress) const {
    return progress.HasRun(options_.read_thread_state(thread_id));
  }
  // Checks all replies periodically while there are any.
  Task<> RunChecks();

 private:
  struct Record {
    PendingReply reply;
    TimePoint send_time;
    fs::InodeNumber new_inode = 0;  // `reply.inode`, until the kernel forgets it.
    ThreadProgress progress;
  };

  void ExtendIfLate(Record& record) const;

  EventLoop& loop_;
  Notifier& notifier_;
  KernelInodeCounter kernel_inodes_;
  Options options_;
  boost::unordered_flat_map<uint32_t, Record> records_;  // By thread id.
  Condition reply_added_;
};

}  // namespace wutong::fuse
