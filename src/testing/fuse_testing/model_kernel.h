// A model of Linux's fs/fuse for the simulation. Like Linux, it queues requests, applies each reply
// in its caller's thread after any delay, discards the replies that a change of the inode has
// overtaken, and blocks notifications behind the locks of calls in progress.
#pragma once

#include <deque>
#include <map>

#include "base/concatenate_buffers.h"
#include "fuse/kernel_connection.h"
#include "fuse/message.h"
#include "fuse/process_inspector.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

struct ModelInode;

struct ModelEntry {
  std::weak_ptr<ModelInode> parent;
  std::string name;
  std::shared_ptr<ModelInode> inode;  // Null for an absent name.
  TimePoint expiry = TimePoint::min();
};

struct ModelPage {
  std::string bytes;
  Event filled;  // The page is locked until then.
};

struct ModelInode {
  static constexpr int64_t kExclusive = 1000;  // The count of `lock` that a writer takes.

  FuseNodeId node;
  fuse_attr attributes{};
  uint64_t version = 0;
  uint64_t lookup_count = 0;
  TimePoint expiry = TimePoint::min();
  bool has_invalid_size = false;  // And times. The permissions stay valid until `expiry`.
  bool is_truncating = false;
  bool is_removed = false;  // Of a directory.
  Semaphore lock{kExclusive};
  std::weak_ptr<ModelEntry> entry;  // Of a directory.
  std::map<std::string, std::shared_ptr<ModelEntry>> children;
  std::map<uint64_t, std::shared_ptr<ModelPage>> pages;  // By offset.
};

class ModelKernel final : public KernelConnection, public ProcessInspector {
 public:
  struct Thread {
    uint32_t pid = 0;
    uint32_t uid = 0;
    ThreadState state;
    SystemCall system_call = SystemCall::kUnknown;
    WriteSize write_size;
    std::string removed_name;  // Empty if the node cannot read the paths of `system_call`.
    std::string removed_parent_path;
    bool is_kernel_thread = false;
    std::string created_path;        // Of an open with O_CREAT, or the target of a rename.
    bool has_idle_priority = false;  // It gets CPU time only from BoostThreads.
  };
  using InodePointer = std::shared_ptr<ModelInode>;

  explicit ModelKernel(EventLoop& loop, KernelFeatures features = {true, true});
  ~ModelKernel() override;

  void SetReceiver(std::function<void(DeviceMessage)> receiver) { receiver_ = std::move(receiver); }
  EventLoop& GetLoop() const { return loop_; }
  const InodePointer& GetRoot() const { return root_; }
  Semaphore& GetRenameLock() { return rename_lock_; }
  // From now on, every step takes the same short time.
  void DisableDelaysAndEvictions() { is_quiet_ = true; }
  // WriteBackPages then waits, as for the holder of a lease on its file.
  void SetWriteBacksStalled(bool is_stalled) { are_write_backs_stalled_ = is_stalled; }
  Thread& AddThread(uint32_t uid);
  void AddWorkingDirectory(FuseNodeId node) { working_directories_.insert(node); }

  // The thread stays runnable without a CPU: mostly for microseconds, and rarely for over a
  // timeout.
  Task<> PreemptThread(Thread& thread);
  // Returns the reply, as soon as it is written.
  Task<Result<std::string>> SendRequest(Thread& thread, uint32_t opcode, FuseNodeId node,
                                        std::string arguments, std::string data = {});
  // For a background request, whose reply is ignored.
  void QueueRequest(uint32_t opcode, FuseNodeId node, std::string arguments, std::string data);
  // The number of further requests that the node reads. The others stay queued.
  void SetDeliveryLimit(uint64_t request_count);
  uint64_t GetVersion() const { return version_; }
  void AdvanceVersion(ModelInode& inode) { inode.version = ++version_; }
  // fuse_iget, without the attributes.
  InodePointer AcquireInode(FuseNodeId node, const fuse_attr& attributes);
  void QueueForget(FuseNodeId node, uint64_t lookup_count);
  // fuse_change_attributes. `version` is GetVersion from before the request, or 0.
  Task<> ApplyAttributes(Thread& thread, ModelInode& inode, fuse_attr attributes, Duration timeout,
                         uint64_t version);
  // fuse_do_getattr. Returns the attributes of the reply, even if they were discarded.
  Task<Result<fuse_attr>> RequestAttributes(Thread& thread, ModelInode& inode,
                                            fuse_getattr_in arguments = {});
  TimePoint ComputeExpiry(Duration timeout) const;
  static Task<> DropInodePages(ModelInode& inode, uint64_t offset = 0, uint64_t size = 0);

  const KernelFeatures& GetFeatures() const override { return features_; }
  bool SendReply(uint64_t unique, int posix_errno, std::span<const iovec> segments) override;
  Task<> SendLargeReply(uint64_t unique, std::vector<Buffer> pieces) override {
    co_await Sleep(DrawDelay());
    SendReply(unique, 0, {{MakeByteSegment(ConcatenateBuffers(pieces).GetView())}});
  }
  void GuardTimeouts(TimePoint cutoff, TimeoutFields attribute_timeout,
                     TimeoutFields entry_timeout) override;
  GrantSlot AddGrant(FuseNodeId /*node*/) override { return {}; }
  void RemoveGrant(GrantSlot /*slot*/) override {}
  GrantSlot AddOpenFile(FuseNodeId /*node*/) override { return {}; }
  void RemoveOpenFile(GrantSlot /*slot*/) override {}
  bool QueueMarker(FuseNodeId node, uint64_t marker, uint64_t offset, uint32_t size) override;
  bool HasInode(FuseNodeId node) override { return FindInode(node) != nullptr; }
  bool InvalidateAttributes(FuseNodeId node) override;
  Task<> InvalidateLargeFile(FuseNodeId node) override {
    co_await Sleep(DrawDelay());
    InvalidateAttributes(node);
  }
  Task<> ReleaseLargeFile(uint64_t unique) override {
    co_await Sleep(DrawDelay());
    SendReply(unique, 0, {});
  }
  Task<> DropPages(FuseNodeId node, uint64_t offset, uint64_t size) override;
  // The node cannot open a file of the model, so it drops the pages instead.
  void AddMappableHandle(FuseNodeId /*node*/) override {}
  void RemoveMappableHandle(FuseNodeId /*node*/) override {}
  Task<> PrepareWriteBack(FuseNodeId /*node*/) override { co_return; }
  Task<bool> WriteBackPages(FuseNodeId /*node*/, bool /*locks_inode*/) override {
    while (are_write_backs_stalled_) co_await Sleep(1ms);
    co_return false;
  }
  bool IsWriteBackThread(uint32_t /*pid*/) const override { return false; }
  Task<> ExpireEntries(FuseNodeId directory, std::vector<std::string> names) override;
  Task<std::optional<fs::InodeStatus>> RefreshAttributes(RefreshTarget target) override;
  Task<> RefreshSize(RefreshTarget target) override;
  Task<std::optional<uint64_t>> ReadCachedSize(RefreshTarget target) override;
  Task<> LookUpPath(std::string path) override;
  bool IsOwnThread(uint32_t pid) const override {
    return pid == kWorkerPid || path_walker_pids_.contains(pid);
  }
  Task<std::set<FuseNodeId>> ListWorkingDirectories() override { co_return working_directories_; }
  Task<std::set<FuseNodeId>> ListWorkingDirectoriesInBackground() override {
    return ListWorkingDirectories();
  }
  Task<std::vector<ThreadId>> ListRunnableThreads() override;
  Task<UsedNodes> ListUsedNodes() override { co_return UsedNodes{working_directories_, true}; }
  ThreadId GetThreadId(uint32_t pid) const override { return ThreadId{pid}; }
  // Descriptors are not modelled, so each known user keeps its own.
  Task<std::vector<FileUsers>> SelectFileUsers(std::vector<FileUsers> users,
                                               std::vector<ThreadId> /*candidate_ids*/) override {
    co_return users;
  }
  Task<std::vector<FileWriter>> FindFileWriters(std::set<FileIdentity> /*files*/) override {
    co_return {};
  }
  Task<std::vector<ThreadId>> ListAncestors(ThreadId thread_id) override {
    co_return std::vector{thread_id};
  }
  void TagLockHolder(ThreadId /*process_id*/) override {}
  bool IsGateway(ThreadId /*process_id*/) const override { return false; }
  bool IsKernelThread(ThreadId thread_id) const override {
    return threads_.at(std::to_underlying(thread_id)).is_kernel_thread;
  }
  ThreadId FindProcessId(ThreadId thread_id) const override { return thread_id; }
  bool IsThreadExiting(uint32_t /*pid*/) const override { return false; }
  bool IsThreadOfProcess(uint32_t pid, uint32_t process_id) const override {
    return pid == process_id;
  }
  Task<std::vector<ThreadState>> ReadThreadStates(std::vector<ThreadId> thread_ids) override;
  Task<std::vector<ThreadState>> ReadReaderStates(std::vector<ThreadId> thread_ids,
                                                  uint64_t /*serial_number*/) override {
    return ReadThreadStates(std::move(thread_ids));
  }
  Task<> BoostThreads(std::vector<ThreadId> thread_ids) override {
    for (const ThreadId id : thread_ids) {
      Thread& thread = threads_.at(std::to_underlying(id));
      if (thread.has_idle_priority) thread.state.cpu_time += 1ms;
    }
    co_return;
  }
  Task<SystemCall> ReadSystemCall(ThreadId thread_id) override;
  Task<bool> IsRemovingUnmountedName(ThreadId thread_id, std::string name) override {
    co_return threads_[std::to_underlying(thread_id)].removed_name == name;
  }
  Task<std::string> ReadCreatedPath(ThreadId thread_id) override {
    co_await Sleep(100us + DrawDelay());
    co_return threads_[std::to_underlying(thread_id)].created_path;
  }
  Task<std::string> ReadRemovedPath(ThreadId thread_id) override {
    const Thread& thread = threads_[std::to_underlying(thread_id)];
    co_return thread.removed_parent_path + '/' + thread.removed_name;
  }
  Task<std::optional<std::vector<MappedBuffer>>> FindMappedBuffers(ThreadId /*thread_id*/,
                                                                   uint64_t /*serial_number*/,
                                                                   uint64_t /*offset*/,
                                                                   size_t /*size*/) override {
    co_return std::vector<MappedBuffer>();
  }
  Task<bool> WriteMappedBuffers(ThreadId /*thread_id*/, std::vector<MappedBuffer> /*buffers*/,
                                Buffer /*data*/) override {
    co_return true;
  }
  Task<Buffer> ReadWrittenBytes(ThreadId /*thread_id*/, uint64_t /*serial_number*/,
                                uint64_t /*offset*/, size_t /*size*/) override {
    co_return Buffer();
  }
  Task<WriteCall> ReadWriteCall(ThreadId /*thread_id*/) override { co_return WriteCall::kWrite; }
  Task<WriteSize> ReadWriteSize(ThreadId thread_id) override {
    co_return threads_[std::to_underlying(thread_id)].write_size;
  }
  Task<std::optional<fs::Privileges>> ReadPrivileges(ThreadId /*thread_id*/) override {
    co_return fs::Privileges();
  }
  Task<> ProbeInodeLock(FuseNodeId node, ThreadId thread_id, uint64_t serial_number) override;
  Task<std::optional<uint64_t>> CountReadCalls(ThreadId /*thread_id*/,
                                               bool /*includes_other_threads*/) override {
    co_return std::nullopt;
  }
  Task<ExitFailure> ReadExitFailure(uint32_t /*pid*/) override { co_return ExitFailure::kNone; }
  Task<std::vector<ThreadId>> SelectKilledThreads(std::vector<ThreadId> /*thread_ids*/) override {
    co_return {};
  }

 private:
  static constexpr uint32_t kWorkerPid = 1;

  struct QueuedRequest {
    fuse_in_header header;
    std::string arguments;
    std::string data;
  };
  struct PendingRequest {
    Thread& thread;
    Result<std::string> reply;
    Event answered;
  };

  InodePointer FindInode(FuseNodeId node) const;
  Duration DrawDelay(bool may_starve = false);
  Task<> DeliverRequests();
  Task<> EvictEntries();

  EventLoop& loop_;
  KernelFeatures features_;
  std::function<void(DeviceMessage)> receiver_;
  bool is_quiet_ = false;
  bool are_write_backs_stalled_ = false;
  uint64_t version_ = 1;
  uint64_t last_unique_ = 0;
  uint64_t delivery_limit_ = UINT64_MAX;
  std::map<uint32_t, Thread> threads_;
  std::set<uint32_t> path_walker_pids_;  // The threads of LookUpPath.
  std::deque<QueuedRequest> queue_;
  Condition request_queued_;
  std::map<uint64_t, std::weak_ptr<PendingRequest>> pending_requests_;
  std::map<FuseNodeId, std::weak_ptr<ModelInode>> inodes_;
  std::set<FuseNodeId> working_directories_;
  Semaphore rename_lock_;
  InodePointer root_;
  TaskScope tasks_;
};

template <typename... Structs>
std::string EncodeArguments(const Structs&... values) {
  return (std::string() + ... +
          std::string(reinterpret_cast<const char*>(&values), sizeof(values)));
}

template <typename T>
T DecodeReply(std::string_view reply) {
  return ArgumentReader(reply).ReadStruct<T>();
}

}  // namespace wutong::fuse
