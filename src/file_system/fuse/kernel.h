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
  bool sends_fuseblk_syncfs = false;  // See SyncMount.
};

// The data of a write(2) or writev(2).
struct WriteSize {
  uint64_t byte_count = 0;
  uint64_t segment_count = 0;  // 0 if the call is unknown.
};

// Memory of a caller that receives the `size` bytes from `data_offset` on of a READ's reply.
struct MappedBuffer {
  uint64_t address = 0;
  size_t data_offset = 0;
  size_t size = 0;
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
  // Whether a request of this thread belongs to RefreshAttributes or ProbeInodeLock.
  virtual bool IsOwnThread(uint32_t pid) const = 0;

  // These two cover the processes that the node may inspect.
  virtual Task<std::set<FuseNodeId>> ListWorkingDirectories() = 0;
  virtual Task<UsedNodes> ListUsedNodes() = 0;

  // Converts the `pid` of a request.
  virtual ThreadId GetThreadId(uint32_t pid) const = 0;
  // Returns the id of the thread's process, or `thread_id` if it is invisible or has exited.
  virtual ThreadId FindProcessId(ThreadId thread_id) const = 0;
  virtual Task<std::vector<ThreadState>> ReadThreadStates(std::vector<ThreadId> thread_ids) = 0;
  // The same, and reports the threads that sleep in a cached read of the file `serial_number`.
  virtual Task<std::vector<ThreadState>> ReadReaderStates(std::vector<ThreadId> thread_ids,
                                                          uint64_t serial_number) = 0;
  // Whether one of the threads is being killed or has exited, or a process that is being killed has
  // a writable descriptor of the file `serial_number`. Invisible threads do not count.
  virtual Task<bool> HasEndedMapper(std::vector<ThreadId> thread_ids, uint64_t serial_number) = 0;
  // The remaining methods require that the threads wait for a reply.
  virtual Task<SystemCall> ReadSystemCall(ThreadId thread_id) = 0;
  // Whether `name` is the last name of the path that the thread's rmdir(2) removes or its rename(2)
  // replaces, and no mount is on or below an entry of that name.
  virtual Task<bool> IsRemovingUnmountedName(ThreadId thread_id, std::string name) = 0;
  // Returns that path, or an empty string.
  virtual Task<std::string> ReadRemovedPath(ThreadId thread_id) = 0;
  // See fuse/linux/procfs/mapped_buffers.h for these three.
  virtual Task<std::optional<std::vector<MappedBuffer>>> FindMappedBuffers(ThreadId thread_id,
                                                                           uint64_t serial_number,
                                                                           uint64_t offset,
                                                                           size_t size) = 0;
  virtual Task<bool> WriteMappedBuffers(ThreadId thread_id, std::vector<MappedBuffer> buffers,
                                        Buffer data) = 0;
  virtual Task<Buffer> ReadWrittenBytes(ThreadId thread_id, uint64_t serial_number, uint64_t offset,
                                        size_t size) = 0;
  virtual Task<WriteCall> ReadWriteCall(ThreadId thread_id) = 0;
  virtual Task<WriteSize> ReadWriteSize(ThreadId thread_id) = 0;
  virtual Task<std::optional<fs::Privileges>> ReadPrivileges(ThreadId thread_id) = 0;
  // Whether the sender of a FLUSH is exiting with a signal or a nonzero status.
  virtual Task<bool> IsThreadFailing(uint32_t pid) = 0;
  virtual Task<std::vector<ThreadId>> SelectKilledThreads(std::vector<ThreadId> thread_ids) = 0;
};

}  // namespace wutong::fuse
