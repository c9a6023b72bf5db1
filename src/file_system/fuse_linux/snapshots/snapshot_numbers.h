#pragma once

#include <map>
#include <optional>

#include "fs/snapshots/messages.h"

namespace wutong::fuse {

// Gives each inode of each snapshot a number, which is both its node id and its st_ino in one
// mount. No number is used twice, and all are below 2^53, so that a double holds them exactly.
//
// An inode number leaves no bits for the snapshot. But inodes are dense, so the table numbers the
// chunks of inode numbers in the order of their first use.
class SnapshotNumbers {
 public:
  struct Inode {
    fs::SnapshotId snapshot = 0;
    fs::InodeNumber number = 0;

    friend auto operator<=>(const Inode&, const Inode&) = default;
  };

  uint64_t AssignNumber(Inode inode);
  // Returns nullopt if the chunk of `number` is unassigned, or its snapshot has been erased.
  std::optional<Inode> FindInode(uint64_t number) const;
  void EraseSnapshot(fs::SnapshotId snapshot);

 private:
  std::map<Inode, uint64_t> chunk_indexes_;  // By the first inode of the chunk.
  std::map<uint64_t, Inode> first_inodes_;   // The inverse.
  uint64_t last_chunk_index_ = 0;            // Chunk 0 has the mount's root.
};

}  // namespace wutong::fuse
