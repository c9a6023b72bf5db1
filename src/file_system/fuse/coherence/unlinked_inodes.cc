#include "fuse/coherence/unlinked_inodes.h"

namespace wutong::fuse {
namespace {

// The kernel forgets an unused inode at once, and the file system keeps it for 2 s after a lookup.
constexpr Duration kFirstCheckDelay = 300ms;
// For an inode that the kernel does not forget, because it still caches an outdated name of it.
constexpr Duration kCheckInterval = 10s;

}  // namespace

void UnlinkedInodes::RecordLastUnlink(FuseNodeId node) {
  entries_[node].check_time = loop_.GetTime() + kFirstCheckDelay;
  entry_added_.NotifyAll();
}

void UnlinkedInodes::RecordForget(FuseNodeId node) {
  const InodePointer record = policy_.inodes.FindRecord(node);
  if (!record || record->lookup_count == 0) RemoveEntry(node);
}

void UnlinkedInodes::CloseAllHandles() {
  while (!entries_.empty()) RemoveEntry(entries_.begin()->first);
}

bool UnlinkedInodes::OpenAllHandles() {
  bool are_all_open = true;
  for (auto& [node, entry] : entries_) {
    if (entry.handle || IsOpenInKernel(node)) continue;
    entry.check_time = loop_.GetTime();
    are_all_open = false;
  }
  if (!are_all_open) check_requested_.NotifyAll();
  return are_all_open;
}

bool UnlinkedInodes::IsOpenInKernel(FuseNodeId node) const {
  const InodePointer record = policy_.inodes.FindRecord(node);
  return record && record->GetHandleCount() > 0;
}

void UnlinkedInodes::RemoveEntry(FuseNodeId node) {
  const auto entry = entries_.extract(node);
  if (entry && entry.mapped().handle) tasks_.Spawn(file_system_.Close(*entry.mapped().handle));
}

Task<> UnlinkedInodes::RunChecks() {
  for (;;) {
    while (entries_.empty()) co_await entry_added_.Wait();
    co_await check_requested_.WaitUntil(loop_.ComputeDeadline(kFirstCheckDelay));
    std::vector<FuseNodeId> nodes;
    for (const auto& [node, entry] : entries_) {
      if (entry.check_time <= loop_.GetTime() && !IsOpenInKernel(node)) nodes.push_back(node);
    }
    if (!nodes.empty()) co_await CheckNodes(std::move(nodes));
  }
}

Task<> UnlinkedInodes::CheckNodes(std::vector<FuseNodeId> nodes) {
  for (const FuseNodeId node : nodes) {
    if (!entries_.contains(node) || entries_.at(node).handle) continue;
    const auto opened = co_await file_system_.Open(policy_.nodes.ResolveNode(node), {});
    if (!opened) {
      RemoveEntry(node);
    } else if (entries_.contains(node)) {
      entries_.at(node).handle = opened->handle;
    } else {
      co_await file_system_.Close(opened->handle);
    }
  }
  const UsedNodes used = co_await processes_.ListUsedNodes();
  std::set<FuseNodeId> reachable_nodes = used.nodes;
  for (const FuseNodeId node : used.nodes) reachable_nodes.merge(policy_.nodes.ListPathNodes(node));
  for (const FuseNodeId node : nodes) {
    if (!reachable_nodes.contains(node) && !used.omits_unlinked_node) RemoveEntry(node);
    if (entries_.contains(node)) entries_.at(node).check_time = loop_.GetTime() + kCheckInterval;
  }
}

}  // namespace wutong::fuse
