#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "fs/file_system.h"
#include "fuse/pending_replies.h"

namespace wutong::fuse {

// The id by which the kernel knows an inode: its number, or an alias of a directory.
using FuseNodeId = uint64_t;

// Chooses the node ids of directories, so that a lookup of a directory that a peer has moved to
// another parent does not fail.
//
// The kernel keeps one entry per directory node, and moves it when a lookup finds the node under
// another parent. The move fails with ESTALE if the mount's rename lock or the old parent's lock is
// held, and the kernel then repeats the path walk once. Until a move is confirmed, a thread's first
// lookup *attempts* it, which keeps getcwd(3) correct for the processes in the directory. If that
// thread's next request is for the node, and no repetition follows, the move has succeeded. If the
// thread repeats the lookup, it gets an *alias*: a new node of the same directory, which needs no
// move. Each node stays usable until the kernel forgets it. See journal/101-directory-aliases.md.
class DirectoryNodes {
 public:
  using NodeList = boost::container::small_vector<FuseNodeId, 2>;
  struct Selection {
    FuseNodeId node = 0;
    // The reply must carry no attribute timeout, so that a successful move is followed by a
    // request.
    bool is_attempt = false;
  };

  DirectoryNodes(EventLoop& loop, PendingReplies& replies) : loop_(loop), replies_(replies) {}

  // Returns the inode of `node`, or `node` itself if it is an alias that has been forgotten.
  fs::InodeNumber ResolveNode(FuseNodeId node) const;
  // Returns `inode`, which the kernel need not know, followed by its aliases.
  NodeList ListNodes(fs::InodeNumber inode) const;
  bool HasAliases(fs::InodeNumber inode) const { return aliases_.contains(inode); }

  // Selects the node for a reply that names `directory` in `parent`, and adds a kernel reference,
  // which RecordForget ends. A `thread_id` of 0 attempts no move.
  Selection AcquireNode(fs::InodeNumber directory, FuseNodeId parent, uint32_t thread_id);
  void RecordForget(FuseNodeId node, uint64_t lookup_count);
  // A local rename has moved the kernel's entry of `inode`, which need not be a directory.
  void RecordRename(fs::InodeNumber inode, FuseNodeId old_parent, FuseNodeId parent);

  // The time between these two does not count toward the timeout of the thread's attempt.
  // A request that is not `is_path_walk` ends the attempt, because a retry would have preceded it.
  void RecordRequest(uint32_t thread_id, FuseNodeId node, bool is_path_walk);
  void RecordReply(uint32_t thread_id);
  // A reply for `node` may be applied as late as now.
  void ExtendAttempts(FuseNodeId node);

 private:
  // Inodes are in the lower half of each group.
  static constexpr FuseNodeId kAliasBit = uint64_t{1} << (kBlockIndexBitCount - 1);
  static constexpr FuseNodeId kUnknownParent = 0;

  struct Node {
    FuseNodeId parent = kUnknownParent;
    uint64_t lookup_count : 63 = 0;
    bool is_confirmed : 1 = false;  // Otherwise the kernel may have the node under another parent.
  };
  struct Attempt {
    uint32_t thread_id = 0;
    FuseNodeId node = 0;
    FuseNodeId parent = 0;
    TimePoint deadline;
    // Whether the thread's next request was for `node`. A retry from inside it also sends one.
    std::optional<bool> seems_successful;
    std::optional<TimePoint> request_time;  // Set while the thread waits for a reply.
  };

  Selection SelectNode(fs::InodeNumber directory, FuseNodeId parent, uint32_t thread_id);
  // Returns false if the thread may be in its only retry.
  bool PrepareAttempt(uint32_t thread_id, FuseNodeId node, FuseNodeId parent);
  // Call when the parent of `node` changes, which earlier attempts must not confirm.
  void DiscardSuccesses(FuseNodeId node);
  bool CanMove(FuseNodeId node, FuseNodeId parent);
  FuseNodeId CreateAlias(fs::InodeNumber directory);

  EventLoop& loop_;
  PendingReplies& replies_;
  // Every directory node that the kernel has, except the root.
  boost::unordered_flat_map<FuseNodeId, Node> nodes_;
  boost::unordered_flat_map<fs::InodeNumber, std::vector<FuseNodeId>> aliases_;
  boost::unordered_flat_map<FuseNodeId, fs::InodeNumber> inodes_by_alias_;
  uint64_t alias_count_ = 0;
  std::vector<Attempt> attempts_;
  int64_t& created_alias_count_ = loop_.GetMetrics().GetValue("fuse_directory_aliases_total");
};

}  // namespace wutong::fuse
