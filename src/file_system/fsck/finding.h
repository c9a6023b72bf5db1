#pragma once

#include <string>
#include <string_view>
#include <tuple>

#include "fs/repair.h"

namespace wutong::fsck {

enum class FindingKind : uint8_t {
  kUnavailableGroup,
  kUnreadableBlock,
  kReplicasDiffer,
  kTornDirectory,
  kDanglingEntry,
  kWrongLinkCount,
  kDirectoryCycle,
  kMissingBlock,
  kBlockReferencedTwice,
  kOrphanedBlock,
  kUnreservedBlock,
  kUnavailablePath,
  kLostBlock,
  // Only FindUnverifiedInodes returns these, except for a salvaged map page.
  kLossSurvivor,
  kUnverifiedInode,
  kDamagedSnapshot,  // It has no repair, and ends with the snapshots that it concerns.
};

// Returns a stable identifier such as "dangling_entry".
std::string_view GetFindingName(FindingKind kind);

struct Finding {
  static constexpr size_t kBaseFieldCount = 7;

  FindingKind kind = FindingKind::kUnavailableGroup;
  BlockNumber block = 0;
  // Changes whenever a concurrent operation could have caused the finding.
  Version witness = 0;
  std::string description;  // File names in it are quoted and escaped.
  std::string path;         // If the finding concerns one. That of a directory ends in "/".
  std::vector<fs::Repair> repairs;
  fs::InodeNumber affected_inode = 0;    // If set, the checker looks up its path for `path`.
  std::vector<std::string> other_paths;  // The other hard links of `affected_inode`.
  // If set, the index has lost this many numbers from `block` on, and no absent disk has them.
  uint64_t lost_number_count = 0;
  bool is_in_unlinked_file = false;  // It has no repair, and ends with the file's last handle.

  bool IsCorruptBlock() const {
    return kind == FindingKind::kLostBlock || kind == FindingKind::kUnreadableBlock;
  }

  // Whether `repairs` remove `path`. A file that has lost its entry too is only freed.
  bool DeletesPath() const {
    return !repairs.empty() && (kind == FindingKind::kMissingBlock ||
                                std::holds_alternative<fs::RemoveEntry>(repairs.front()));
  }

  // Ignores the description, because the paths in it may change.
  friend bool operator<(const Finding& left, const Finding& right) {
    return std::tie(left.kind, left.block, left.witness) <
           std::tie(right.kind, right.block, right.witness);
  }
};

// For a block that nothing refers to. Its repair discards the block.
Finding MakeOrphanedBlockFinding(BlockNumber number, Version witness, std::string description);
// For a `path` that needs `block`, whose group is unavailable.
Finding MakeUnavailablePathFinding(BlockNumber block, Version witness, const std::string& path);

}  // namespace wutong::fsck
