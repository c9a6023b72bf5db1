// Sends single requests to a mounted node of a simulated cluster.
#pragma once

#include "fuse/dispatcher.h"
#include "fuse_testing/model_kernel.h"
#include "sim/fault_test_fixture.h"

namespace wutong::fuse {

using sim::GetErrno;
using sim::PathClient;

inline constexpr size_t kMountedNode = 0;
inline constexpr size_t kPeer = 1;

class ScriptedMount {
 public:
  ScriptedMount(EventLoop& loop, fs::FileSystem& file_system, KernelFeatures features)
      : file_system_(file_system), kernel_(loop, features) {
    ReplaceDispatcher();
  }
  ScriptedMount(const ScriptedMount&) = delete;
  ~ScriptedMount() { file_system_.SetKernelCache(nullptr); }

  ModelKernel& GetKernel() { return kernel_; }
  RequestDispatcher& GetDispatcher() { return *dispatcher_; }
  ConnectionState& GetState() { return state_; }
  // Requires that no request is in progress, and that no file is open.
  void ReplaceDispatcher() {
    dispatcher_ = std::make_unique<RequestDispatcher>(kernel_.GetLoop(), file_system_, kernel_,
                                                      kernel_, state_, statistics_);
    kernel_.SetReceiver(std::bind_front(&RequestDispatcher::DispatchMessage, dispatcher_.get()));
    file_system_.SetKernelCache(dispatcher_.get());
  }
  void PinInode(ModelKernel::InodePointer inode) { pinned_inodes_.push_back(std::move(inode)); }
  // Like Mount::Disconnect.
  void Disconnect() {
    file_system_.SetKernelCache(nullptr);
    dispatcher_->FailRequests();
  }

 private:
  fs::FileSystem& file_system_;
  RequestStatistics statistics_;
  ModelKernel kernel_;
  std::vector<ModelKernel::InodePointer> pinned_inodes_;
  ConnectionState state_;
  std::unique_ptr<RequestDispatcher> dispatcher_;
};

// One thread, which sends the requests of `system_call` for names in the root.
class ScriptedFarm : public sim::FaultTestFarm {
 public:
  explicit ScriptedFarm(SystemCall system_call, KernelFeatures features = {true, true},
                        size_t node_count = 3)
      : FaultTestFarm({.seed = 1, .node_count = node_count}),
        mount_(GetMachine(kMountedNode)
                   .Adopt(std::make_unique<ScriptedMount>(GetMachine(kMountedNode),
                                                          GetFileSystem(kMountedNode), features))),
        kernel_(mount_.GetKernel()),
        thread_(kernel_.AddThread(0)) {
    thread_.system_call = system_call;
    for (const char* path : {"/a", "/b"}) Call(kPeer, &PathClient::MakeDirectory, path);
  }

  Result<std::string> SendRequest(uint32_t opcode, std::string arguments,
                                  FuseNodeId node = FuseNodeId::kRoot) {
    return RunTask(kMountedNode, kernel_.SendRequest(thread_, opcode, node, std::move(arguments)));
  }
  Result<std::string> RequestAttributes(FuseNodeId node = FuseNodeId::kRoot) {
    return SendRequest(FUSE_GETATTR, EncodeArguments(fuse_getattr_in{}), node);
  }
  Result<fuse_entry_out> LookUpName(const std::string& name,
                                    FuseNodeId parent = FuseNodeId::kRoot) {
    const auto entry =
        DecodeReply<fuse_entry_out>(TRY(SendRequest(FUSE_LOOKUP, name + '\0', parent)));
    // The node repeats the invalidation of a directory until the kernel has its inode.
    if (S_ISDIR(entry.attr.mode))
      mount_.PinInode(kernel_.AcquireInode(FuseNodeId{entry.nodeid}, entry.attr));
    return entry;
  }
  // Both return the errno.
  int RenameEntry(const std::string& source, const std::string& target) {
    const std::string names = source + '\0' + target + '\0';
    return GetErrno(
        SendRequest(FUSE_RENAME, EncodeArguments(fuse_rename_in{fs::kRootInode}) + names));
  }
  int RemoveDirectory(const std::string& name) {
    return GetErrno(SendRequest(FUSE_RMDIR, name + '\0'));
  }

  ModelKernel& GetKernel() { return kernel_; }
  ScriptedMount& GetMount() { return mount_; }
  ModelKernel::Thread& GetThread() { return thread_; }
  void SetUser(uint32_t uid) { thread_.uid = uid; }
  void BlockThread() { thread_.state = {.is_blocked = true}; }
  // The mounted node learns of the move from a later lookup, as after a refresh that has timed out.
  void RenameOnPeer(const char* source, const char* target,
                    fs::RenameMode mode = fs::RenameMode::kReplace) {
    const ScopedRuleRemoval removal("peer_refresh");
    BlockThread();
    Call(kPeer, &PathClient::Rename, source, target, mode);
  }
  void ExchangeOnPeer() { RenameOnPeer("/a", "/b", fs::RenameMode::kExchange); }

 private:
  ScriptedMount& mount_;
  ModelKernel& kernel_;
  ModelKernel::Thread& thread_;
};

}  // namespace wutong::fuse
