#include "fsck/tree_check.h"

#include <sys/stat.h>

#include <unordered_map>

#include "fs/file_map.h"

namespace wutong {
namespace {

class TreeCheck {
 public:
  explicit TreeCheck(Inventory inventory)
      : inventory_(std::move(inventory)), data_owners_(inventory_.data_blocks.size()) {}

  std::set<Finding> Run() {
    if (!inventory_.inodes.contains(kRootInode) && IsAvailable(kRootInode)) {
      Report(FindingKind::kMissingBlock, kRootInode, 0, "the root directory is absent");
    }
    // Directories first, so that findings about files can give their paths.
    for (const bool visits_directories : {true, false}) {
      for (const auto& [number, stored] : inventory_.inodes) {
        const Inode inode = stored.Decode();
        if (inode.IsDirectory() != visits_directories) continue;
        visits_directories ? CheckDirectory(number, inode) : CheckFile(number, inode);
      }
    }
    for (const auto& [directory, entry] : dangling_entries_) {
      if (inventory_.unavailable_groups.contains(GetGroupId(entry.inode))) continue;
      Report(FindingKind::kDanglingEntry, entry.inode, directory,
             "{:?} refers to the absent inode {}", GetPath(directory) + "/" + entry.name,
             entry.inode);
    }
    // An unavailable group may hold the references that seem to be missing.
    if (inventory_.unavailable_groups.empty()) {
      CheckLinks();
      CheckUnreferencedBlocks();
    }
    return std::move(inventory_.findings);
  }

 private:
  struct Links {
    uint32_t count = 0;
    InodeNumber parent = 0;
    std::string name;
  };

  template <typename... Arguments>
  void Report(FindingKind kind, BlockNumber block, Version witness,
              fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    inventory_.findings.insert(
        {kind, block, witness, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  bool IsAvailable(BlockNumber number) const {
    return !inventory_.unavailable_groups.contains(GetGroupId(number));
  }

  std::string GetPath(InodeNumber inode) const {
    std::string path;
    for (int depth = 0; inode != kRootInode; ++depth) {
      const auto links = links_.find(inode);
      if (links == links_.end() || depth > 256) return fmt::format("<inode {}>{}", inode, path);
      path.insert(0, "/" + links->second.name);
      inode = links->second.parent;
    }
    return path;
  }

  // Removes the blocks of `range` from the inventory, and calls `visit(number, value)` for each.
  template <typename T>
  void ConsumeRange(InodeNumber owner, BlockRange range, const auto& visit) {
    if (const auto [other, is_new] = range_owners_.emplace(range.first, owner); !is_new) {
      Report(FindingKind::kBlockReferencedTwice, range.first, 0,
             "inodes {} and {} both own the range at {:#x}", other->second, owner, range.first);
    }
    auto& blocks = inventory_.range_blocks;
    for (auto block = blocks.lower_bound(range.first);
         block != blocks.end() && range.Contains(block->first); block = blocks.erase(block)) {
      if (const Result<T> value = DecodeTagged<T>(block->second)) {
        visit(block->first, *value);
      } else {
        Report(
            std::is_same_v<T, Bucket> ? FindingKind::kTornDirectory : FindingKind::kUnreadableBlock,
            block->first, 0, "block {:#x} of inode {}: {}", block->first, owner,
            value.error().message);
      }
    }
  }

  void CheckDirectory(InodeNumber number, const Inode& directory) {
    if (directory.IsStriped() && !std::has_single_bit(directory.stripes.size())) {
      return Report(FindingKind::kTornDirectory, number, 0, "directory {} has {} stripes", number,
                    directory.stripes.size());
    }
    const auto check_bucket = [&](BlockNumber bucket_number, const Bucket& bucket) {
      for (const StoredEntry& entry : bucket.entries) {
        const BlockNumber expected_number =
            directory.IsStriped()
                ? GetBucketAddress(directory, GetNamePosition(directory, entry.name)).number
                : number;
        if (bucket_number != expected_number || bucket.FindEntry(entry.name) != &entry ||
            directory.status.link_count == 0) {
          Report(FindingKind::kTornDirectory, bucket_number, 0,
                 "entry {:?} of directory {} is misplaced, duplicated or in a removed directory",
                 entry.name, number);
        }
        CheckEntry(number, entry);
      }
    };
    check_bucket(number, directory.inline_bucket);
    if (!directory.IsStriped()) return;
    for (const BlockNumber stripe : directory.stripes) {
      ConsumeRange<Bucket>(number, {stripe, kRangeSize}, check_bucket);
    }
    ConsumeRange<DirectoryTime>(number, directory.GetTimeRange(), [](BlockNumber, const auto&) {});
  }

  void CheckEntry(InodeNumber directory, const StoredEntry& entry) {
    const auto stored = inventory_.inodes.find(entry.inode);
    if (stored == inventory_.inodes.end()) {
      dangling_entries_.emplace_back(directory, entry);
      return;
    }
    Links& links = links_[entry.inode];
    links = {links.count + 1, directory, entry.name};
    const Inode child = stored->second.Decode();
    if (entry.type != (child.status.mode & S_IFMT) ||
        (child.IsDirectory() && (child.parent != directory || child.name != entry.name))) {
      Report(FindingKind::kTornDirectory, entry.inode, stored->second.version,
             "entry {:?} of directory {} disagrees with inode {}", entry.name, directory,
             entry.inode);
    }
  }

  void CheckFile(InodeNumber number, const Inode& file) {
    const auto check_page = [&](BlockNumber page_number, const MapPage& page) {
      for (const auto& [block, size] : GetBlockSizes(page.extents)) {
        const auto& blocks = inventory_.data_blocks;
        const auto position = std::ranges::lower_bound(blocks, block);
        if (position == blocks.end() || *position != block) {
          Report(FindingKind::kMissingBlock, block, number, "data block {:#x} of {:?} is absent",
                 block, GetPath(number));
        } else if (const BlockNumber other =
                       std::exchange(data_owners_[position - blocks.begin()], page_number)) {
          Report(FindingKind::kBlockReferencedTwice, block, 0,
                 "blocks {:#x} and {:#x} both refer to data block {:#x}", other, page_number,
                 block);
        }
      }
    };
    check_page(number, file.first_page);
    if (file.map_range != 0)
      ConsumeRange<MapPage>(number, {file.map_range, kRangeSize}, check_page);
  }

  void CheckLinks() {
    const std::vector<InodeNumber>& orphan_list = inventory_.state.pending_work.orphans;
    const std::set<InodeNumber> orphans(orphan_list.begin(), orphan_list.end());
    for (const auto& [number, stored] : inventory_.inodes) {
      const Inode inode = stored.Decode();
      const auto links = links_.find(number);
      const uint32_t count =
          (links == links_.end() ? 0 : links->second.count) + (number == kRootInode);
      if (count != inode.status.link_count) {
        Report(FindingKind::kWrongLinkCount, number, stored.version,
               "inode {} has link count {} and {} entries", number, inode.status.link_count, count);
      } else if ((count == 0 || inode.first_stale_page) && !orphans.contains(number)) {
        Report(FindingKind::kOrphanedBlock, number, stored.version,
               "inode {} has blocks to free but is on no orphan list", number);
      }
      if (inode.IsDirectory() && number != kRootInode) CheckCycle(number);
    }
  }

  void CheckCycle(InodeNumber directory) {
    std::set<InodeNumber> visited;
    Version witness = 0;
    InodeNumber ancestor = directory;
    while (links_.contains(ancestor) && visited.insert(ancestor).second) {
      witness = std::max(witness, inventory_.inodes.at(ancestor).version);
      ancestor = links_.at(ancestor).parent;
    }
    if (ancestor != directory || visited.empty()) return;
    Report(FindingKind::kDirectoryCycle, directory, witness, "directory {} is its own ancestor",
           directory);
  }

  void CheckUnreferencedBlocks() {
    for (const auto& [number, data] : inventory_.range_blocks) {
      Report(FindingKind::kOrphanedBlock, number, 0, "metadata block {:#x} belongs to no inode",
             number);
    }
    std::vector<BlockRange>& unclaimed = inventory_.state.pending_work.unclaimed_ranges;
    std::ranges::sort(unclaimed);
    for (size_t i = 0; i < data_owners_.size(); ++i) {
      if (data_owners_[i] != 0) continue;
      const BlockNumber number = inventory_.data_blocks[i];
      const auto range = std::ranges::upper_bound(unclaimed, number, {}, &BlockRange::GetEnd);
      if (range != unclaimed.end() && range->Contains(number)) continue;
      Report(FindingKind::kOrphanedBlock, number, 0, "data block {:#x} belongs to no file", number);
    }
  }

  Inventory inventory_;
  std::vector<BlockNumber> data_owners_;  // The map page that refers to each of `data_blocks`.
  std::unordered_map<BlockNumber, InodeNumber> range_owners_;
  std::unordered_map<InodeNumber, Links> links_;
  std::vector<std::pair<InodeNumber, StoredEntry>> dangling_entries_;
};

}  // namespace

std::set<Finding> CheckTree(Inventory inventory) { return TreeCheck(std::move(inventory)).Run(); }

}  // namespace wutong
