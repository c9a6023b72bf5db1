#include "fuse/directory_nodes.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "fuse/cache_policy.h"

namespace wutong {
namespace {

// Ends before the entry's timeout, so that an ordinary revalidation is not taken for a retry.
constexpr Duration kAttemptTimeout = kMaxCacheTimeout / 2;
constexpr int kMaxAncestorCount = 4096;

}  // namespace

InodeNumber DirectoryNodes::ResolveNode(FuseNodeId node) const {
  if ((node & kAliasBit) == 0) return node;
  const auto found = inodes_by_alias_.find(node);
  return found == inodes_by_alias_.end() ? node : found->second;
}

DirectoryNodes::NodeList DirectoryNodes::ListNodes(InodeNumber inode) const {
  NodeList nodes{inode};
  if (const auto found = aliases_.find(inode); found != aliases_.end()) {
    nodes.insert(nodes.end(), found->second.begin(), found->second.end());
  }
  return nodes;
}

DirectoryNodes::Selection DirectoryNodes::AcquireNode(InodeNumber directory, FuseNodeId parent,
                                                      uint32_t thread_id) {
  const Selection selection = SelectNode(directory, parent, thread_id);
  Node& node = nodes_[selection.node];
  node.parent = parent;
  ++node.lookup_count;
  return selection;
}

DirectoryNodes::Selection DirectoryNodes::SelectNode(InodeNumber directory, FuseNodeId parent,
                                                     uint32_t thread_id) {
  FuseNodeId candidate = 0;  // The node under `parent`, or else the newest.
  bool is_under_parent = false;
  bool is_under_other_parent_node = false;
  for (const FuseNodeId node : ListNodes(directory)) {
    const auto found = nodes_.find(node);
    if (found == nodes_.end()) continue;
    candidate = node;
    is_under_parent = found->second.parent == parent;
    if (is_under_parent) break;
    is_under_other_parent_node |= ResolveNode(found->second.parent) == ResolveNode(parent);
  }
  if (candidate == 0 || !IsRuleEnabled("directory_aliases")) return {directory};
  if (is_under_parent && std::ranges::count(attempts_, candidate, &Attempt::node) == 0) {
    return {candidate};
  }

  // A thread with an unconfirmed attempt may be in its only retry, whichever directory failed.
  const auto attempt = std::ranges::find(attempts_, thread_id, &Attempt::thread_id);
  if (attempt == attempts_.end() && thread_id != 0 &&
      (is_under_parent || (!is_under_other_parent_node && CanMove(candidate, parent)))) {
    attempts_.push_back({thread_id, candidate, loop_.GetTime() + kAttemptTimeout});
    return {candidate, /*is_attempt=*/true};
  }
  if (is_under_parent) nodes_.at(candidate).parent = kUnknownParent;
  if (attempt != attempts_.end() && attempt->node == candidate) attempt->node = 0;
  return {CreateAlias(directory)};
}

// The kernel fails with ELOOP, and does not retry, if its entry of `node` is above `parent`.
bool DirectoryNodes::CanMove(FuseNodeId node, FuseNodeId parent) const {
  for (int count = 0; parent != kRootInode; ++count) {
    const auto found = nodes_.find(parent);
    if (parent == node || found == nodes_.end() || count == kMaxAncestorCount) return false;
    parent = found->second.parent;
  }
  return true;
}

FuseNodeId DirectoryNodes::CreateAlias(InodeNumber directory) {
  const FuseNodeId alias = kAliasBit | ++alias_count_;
  aliases_[directory].push_back(alias);
  inodes_by_alias_.emplace(alias, directory);
  ++created_alias_count_;
  return alias;
}

void DirectoryNodes::RecordForget(FuseNodeId node, uint64_t lookup_count) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  if (found->second.lookup_count > lookup_count) {
    found->second.lookup_count -= lookup_count;
    return;
  }
  nodes_.erase(found);
  const InodeNumber inode = ResolveNode(node);
  if (inodes_by_alias_.erase(node) == 0) return;
  std::erase(aliases_.at(inode), node);
  if (aliases_.at(inode).empty()) aliases_.erase(inode);
}

void DirectoryNodes::RecordRename(InodeNumber inode, FuseNodeId old_parent, FuseNodeId parent) {
  for (const FuseNodeId node : ListNodes(inode)) {
    const auto found = nodes_.find(node);
    if (found == nodes_.end() || found->second.parent != old_parent) continue;
    found->second.parent = parent;
    return ConfirmMove(node);
  }
}

void DirectoryNodes::RecordRequest(uint32_t thread_id, FuseNodeId node, bool is_path_walk) {
  if (attempts_.empty()) return;
  const TimePoint now = loop_.GetTime();
  // No retry has followed these, so their moves have succeeded.
  std::erase_if(attempts_, [=](const Attempt& attempt) {
    return (attempt.deadline < now && !attempt.request_time) ||
           (attempt.thread_id == thread_id && !is_path_walk);
  });
  const auto attempt = std::ranges::find(attempts_, thread_id, &Attempt::thread_id);
  if (attempt == attempts_.end()) return;
  attempt->request_time = now;
  if (attempt->node == node) ConfirmMove(node);
}

void DirectoryNodes::RecordReply(uint32_t thread_id) {
  const auto attempt = std::ranges::find(attempts_, thread_id, &Attempt::thread_id);
  if (attempt == attempts_.end() || !attempt->request_time) return;
  attempt->deadline += loop_.GetTime() - *attempt->request_time;
  attempt->request_time.reset();
}

void DirectoryNodes::ExtendAttempts(FuseNodeId node) {
  for (Attempt& attempt : attempts_) {
    if (attempt.node != node) continue;
    attempt.deadline = std::max(attempt.deadline, loop_.GetTime() + kAttemptTimeout);
  }
}

void DirectoryNodes::ConfirmMove(FuseNodeId node) {
  std::erase_if(attempts_, [node](const Attempt& attempt) { return attempt.node == node; });
}

}  // namespace wutong
