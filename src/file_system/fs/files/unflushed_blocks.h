#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_map.h"
#include "fs/files/byte_ranges.h"

namespace wutong::fs {

enum class BlockKind : uint8_t { kData, kMapPage, kInode };

// Whether the writes to `group` from `epoch` on are known to be on fewer than two live nodes, or in
// fewer failure domains than a new write would reach.
bool LacksRedundancy(const cluster::ClusterMap& map, GroupId group, Epoch epoch);
// Reads every group of the map.
std::vector<GroupId> ListGroupsWithoutRedundancy(const cluster::ClusterMap& map, Epoch epoch);

// Blocks of one file that the same write set has acknowledged. Metadata may go home to a later one.
struct WrittenBlocks {
  static constexpr size_t kBaseFieldCount = 6;

  bool Contains(BlockNumber block) const { return first_block <= block && block <= last_block; }
  bool LacksRedundancy(const cluster::ClusterMap& map) const {
    return fs::LacksRedundancy(map, GetGroupId(first_block), epoch);
  }

  BlockNumber first_block = 0;
  BlockNumber last_block = 0;
  Epoch epoch{};      // Of the map under which they were written.
  ByteRange offsets;  // Whole windows; includes all that the blocks belong to.
  uint64_t byte_count = 0;
  BlockKind kind = BlockKind::kData;
  // They hold no written byte, so no flush after the first waits for the space to rewrite them.
  bool is_preallocation = false;

  friend bool operator==(const WrittenBlocks&, const WrittenBlocks&) = default;
};

// The fields of an UnflushedName that a flush has checked.
struct FlushedName {
  BlockNumber parent = 0;
  std::string name;
  BlockNumber block = 0;
  Epoch epoch{};
};

// The blocks that a file has received since its last requested flush, which must leave each on two
// machines. Its size depends on the number of groups, and not on that of blocks.
// Any process can cause such a flush, as by closing an inherited descriptor. So the *flushed*
// blocks are checked again by each later one, until a writer's fsync or the last writer's close.
class UnflushedBlocks {
 public:
  // A restart passes this to the next process.
  struct State {
    static constexpr size_t kBaseFieldCount = 4;

    std::vector<WrittenBlocks> entries;
    std::vector<ByteRange> data_ranges;
    Version last_inode_version = 0;  // Of this node's last write; 0 before the first.
    bool has_peer_write = false;     // Before `last_inode_version`.
    bool has_unknown_blocks = false;
    std::vector<WrittenBlocks> flushed_entries;
    std::optional<FlushedName> flushed_name;
  };

  const State& GetState() const { return state_; }
  void SetState(State state) { state_ = std::move(state); }

  void Add(const cluster::ClusterMap& map, const WrittenBlocks& added);
  void AddInode(const cluster::ClusterMap& map, BlockNumber inode) {
    Add(map, {inode, inode, map.epoch, {0, 1}, 0, BlockKind::kInode});
  }
  // Any block of the file, and its name, may count as flushed since any epoch. See
  // RestoreMovedData.
  void AddUnknownBlocks(BlockNumber inode) {
    state_.flushed_entries.push_back({inode, inode, /*epoch=*/0, {0, 1}, 0, BlockKind::kInode});
    state_.has_unknown_blocks = true;
  }
  bool NeedsUnknownBlockCheck(Epoch epoch) const {
    return state_.has_unknown_blocks && epoch != redundant_epoch_;
  }
  // No group lacks redundancy in `epoch`.
  void RecordRedundantEpoch(Epoch epoch) { redundant_epoch_ = epoch; }
  // Call once every block of the file has been added.
  void ClearUnknownBlocks() { state_.has_unknown_blocks = false; }
  // Call for each run of bytes in a block of BlockKind::kData.
  void AddDataRange(ByteRange added);
  void Erase(const WrittenBlocks& blocks) { std::erase(state_.entries, blocks); }
  void Clear() { state_ = {}; }
  // A requested flush has left all blocks on two machines.
  void MarkFlushed(const cluster::ClusterMap& map);
  // Makes the flushed blocks that lack redundancy unflushed.
  void RestoreFlushedBlocks(const cluster::ClusterMap& map);
  void SetFlushedName(FlushedName name) { state_.flushed_name = std::move(name); }
  // Returns nullopt while no replica can have failed since the name was logged.
  std::optional<FlushedName> TakeFlushedName(Epoch current_epoch);
  void ForgetFlushedBlocks();
  // Call whenever this node logs the file's inode, which replaces `previous_version` of its block.
  void RecordInodeWrite(Version previous_version, Version version);

  bool IsEmpty() const { return state_.entries.empty(); }
  // Whether another node has logged the inode since the first block was added. `inode_version` is
  // the current version of the inode's block.
  bool HasPeerWrittenInode(Version inode_version) const {
    return state_.has_peer_write ||
           (state_.last_inode_version != 0 && inode_version > state_.last_inode_version);
  }
  std::optional<Epoch> FindEarliestEpoch() const;
  // Sorted, disjoint ranges that cover the bytes of every added block of BlockKind::kData.
  const std::vector<ByteRange>& GetDataRanges() const { return state_.data_ranges; }
  std::vector<WrittenBlocks> ListWithoutRedundancy(const cluster::ClusterMap& map) const;

 private:
  State state_;
  Epoch redundant_epoch_ = 0;
};

}  // namespace wutong::fs
