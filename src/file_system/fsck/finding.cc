#include "fsck/finding.h"

#include <array>

namespace wutong::fsck {

std::string_view GetFindingName(FindingKind kind) {
  constexpr std::array kNames = {"unavailable_group", "unreadable_block", "replicas_differ",
                                 "torn_directory",    "dangling_entry",   "wrong_link_count",
                                 "directory_cycle",   "missing_block",    "block_referenced_twice",
                                 "orphaned_block",    "unreserved_block", "unavailable_path",
                                 "lost_block",        "loss_survivor",    "unverified_inode",
                                 "damaged_snapshot"};
  return kNames.at(static_cast<size_t>(kind));
}

Finding MakeOrphanedBlockFinding(BlockNumber number, Version witness, std::string description) {
  return {.kind = FindingKind::kOrphanedBlock,
          .block = number,
          .witness = witness,
          .description = std::move(description),
          .repairs = {fs::DiscardBlock{number}}};
}

Finding MakeUnavailablePathFinding(BlockNumber block, Version witness, const std::string& path) {
  return {FindingKind::kUnavailablePath, block, witness,
          fmt::format("{:?} needs the unavailable group {}", path, GetGroupId(block)), path};
}

}  // namespace wutong::fsck
