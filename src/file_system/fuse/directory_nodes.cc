#include "fuse/directory_nodes.h"

#include <algorithm>
#include <utility>

#include "base/safety_rules.h"
#include "fuse/cache_policy.h"

namespace wutong::fuse {
namespace {

// Ends before the entry's timeout, so that an ordinary revalidation is not taken for a retry.
constexpr Duration kAttemptTimeout = kMaxCacheTimeout / 2;
constexpr int kMaxAncestorCount = 4096;

}  // namespace

fs::InodeNumber DirectoryNodes::ResolveNode(FuseNodeId node) const {
  if ((node & kAliasBit) == 0) return node;
  const auto found = inodes_by_alias_.find(node);
  return found == inodes_by_alias_.end() ? node : found->second;
}

DirectoryNodes::NodeList DirectoryNodes::ListNodes(fs::InodeNumber inode) const {
  NodeList nodes{inode};
  if (const auto found = aliases_.find(inode); found != aliases_.end()) {
    nodes.insert(nodes.end(), found->second.begin(), found->second.end());
  }
  return nodes;
}

DirectoryNodes::Selection DirectoryNodes::AcquireNode(fs::InodeNumber directory, FuseNodeId parent,
                                                      uint32_t thread_id) {
  const Selection selection = SelectNode(directory, parent, thread_id);
  Node& node = nodes_[selection.node];
  if (node.parent != parent) DiscardSuccesses(selection.node);
  node.parent = parent;
  node.is_confirmed = !selection.is_attempt;
  ++node.lookup_count;
  return selection;
}

DirectoryNodes::Selection DirectoryNodes::SelectNode(fs::InodeNumber directory, FuseNodeId parent,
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
  if (is_under_parent && nodes_.at(candidate).is_confirmed) return {candidate};

  if (thread_id != 0 && PrepareAttempt(thread_id, candidate, parent) &&
      (is_under_parent || (!is_under_other_parent_node && CanMove(candidate, parent)))) {
    attempts_.push_back({thread_id, candidate, parent, loop_.GetTime() + kAttemptTimeout});
    return {candidate, /*is_attempt=*/true};
  }
  if (is_under_parent) nodes_.at(candidate).parent = kUnknownParent;
  return {CreateAlias(directory)};
}

bool DirectoryNodes::PrepareAttempt(uint32_t thread_id, FuseNodeId node, FuseNodeId parent) {
  bool may_be_retrying = false;
  for (Attempt& attempt : attempts_) {
    if (attempt.thread_id != thread_id) continue;
    if (attempt.node == node && attempt.parent == parent) attempt.seems_successful = false;
    may_be_retrying |= attempt.seems_successful != true;
  }
  return !may_be_retrying;
}

void DirectoryNodes::DiscardSuccesses(FuseNodeId node) {
  std::erase_if(attempts_, [node](const Attempt& attempt) {
    return attempt.node == node && attempt.seems_successful == true;
  });
}

bool DirectoryNodes::CanMove(FuseNodeId node, FuseNodeId parent) {
  // The kernel fails with ELOOP, and does not retry, if its entry of `node` is above `parent`.
  for (int count = 0; parent != fs::kRootInode; ++count) {
    const auto found = nodes_.find(parent);
    if (parent == node || found == nodes_.end() || count == kMaxAncestorCount) return false;
    parent = found->second.parent;
  }
  // The caller of an earlier lookup would move the entry back when it applies its reply.
  return !replies_.CheckReplies(
      [node](const PendingReply& reply) { return reply.inode == node && reply.is_directory; });
}

FuseNodeId DirectoryNodes::CreateAlias(fs::InodeNumber directory) {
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
  const fs::InodeNumber inode = ResolveNode(node);
  if (inodes_by_alias_.erase(node) == 0) return;
  std::erase(aliases_.at(inode), node);
  if (aliases_.at(inode).empty()) aliases_.erase(inode);
}

void DirectoryNodes::RecordRename(fs::InodeNumber inode, FuseNodeId old_parent, FuseNodeId parent) {
  for (const FuseNodeId node : ListNodes(inode)) {
    const auto found = nodes_.find(node);
    if (found == nodes_.end()) continue;
    DiscardSuccesses(node);
    const bool was_under_old_parent = found->second.parent == old_parent;
    if (was_under_old_parent) found->second.parent = parent;
    // The request does not say which of several nodes the kernel has moved.
    found->second.is_confirmed = was_under_old_parent && !HasAliases(inode);
  }
}

void DirectoryNodes::RecordRequest(uint32_t thread_id, FuseNodeId node, bool is_path_walk) {
  if (attempts_.empty()) return;
  const TimePoint now = loop_.GetTime();
  std::erase_if(attempts_, [&](Attempt& attempt) {
    bool has_ended = attempt.deadline < now && !attempt.request_time;
    if (attempt.thread_id == thread_id && !has_ended) {
      if (!attempt.seems_successful) attempt.seems_successful = attempt.node == node;
      // Otherwise a busy thread would keep the attempt until its entry needs a revalidation.
      if (attempt.seems_successful == false) attempt.request_time = now;
      has_ended = !is_path_walk;
    }
    if (!has_ended || attempt.seems_successful != true) return has_ended;
    const auto found = nodes_.find(attempt.node);
    if (found != nodes_.end() && found->second.parent == attempt.parent) {
      found->second.is_confirmed = true;
    }
    return true;
  });
}

void DirectoryNodes::RecordReply(uint32_t thread_id) {
  for (Attempt& attempt : attempts_) {
    if (attempt.thread_id != thread_id || !attempt.request_time) continue;
    attempt.deadline += loop_.GetTime() - *std::exchange(attempt.request_time, std::nullopt);
  }
}

void DirectoryNodes::ExtendAttempts(FuseNodeId node) {
  for (Attempt& attempt : attempts_) {
    if (attempt.node != node) continue;
    attempt.deadline = std::max(attempt.deadline, loop_.GetTime() + kAttemptTimeout);
  }
}

}  // namespace wutong::fuse
