#pragma once

#include <map>

#include "fs/caller.h"
#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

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

struct FileIdentity {
  uint64_t device = 0;         // st_dev. No other mount gets it while the file is open.
  uint64_t serial_number = 0;  // st_ino.
  friend auto operator<=>(const FileIdentity&, const FileIdentity&) = default;
};

// The processes that have one open file description.
struct FileUsers {
  FileIdentity file;
  std::vector<ThreadId> process_ids;
  bool may_be_inherited = false;   // Other processes count if they have the same description.
  std::optional<uint64_t> handle;  // Its `fh`. Unset if its mount has ended.
  // Its access mode. Both are false if that is unknown.
  bool is_readable = false;
  bool is_writable = false;
  bool includes_exited = false;  // Those of `process_ids` that are exiting or have exited count.
  // Threads that have since taken an exclusive flock on the file. A mapping that kept an earlier
  // lock would have blocked that, so the mappings of their processes do not count.
  std::vector<ThreadId> relocker_ids;
  bool is_gateway = false;  // See ProcessInspector::IsGateway.
};

// How the sender of a FLUSH is exiting. kNone includes an exit with status 0.
enum class ExitFailure : uint8_t { kNone, kNonzeroStatus, kSignal };

// A process that can store to a file through a shared mapping.
struct FileWriter {
  FileIdentity file;
  ThreadId process_id = ThreadId::kInvisible;
  bool is_mapping = false;  // Otherwise this stands for an O_RDWR descriptor.
};

// A scan of descriptors can wait for a request that waits for the scan.
inline constexpr Duration kDescriptorScanTimeout = 2s;

// What the handlers of one mount learn about the processes of the machine. LinuxProcessInspector is
// the real one, and the simulation has a model. No call blocks the event loop. A task that is
// started after the connection has ended completes at once.
class ProcessInspector {
 public:
  virtual ~ProcessInspector() = default;

  // These three cover the processes that the node may inspect.
  virtual Task<std::set<FuseNodeId>> ListWorkingDirectories() = 0;
  // The same, on a thread that no inspection of a caller waits for.
  virtual Task<std::set<FuseNodeId>> ListWorkingDirectoriesInBackground() = 0;
  virtual Task<UsedNodes> ListUsedNodes() = 0;
  // Includes those that sleep uninterruptibly, and omits the threads of the node.
  virtual Task<std::vector<ThreadId>> ListRunnableThreads() = 0;

  // Sets each `process_ids` to those among them and `candidate_ids` that may have the description.
  // Without a `handle`, it leaves none only if no process at all may have it. After a stall of
  // kDescriptorScanTimeout, it returns `users` unchanged.
  virtual Task<std::vector<FileUsers>> SelectFileUsers(std::vector<FileUsers> users,
                                                       std::vector<ThreadId> candidate_ids) = 0;
  // Returns the processes that have an O_RDWR descriptor or a writable shared mapping of one of
  // `files`, or none after such a stall.
  virtual Task<std::vector<FileWriter>> FindFileWriters(std::set<FileIdentity> files) = 0;
  // Returns the id of the thread's process, followed by those of its ancestors. Returns none once
  // the thread has been reaped.
  virtual Task<std::vector<ThreadId>> ListAncestors(ThreadId thread_id) = 0;
  // From now on, ListAncestors has this process also for its new descendants that become orphans.
  virtual void TagLockHolder(ThreadId process_id) = 0;
  // Whether the process is a file server for many clients. Its requests do not show the
  // client, so the loss of one client's lock fails only the locked file.
  virtual bool IsGateway(ThreadId process_id) const = 0;
  // True also if that is unknown.
  virtual bool IsKernelThread(ThreadId thread_id) const = 0;

  // Converts the `pid` of a request.
  virtual ThreadId GetThreadId(uint32_t pid) const = 0;
  // Returns the id of the thread's process, or `thread_id` if it is invisible or has exited.
  virtual ThreadId FindProcessId(ThreadId thread_id) const = 0;
  // These two take the `pid` of a request. Call the first before the reply to the thread's FLUSH.
  virtual bool IsThreadExiting(uint32_t pid) const = 0;
  virtual bool IsThreadOfProcess(uint32_t pid, uint32_t process_id) const = 0;
  bool IsMainThread(uint32_t pid) const { return IsThreadOfProcess(pid, pid); }
  virtual Task<std::vector<ThreadState>> ReadThreadStates(std::vector<ThreadId> thread_ids) = 0;
  // The same, and reports the threads that sleep in a cached read of the file `serial_number`.
  virtual Task<std::vector<ThreadState>> ReadReaderStates(std::vector<ThreadId> thread_ids,
                                                          uint64_t serial_number) = 0;
  // Gives runnable threads a CPU for a moment, however low their priority is. It may have no
  // effect.
  virtual Task<> BoostThreads(std::vector<ThreadId> thread_ids) = 0;
  // Returns the path of the thread's open(2) with O_CREAT, or the target of its rename(2). It is
  // empty in any other call, or if the thread does not sleep within a few milliseconds.
  virtual Task<std::string> ReadCreatedPath(ThreadId thread_id) = 0;
  // The remaining methods require that the threads wait for a reply.
  virtual Task<SystemCall> ReadSystemCall(ThreadId thread_id) = 0;
  // Whether `name` is the last name of the path that the thread's rmdir(2) removes or its rename(2)
  // replaces, and no mount is on or below an entry of that name.
  virtual Task<bool> IsRemovingUnmountedName(ThreadId thread_id, std::string name) = 0;
  // Returns that path, or an empty string.
  virtual Task<std::string> ReadRemovedPath(ThreadId thread_id) = 0;
  // See fuse_linux/procfs/mapped_buffers.h for these three.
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
  // Counts the calls of read(2) and its variants, on any descriptor.
  virtual Task<std::optional<uint64_t>> CountReadCalls(ThreadId thread_id,
                                                       bool includes_other_threads) = 0;
  virtual Task<ExitFailure> ReadExitFailure(uint32_t pid) = 0;
  virtual Task<std::vector<ThreadId>> SelectKilledThreads(std::vector<ThreadId> thread_ids) = 0;
};

}  // namespace wutong::fuse
