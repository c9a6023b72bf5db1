#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

struct NodeRecord;
struct SavedNodeIds;
template <typename Record>
class SharedTable;

// Maps inodes to node ids, and records under which name the kernel has each directory.
//
// A node id is the inode's number, and needs no state. The exception is an *alias*: a further
// kernel inode with the same st_ino, for a lookup that cannot use the existing one. Each alias
// stays usable until the kernel forgets it. See journal/101-directory-aliases.md.
class NodeIdTable {
 public:
  using NodeList = boost::container::small_vector<FuseNodeId, 2>;

  // How the kernel would accept a directory's node in the reply to a lookup. It keeps one entry per
  // directory node, and moves that entry to the name that is looked up.
  struct Placement {
    enum class Kind : uint8_t {
      kInPlace,  // The entry has that name.
      kCertain,  // The kernel creates the entry, or renames it within its parent.
      // The move fails with ESTALE if the mount's rename lock or the old parent's lock is held.
      kUncertain,
      kImpossible,
    };
    Kind kind;
    FuseNodeId node = FuseNodeId::kNone;  // Unset for kImpossible.
  };

  static constexpr uint64_t kAliasBit = uint64_t{1} << (kBlockIndexBitCount - 1);
  // Aliases of no inode. See GatewayListings.
  static constexpr FuseNodeId kPlaceholderNode{kAliasBit};
  static constexpr FuseNodeId kLinkPlaceholderNode{kAliasBit + 1};

  static bool IsAlias(FuseNodeId node) { return (std::to_underlying(node) & kAliasBit) != 0; }
  // An alias that has been forgotten gives the number of no inode.
  fs::InodeNumber ResolveNode(FuseNodeId node) const;
  // Returns the id that equals `inode`, which the kernel need not know, followed by the aliases.
  NodeList ListNodes(fs::InodeNumber inode) const;
  // A file handle outlasts this table and the mount, so the id is a hash that includes `inode`.
  FuseNodeId CreateAlias(fs::InodeNumber inode);

  // From now on, a directory that the kernel has under another name gets an alias.
  void DisableMoves() { allows_moves_ = false; }
  // Exempts `node` from that, until its next lookup.
  void AllowMove(FuseNodeId node);
  bool IsMoveAllowed(FuseNodeId node) const {
    return nodes_.contains(node) && nodes_.at(node).may_move;
  }
  Placement FindPlacement(fs::InodeNumber directory, const EntryKey& key) const;
  // Whether the kernel has `inode` as a directory or an alias.
  bool HasPlacement(fs::InodeNumber inode) const {
    return nodes_.contains(FuseNodeId{inode}) || aliases_.contains(inode);
  }
  // Returns the kernel's references to a directory or an alias, and 0 for any other node.
  uint64_t GetLookupCount(FuseNodeId node) const {
    return nodes_.contains(node) ? nodes_.at(node).lookup_count : 0;
  }
  // Returns the parent of the kernel's entry of a directory, or kNone if that is unknown.
  FuseNodeId FindParent(FuseNodeId node) const {
    return nodes_.contains(node) ? nodes_.at(node).parent : FuseNodeId::kNone;
  }
  // Returns `node` and its known ancestors in the kernel, without the root.
  std::set<FuseNodeId> ListPathNodes(FuseNodeId node) const;
  // `path` ends with `key.name`. If that name also occurs earlier in `path`, returns whether the
  // ancestors of `key` have the names from there on. Otherwise returns true.
  bool MayBeLastComponent(const EntryKey& key, std::string_view path) const;
  // Adds a kernel reference to a directory or an alias, which RecordForget ends. An uncertain
  // placement lasts until ConfirmPlacement.
  void RecordLookup(FuseNodeId node, const EntryKey& key, bool is_certain);
  // The same, without a new placement. Returns false if the kernel does not have `node`.
  bool AddReference(FuseNodeId node);
  void RecordForget(FuseNodeId node, uint64_t lookup_count);
  void ConfirmPlacement(FuseNodeId node, FuseNodeId parent);
  void ForgetPlacement(FuseNodeId node);
  // A local rename moves the entry of `node`, which need not be a directory.
  void RecordRename(FuseNodeId node, const EntryKey& key);
  // The kernel treats the directory as removed, although it exists. No lookup returns `node` again.
  void RetireNode(FuseNodeId node);
  // The same for a node that no process was using. Only calls in progress can still reach it.
  void RetireUnusedNode(FuseNodeId node);
  bool WasRetiredUnused(FuseNodeId node) const;
  // Counts the open descriptors of a directory.
  void AddHandles(FuseNodeId node, int count);
  bool HasHandles(FuseNodeId node) const;

  // Each later change is also stored in `mirror`.
  void SetMirror(SharedTable<NodeRecord>& mirror) { mirror_ = &mirror; }
  SavedNodeIds SaveState() const;
  void RestoreState(const SavedNodeIds& saved);

 private:
  // Inodes are in the lower half of each group.

  enum class State : uint8_t { kPlaced, kMoving, kRetired };
  struct Node {
    FuseNodeId parent = FuseNodeId::kNone;  // kNone if unknown.
    uint64_t lookup_count = 0;
    uint32_t key_hash = 0;
    State state = State::kPlaced;
    bool may_move = false;
    bool was_retired_unused = false;
    int handle_count = 0;
  };

  Node* FindNode(FuseNodeId node);
  void MirrorNode(FuseNodeId id, const Node& node);
  bool MayBeAncestor(FuseNodeId node, FuseNodeId descendant) const;

  // Every directory and alias that the kernel has, except the root.
  boost::unordered_flat_map<FuseNodeId, Node> nodes_;
  boost::unordered_flat_map<fs::InodeNumber, std::vector<FuseNodeId>> aliases_;
  boost::unordered_flat_map<FuseNodeId, fs::InodeNumber> inodes_by_alias_;
  SharedTable<NodeRecord>* mirror_ = nullptr;
  uint64_t alias_count_ = 0;
  bool allows_moves_ = true;
};

}  // namespace wutong::fuse
