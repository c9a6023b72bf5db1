#pragma once

#include <sys/uio.h>

#include <span>

#include "fuse/policy/inode_table.h"

namespace wutong::fuse {

struct KernelFeatures {
  bool supports_entry_expiry = false;
  bool supports_direct_mappings = false;  // A handle that bypasses the page cache can be mapped.
  // A LOOKUP that revalidates an entry has the name that the entry has when the request is read.
  bool reads_lookup_names_late = false;
  bool sends_syncfs = false;
  bool sends_fuseblk_syncfs = false;  // See SyncMount.
};

// A kernel inode whose attributes the node sets or reads.
struct RefreshTarget {
  explicit RefreshTarget(const KernelInode& inode)
      : node(inode.GetNode()),
        serial_number(inode.GetAttributes().serial_number),
        size(inode.GetAttributes().status.size),
        reader_ids(inode.ListReaders()) {}

  FuseNodeId node;
  uint64_t serial_number;
  uint64_t size;
  // A node that may not open an inode by its id uses a descriptor of these threads.
  std::vector<ThreadId> reader_ids;
};

// The two fields of one timeout in a reply.
struct TimeoutFields {
  uint64_t* seconds = nullptr;
  uint32_t* nanoseconds = nullptr;
};

// What the handlers of one mount send to the kernel or learn about its caches. LinuxKernel is the
// real one, and the simulation has a model. No call blocks the event loop. A task that is started
// after the connection has ended completes at once.
class KernelConnection {
 public:
  virtual ~KernelConnection() = default;

  virtual const KernelFeatures& GetFeatures() const = 0;

  // Returns false if the kernel did not receive the reply.
  virtual bool SendReply(uint64_t unique, int posix_errno, std::span<const iovec> segments) = 0;
  // Sends the data of a READ, possibly from another thread, so later messages can overtake it.
  // There must be fewer than IOV_MAX `pieces`.
  virtual Task<> SendLargeReply(uint64_t unique, std::vector<Buffer> pieces) = 0;
  // Zeroes the fields if the next reply is sent after `cutoff`, even if this process is paused.
  virtual void GuardTimeouts(TimePoint cutoff, TimeoutFields attribute_timeout,
                             TimeoutFields entry_timeout) = 0;
  // Between these calls, the attributes of `node` are invalidated if the latest `cutoff` passes,
  // even if this process is paused.
  virtual GrantSlot AddGrant(FuseNodeId node) = 0;
  virtual void RemoveGrant(GrantSlot slot) = 0;
  // Between these calls, the pages of `node` are dropped if the lease or the connection ends, even
  // if this process is paused or killed.
  virtual GrantSlot AddOpenFile(FuseNodeId node) = 0;
  virtual void RemoveOpenFile(GrantSlot slot) = 0;

  // Appends a FUSE_NOTIFY_REPLY whose `unique` is `marker` to the queue of requests. Returns false
  // if the kernel does not have the regular file `node`. See QueueBarrier::ReadCachedBytes.
  virtual bool QueueMarker(FuseNodeId node, uint64_t marker, uint64_t offset, uint32_t size) = 0;

  // The next two wait for a thread that is evicting the inode, which includes freeing its pages.
  virtual bool HasInode(FuseNodeId node) = 0;
  // Also discards every LOOKUP and GETATTR reply for the inode that is not applied yet. Returns
  // false if the kernel does not have the inode.
  virtual bool InvalidateAttributes(FuseNodeId node) = 0;
  // The same, for a closed file that may have many pages.
  virtual Task<> InvalidateLargeFile(FuseNodeId node) = 0;
  // Answers the RELEASE of such a file. The thread that sends the reply may have to evict the
  // inode.
  virtual Task<> ReleaseLargeFile(uint64_t unique) = 0;
  // Invalidates the attributes, and then writes back and drops pages. A `size` of 0 extends to the
  // end of the file. Waits for the READ and WRITE requests of those pages.
  virtual Task<> DropPages(FuseNodeId node, uint64_t offset, uint64_t size) = 0;
  // Call for each handle that permits a writable shared mapping. While a file has one, the node can
  // keep its own descriptor of the file. See AnswerWriteBackRequest.
  virtual void AddMappableHandle(FuseNodeId node) = 0;
  virtual void RemoveMappableHandle(FuseNodeId node) = 0;
  // Opens that descriptor. Otherwise the first WriteBackPages does, which breaks the file's lease.
  virtual Task<> PrepareWriteBack(FuseNodeId node) = 0;
  // Writes the dirty pages back and keeps them, or returns false if the file cannot be opened. Only
  // with `locks_inode`, which takes the inode's kernel lock, have the WRITE requests been answered.
  virtual Task<bool> WriteBackPages(FuseNodeId node, bool locks_inode) = 0;
  virtual bool IsWriteBackThread(uint32_t pid) const = 0;
  // Ends the timeouts of `names`, or without `supports_entry_expiry` drops their entries. Waits for
  // the kernel's lock on `directory`.
  virtual Task<> ExpireEntries(FuseNodeId directory, std::vector<std::string> names) = 0;
  // Makes the kernel send a GETATTR, and returns the mode, owner, link count and size that the
  // kernel has afterwards. Returns nullopt if it does not have the inode. So does a node that
  // cannot open it, which only raises the size of a regular file.
  virtual Task<std::optional<fs::InodeStatus>> RefreshAttributes(RefreshTarget target) = 0;
  // The same, but it starts however many page drops are blocked. The kernel sets the size first,
  // and then waits for the READ requests of the file's pages.
  virtual Task<> RefreshSize(RefreshTarget target) = 0;
  // Returns the kernel's size without a request for it, or nullopt where RefreshAttributes would.
  virtual Task<std::optional<uint64_t>> ReadCachedSize(RefreshTarget target) = 0;
  // Makes the kernel send a REMOVEXATTR, for which it takes the inode's lock. Returns after the
  // reply, or at once if that is impossible. The thread has the file `serial_number` open.
  virtual Task<> ProbeInodeLock(FuseNodeId node, ThreadId thread_id, uint64_t serial_number) = 0;
  // Makes the kernel walk `path`, which starts with a slash at the root of the mount, and send a
  // GETATTR for that directory.
  virtual Task<> LookUpPath(std::string path) = 0;
  // Whether a request of this thread belongs to RefreshAttributes or ProbeInodeLock.
  virtual bool IsOwnThread(uint32_t pid) const = 0;
};

}  // namespace wutong::fuse
