#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fs/file_system.h"

namespace wutong {

// Lets rename(2) work on a directory that a peer has moved from another parent.
//
// The kernel keeps one entry per directory, also after it has expired. When a lookup finds the
// directory under another parent, the kernel moves that entry, for which it needs the mount's
// rename lock. A rename looks its operands up under that lock, and so would fail with ESTALE. A
// renaming thread therefore gets a *proxy*: another node id for the directory, without a timeout,
// which the next path walk replaces. See journal/056-moved-directories.md.
class MovedDirectories {
 public:
  // Inodes are in the lower half of each group.
  static bool IsProxy(uint64_t node_id) { return (node_id & kProxyBit) != 0; }
  // Returns the inode that `node_id`, a proxy or an inode, stands for.
  InodeNumber ResolveNode(uint64_t node_id) const;

  // Whether the kernel has `directory` under another node than `parent_node_id`.
  bool HasMoved(InodeNumber directory, uint64_t parent_node_id) const;
  // Each of these two adds a kernel reference, which RecordForget ends.
  void RecordLookup(InodeNumber directory, uint64_t parent_node_id);
  uint64_t AcquireProxy(InodeNumber directory, uint64_t parent_node_id);
  // The kernel has moved the entry of `inode`, or of its proxy.
  void RecordMove(InodeNumber inode, uint64_t old_parent_node_id, uint64_t parent_node_id);
  void RecordForget(uint64_t node_id, uint64_t lookup_count);

 private:
  static constexpr uint64_t kProxyBit = uint64_t{1} << (kBlockIndexBitCount - 1);

  struct Node {
    InodeNumber inode = 0;
    uint64_t parent_node_id = 0;
    uint64_t lookup_count = 0;
    uint64_t last_proxy = 0;  // Reused, so that both paths of a rename meet in one node.
  };

  boost::unordered_flat_map<InodeNumber, Node> directories_;
  boost::unordered_flat_map<uint64_t, Node> proxies_;
  uint64_t proxy_count_ = 0;
};

}  // namespace wutong
