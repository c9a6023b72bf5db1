#pragma once

#include <sys/uio.h>

#include <span>

#include "fs/caller.h"
#include "fuse/policy/inode_table.h"

namespace wutong::fuse {

struct KernelFeatures {
  bool supports_entry_expiry = false;
  bool supports_direct_mappings = false;  // A handle that bypasses the page cache can be mapped.
  // A LOOKUP that revalidates an entry has the name that the entry has when the request is read.
  bool reads_lookup_names_late = false;
  bool sends_syncfs = false;
};

// The data of a write(2) or writev(2).
struct WriteSize {
  uint64_t byte_count = 0;
  uint64_t segment_count = 0;  // 0 if the call is unknown.
};

// The two fields of one timeout in a reply.
struct TimeoutFields {
  uint64_t* seconds = nullptr;
  uint32_t* nanoseconds = nullptr;
};

// All that the handlers of one mount do to the kernel or learn from it. LinuxKernel is the real
// one, and the simulation has a model. No call blocks the event loop. A task that is started after
// the connection has ended completes at once.
class Kernel {
 public:
  virtual ~Kernel() = default;

  virtual const KernelFeatures& GetFeatures() const = 0;

  // Returns false if the kernel did not receive the reply.
  virtual bool SendReply(uint64_t unique, int posix_errno, std::span<const iovec> segments) = 0;
  // Zeroes the fields if the next reply is sent after `cutoff`, even if this process is paused.
  virtual void GuardTimeouts(TimePoint cutoff, TimeoutFields attribute_timeout,
                             TimeoutFields entry_timeout) = 0;
  // Between these calls, the attributes of `node` are invalidated if the latest `cutoff` passes,
  // even if this process is paused.
  virtual GrantSlot AddGrant(FuseNodeId node) = 0;
  virtual void RemoveGrant(GrantSlot slot) = 0;

  // Appends a FUSE_NOTIFY_REPLY whose `unique` is `marker` to the queue of requests. Returns false
  // if the kernel does not have the regular file `node`.
  virtual bool QueueMarker(FuseNodeId node, uint64_t marker) = 0;

  virtual bool HasInode(FuseNodeId node) = 0;
  // Also discards every LOOKUP and GETATTR reply for the inode that is not applied yet. Returns
  // false if the kernel does not have the inode.
  virtual bool InvalidateAttributes(FuseNodeId node) = 0;
  // The same, and then writes back and drops pages. A `size` of 0 extends to the end of the file.
  // Waits for the READ and WRITE requests of those pages.
  virtual Task<> DropPages(FuseNodeId node, uint64_t offset, uint64_t size) = 0;
  // Ends the timeouts of `names`, or without `supports_entry_expiry` drops their entries. Waits for
  // the kernel's lock on `directory`.
  virtual Task<> ExpireEntries(FuseNodeId directory, std::vector<std::string> names) = 0;
  // Makes the kernel send a GETATTR, and returns the mode, owner, link count and size that the
  // kernel has afterwards. Returns nullopt if it does not have the inode. So does a node without
  // the privilege for this, which only raises the size of a regular file to `size`.
  virtual Task<std::optional<fs::InodeStatus>> RefreshAttributes(FuseNodeId node,
                                                                 uint64_t size) = 0;
  // The same, but it starts however many page drops are blocked. The kernel sets the size first,
  // and then waits for the READ requests of the file's pages.
  virtual Task<> RefreshSize(FuseNodeId node) = 0;
  // Returns the kernel's size without a request for it, or nullopt where RefreshAttributes would.
  virtual Task<std::optional<uint64_t>> ReadCachedSize(FuseNodeId node) = 0;
  // Makes the kernel send a REMOVEXATTR, for which it takes the inode's lock. Returns after the
  // reply, or at once if that is impossible. The thread has the file `serial_number` open.
  virtual Task<> ProbeInodeLock(FuseNodeId node, ThreadId thread_id, uint64_t serial_number) = 0;
  // Whether a request of this thread belongs to RefreshAttributes or ProbeInodeLock.
  virtual bool IsOwnThread(uint32_t pid) const = 0;

  // Converts the `pid` of a request.
  virtual ThreadId GetThreadId(uint32_t pid) const = 0;
  virtual Task<std::vector<ThreadState>> ReadThreadStates(std::vector<ThreadId> thread_ids) = 0;
  // The same, and reports the threads that sleep in a cached read of the file `serial_number`.
  virtual Task<std::vector<ThreadState>> ReadReaderStates(std::vector<ThreadId> thread_ids,
                                                          uint64_t serial_number) = 0;
  // The remaining methods require that the threads wait for a reply.
  virtual Task<SystemCall> ReadSystemCall(ThreadId thread_id) = 0;
  virtual Task<WriteCall> ReadWriteCall(ThreadId thread_id) = 0;
  virtual Task<WriteSize> ReadWriteSize(ThreadId thread_id) = 0;
  virtual Task<std::optional<fs::Privileges>> ReadPrivileges(ThreadId thread_id) = 0;
  // Whether the sender of a FLUSH is exiting with a signal or a nonzero status.
  virtual Task<bool> IsThreadFailing(uint32_t pid) = 0;
  virtual Task<std::vector<ThreadId>> SelectKilledThreads(std::vector<ThreadId> thread_ids) = 0;
};

}  // namespace wutong::fuse
