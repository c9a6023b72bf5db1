#include "fuse/coherence/working_directories.h"

namespace wutong::fuse {
namespace {

// Lets the peer complete its change, and bounds the rate at which /proc is listed.
constexpr Duration kLookupDelay = 500ms;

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
  for (const FuseNodeId working_node : co_await context.processes.ListWorkingDirectories()) {
    for (const FuseNodeId node : nodes.ListPathNodes(working_node)) {
      if (nodes.ResolveNode(node) == directory) nodes.AllowMove(node);
    }
  }
}

WorkingDirectories::WorkingDirectories(HandlerContext& context)
    : context_(context), tasks_(context.loop) {
  tasks_.Spawn(RunLookups());
}

void WorkingDirectories::RecordLostNameLock(std::optional<fs::InodeNumber> inode) {
  if (inode && !context_.policy.nodes.HasPlacement(*inode)) return;
  unlocked_inodes_.insert(inode);
  lock_lost_.NotifyAll();
}

void WorkingDirectories::RestoreEntry(fs::InodeNumber directory) {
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
        co_await context_.processes.ListWorkingDirectoriesInBackground();
    for (const fs::InodeNumber inode : ListPathInodes(context_.policy.nodes, working_nodes)) {
      if (inodes.contains(inode) || inodes.contains(std::nullopt)) co_await LookUpDirectory(inode);
    }
  }
}

// This takes the name lock again, so the next move is noticed too.
Task<> WorkingDirectories::LookUpDirectory(fs::InodeNumber directory) {
  // The walk does not wait for suspect entries, and an earlier reply would move the entry back.
  for (const FuseNodeId node : context_.policy.nodes.ListNodes(directory)) {
    if (const InodePointer record = context_.policy.inodes.FindRecord(node)) {
      co_await context_.cache.WaitForCalls(record->ListCalls(KernelInode::Effect::kNone));
    }
  }
  const Result<std::string> path = co_await context_.file_system.FindDirectoryPath(directory);
  if (!path) co_return;
  co_await context_.kernel.LookUpPath(*path);
}

}  // namespace wutong::fuse
