// A serial number is what programs see as st_ino: unique, stable, and below 2^53, so that a double
// holds it exactly. See docs/block-numbers.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fs/space/group_counters.h"

namespace wutong::fs {

// Returns nullopt for an inode of format 1 that is too far into its group for its number to fit.
std::optional<uint64_t> PackSerialNumber(InodeNumber inode);

// For messages, which cannot wait for the serial table.
inline uint64_t GetDisplayNumber(InodeNumber inode) {
  return PackSerialNumber(inode).value_or(inode);
}

// Gives each chunk of inodes that PackSerialNumber does not cover the serial numbers of unused
// inode numbers, when a node first needs one.
class SerialTable {
 public:
  explicit SerialTable(Session& session) : session_(session) {}

  // Takes only locks that follow those of inodes and buckets in the lock order.
  Task<Result<uint64_t>> GetSerialNumber(InodeNumber inode);
  Task<Result<std::vector<DirectoryEntry>>> AddSerialNumbers(
      Task<Result<std::vector<DirectoryEntry>>> listing);

 private:
  Task<Result<SerialChunk>> ReadOrCreateChunk(BlockNumber number);

  Session& session_;
  std::map<GroupId, Semaphore> group_mutexes_;
  boost::unordered_flat_map<BlockNumber, SerialChunk> cached_chunks_;  // They never change.
};

}  // namespace wutong::fs
