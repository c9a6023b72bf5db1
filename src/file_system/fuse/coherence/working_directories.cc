#include "fuse/coherence/working_directories.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "fuse/linux/procfs/process_files.h"

namespace wutong::fuse {
namespace {

// Lets the peer complete its change, and bounds the rate at which /proc is listed.
constexpr Duration kLookupDelay = 500ms;

// The request for the attributes tells LookupPolicy that the kernel has moved the entry.
void LookUpPath(const std::string& path) {
  const open_how how{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  const real_runtime::OwnedDescriptor directory(
      static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof(how))));
  struct statx status{};
  statx(directory.Get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MODE, &status);
}

}  // namespace

std::set<fs::InodeNumber> ListPathInodes(const NodeIdTable& nodes,
                                         const std::set<FuseNodeId>& working_nodes) {
  std::set<fs::InodeNumber> inodes;
  for (const FuseNodeId working_node : working_nodes) {
    for (const FuseNodeId node : nodes.ListPathNodes(working_node))
      inodes.insert(nodes.ResolveNode(node));
  }
  return inodes;
}

Task<> AllowMovesOfWorkingDirectory(HandlerContext& context, fs::InodeNumber directory) {
  NodeIdTable& nodes = context.policy.nodes;
  for (const FuseNodeId working_node : co_await context.kernel.ListWorkingDirectories()) {
    for (const FuseNodeId node : nodes.ListPathNodes(working_node)) {
      if (nodes.ResolveNode(node) == directory) nodes.AllowMove(node);
    }
  }
}

void WorkingDirectories::StartTracking(WorkerPool& workers, std::filesystem::path mount_point,
                                       uint64_t device) {
  workers_ = &workers;
  mount_point_ = std::move(mount_point);
  device_ = device;
  tasks_.Spawn(RunLookups());
}

void WorkingDirectories::RecordLostNameLock(std::optional<fs::InodeNumber> inode) {
  if (workers_ == nullptr || (inode && !context_.policy.nodes.HasPlacement(*inode))) return;
  unlocked_inodes_.insert(inode);
  lock_lost_.NotifyAll();
}

void WorkingDirectories::RestoreEntry(fs::InodeNumber directory) {
  if (workers_ == nullptr) return;
  dropped_inodes_.insert(directory);
  lock_lost_.NotifyAll();
}

Task<> WorkingDirectories::RunLookups() {
  for (;;) {
    while (unlocked_inodes_.empty() && dropped_inodes_.empty()) co_await lock_lost_.Wait();
    co_await Sleep(kLookupDelay);
    for (const fs::InodeNumber inode : std::exchange(dropped_inodes_, {})) {
      co_await LookUpDirectory(inode);
    }
    const auto inodes = std::exchange(unlocked_inodes_, {});
    const std::set<FuseNodeId> working_nodes =
        co_await workers_->RunFunction(WorkerPool::WorkKind::kDescriptors, std::set<FuseNodeId>(),
                                       std::bind_front(ListWorkingDirectories, device_));
    for (const fs::InodeNumber inode : ListPathInodes(context_.policy.nodes, working_nodes)) {
      if (inodes.contains(inode) || inodes.contains(std::nullopt)) co_await LookUpDirectory(inode);
    }
  }
}

// This takes the name lock again, so the next move is noticed too.
Task<> WorkingDirectories::LookUpDirectory(fs::InodeNumber directory) {
  const Result<std::string> path = co_await context_.file_system.FindDirectoryPath(directory);
  if (!path) co_return;
  co_await workers_->RunWork(WorkerPool::WorkKind::kDescriptors,
                             std::bind_front(LookUpPath, mount_point_.native() + *path));
}

}  // namespace wutong::fuse
