#pragma once

#include <set>
#include <span>

#include "block/block_client.h"
#include "cluster/membership.h"
#include "fs/layout.h"
#include "store/block_store.h"
#include "usage/quota_messages.h"

namespace wutong::usage {

// Sums the stored inodes of one group by quota. The store's digests show which ranges have changed,
// also by a deletion whose tombstone is gone, so an update takes a time that follows the changes.
class GroupCounter {
 public:
  // The part of an fs::QuotaTag that a count needs.
  struct Tag {
    QuotaId id = 0;
    bool is_marked = false;
    bool is_root = false;
  };
  struct Totals {
    QuotaSums sums;
    // The directories that are marked, or have or had a quota of their own.
    std::map<fs::InodeNumber, Tag> directories;

    void Add(const Totals& other);
  };

  // The counters of a node share `scan_mutex`, so that only one of them reads at a time.
  GroupCounter(cluster::Membership& membership, block::BlockClient& blocks, Semaphore& scan_mutex,
               GroupId group)
      : membership_(membership), blocks_(blocks), scan_mutex_(scan_mutex), group_(group) {}

  // Covers the writes up to the last checkpoint of `store`, a complete replica of this node. Omits
  // unreadable inodes. A call after a failure continues the work.
  Task<Result<Totals>> CountInodes(store::BlockStore& store);

 private:
  // One block, which counts toward nothing unless it is a tagged inode.
  struct Row {
    BlockNumber number = 0;
    Version version = 0;
    Tag tag;
    uint64_t byte_count = 0;
  };
  // A leaf of the store's digest tree.
  struct Leaf {
    uint64_t digest = 0;
    Totals totals;
    std::vector<Row> rows;  // Ascending. Kept while the leaf is likely to change again.
    TimePoint count_time;
  };

  Task<Result<>> FindEarlyInodes();
  bool MayHaveInodes(BlockRange range) const;
  uint64_t GetCountedDigest(BlockRange range) const;
  Task<Result<>> CountChildren(store::BlockStore& store, BlockRange parent);
  Task<Result<>> CountLeaf(store::BlockStore& store, BlockRange range);
  Task<Result<>> ReadRows(std::span<Row> rows);

  cluster::Membership& membership_;
  block::BlockClient& blocks_;
  Semaphore& scan_mutex_;
  GroupId group_;
  // The leaves with the root or with inodes of disk format 1, which precede the inode region.
  std::set<BlockNumber> early_leaves_;
  uint64_t next_early_index_ = 1;
  std::map<BlockNumber, Leaf> leaves_;  // By first number.
  size_t kept_row_count_ = 0;
  bool has_counted_ = false;
};

}  // namespace wutong::usage
