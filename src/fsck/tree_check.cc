#include "fsck/tree_check.h"

#include <sys/stat.h>

#include <unordered_map>

#include "fs/file_map.h"

#include "fs/layout_validation.h"

namespace wutong {
namespace {

class TreeCheck {
 public:
  explicit TreeCheck(Inventory inventory)
      : inventory_(std::move(inventory)), data_owners_(inventory_.data_blocks.size()) {}

  std::set<Finding> Run() {
    if (!IsAvailable(kRootInode)) {
      ReportUnavailable(kRootInode, "/");
    } else if (!inventory_.inodes.contains(kRootInode)) {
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
      const std::string path =
          GetPath(directory) + "/" + entry.name + (S_ISDIR(entry.type) ? "/" : "");
      if (!IsAvailable(entry.inode)) {
        ReportUnavailable(entry.inode, path);
        continue;
      }
      inventory_.findings.insert(
          {FindingKind::kDanglingEntry,
           entry.inode,
           directory,
           fmt::format("{:?} refers to the absent inode {}", path, entry.inode),
           path,
           {RemoveEntry{entry.inode, 0, directory, entry.name}}});
    }
    for (const auto& [directory, stripe] : unavailable_stripes_) {
      ReportUnavailable(stripe, GetPath(directory) + "/");
    }
    // An unavailable group may hold the references that seem to be missing.
    if (inventory_.unavailable_groups.empty()) {
      CheckLinks();
      CheckUnreferencedBlocks();
    }
    return std::move(inventory_.findings);
  }

 private:
  struct Link {
    InodeNumber parent = 0;
    std::string name;
  };

  template <typename... Arguments>
  void Report(FindingKind kind, BlockNumber block, Version witness,
              fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    inventory_.findings.insert(
        {kind, block, witness, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  void ReportUnavailable(BlockNumber block, const std::string& path) {
    inventory_.findings.insert(
        {FindingKind::kUnavailablePath, block, std::hash<std::string>()(path),
         fmt::format("{:?} needs the unavailable group {}", path, GetGroupId(block)), path});
  }

  std::span<const Link> GetLinks(InodeNumber inode) const {
    const auto links = links_.find(inode);
    return links == links_.end() ? std::span<const Link>()
                                 : std::span(links->second.data(), links->second.size());
  }

  // The entries go first, because the last repair changes the version.
  std::vector<Repair> PlanDeletion(InodeNumber inode) const {
    const Version version = inventory_.inodes.at(inode).version;
    std::vector<Repair> repairs;
    for (const Link& link : GetLinks(inode)) {
      repairs.emplace_back(RemoveEntry{inode, version, link.parent, link.name});
    }
    repairs.emplace_back(SetLinkCount{inode, version, 0});
    return repairs;
  }

  // Only the first finding of a file has the repairs.
  void ReportDamagedFile(InodeNumber inode, BlockNumber block, Version witness, bool is_in_use,
                         std::string_view part) {
    const std::string path = GetPath(inode);
    Finding finding{FindingKind::kMissingBlock, block, witness,
                    fmt::format("{} {:#x} of {:?} is absent", part, block, path)};
    if (is_in_use) {
      finding.path = path;
      if (damaged_files_.insert(inode).second) finding.repairs = PlanDeletion(inode);
    }
    inventory_.findings.insert(std::move(finding));
  }

  bool IsAvailable(BlockNumber number) const {
    return !inventory_.unavailable_groups.contains(GetGroupId(number));
  }

  std::string GetPath(InodeNumber inode) const {
    std::string path;
    for (int depth = 0; inode != kRootInode; ++depth) {
      const auto links = links_.find(inode);
      if (links == links_.end() || depth > 256) return fmt::format("<inode {}>{}", inode, path);
      path.insert(0, "/" + links->second.back().name);
      inode = links->second.back().parent;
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
      if (const Result<T> value = DecodeStructure<T>(block->second)) {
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
      if (!IsAvailable(stripe)) unavailable_stripes_.emplace_back(number, stripe);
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
    links_[entry.inode].push_back({directory, entry.name});
    const Inode child = stored->second.Decode();
    if (entry.type != (child.status.mode & S_IFMT) ||
        (child.IsDirectory() && (child.parent != directory || child.name != entry.name))) {
      const Version version = stored->second.version;
      inventory_.findings.insert({FindingKind::kTornDirectory,
                                  entry.inode,
                                  version,
                                  fmt::format("entry {:?} of directory {} disagrees with inode {}",
                                              entry.name, directory, entry.inode),
                                  GetPath(directory) + "/" + entry.name,
                                  {RemoveEntry{entry.inode, version, directory, entry.name}}});
    }
  }

  void CheckFile(InodeNumber number, const Inode& file) {
    uint64_t mapped_bytes = 0;
    const auto check_page = [&](BlockNumber page_number, const MapPage& page) {
      const bool is_stale = page_number != number && file.IsPageStale(page_number - file.map_range);
      for (const auto& [block, size] : GetBlockSizes(page.extents)) {
        mapped_bytes += size;
        const auto& blocks = inventory_.data_blocks;
        const auto position = std::ranges::lower_bound(blocks, block);
        if (position == blocks.end() || *position != block) {
          ReportDamagedFile(number, block, number, !is_stale, "data block");
        } else if (const BlockNumber other =
                       std::exchange(data_owners_[position - blocks.begin()], page_number)) {
          Report(FindingKind::kBlockReferencedTwice, block, 0,
                 "blocks {:#x} and {:#x} both refer to data block {:#x}", other, page_number,
                 block);
        }
      }
    };
    check_page(number, file.first_page);
    if (file.map_range == 0) return;
    ConsumeRange<MapPage>(number, {file.map_range, kRangeSize}, check_page);
    // A lost map page looks like a hole, except that the sizes do not add up.
    const bool may_be_lost = !IsAvailable(file.map_range) || IsFromBeforeLoss(file.map_range);
    if (may_be_lost && mapped_bytes < file.status.allocated_bytes) {
      ReportDamagedFile(number, file.map_range, inventory_.inodes.at(number).version, true,
                        "a map page in the range");
    }
  }

  bool IsFromBeforeLoss(BlockNumber metadata_block) const {
    const GroupId group = GetGroupId(metadata_block);
    const uint32_t loss_count = inventory_.state.map.groups.at(group).loss_count;
    return metadata_block < MakeBlockNumber(group, GetAllocatableIndexes(false, loss_count).first);
  }

  // The names that remain in the buckets of absent directories.
  std::unordered_map<InodeNumber, std::string> ListFormerNames() const {
    std::unordered_map<InodeNumber, std::string> names;
    for (const auto& [number, data] : inventory_.range_blocks) {
      for (StoredEntry& entry : DecodeTagged<Bucket>(data).value_or(Bucket()).entries) {
        names[entry.inode] = std::move(entry.name);
      }
    }
    return names;
  }

  std::vector<Repair> PlanLinkRepair(InodeNumber number, const Inode& inode,
                                     const std::string& former_name) const {
    const Version version = inventory_.inodes.at(number).version;
    const auto entry_count = static_cast<uint32_t>(GetLinks(number).size());
    if (number == kRootInode || damaged_files_.contains(number)) return {};
    if (inode.status.link_count == 0) return PlanDeletion(number);
    if (entry_count == 0) {
      const std::string& name = inode.IsDirectory() ? inode.name : former_name;
      return {ReattachInode{
          number, version,
          fmt::format("{}{}{}", number, name.empty() ? "" : "-", name).substr(0, kMaxNameLength)}};
    }
    // A directory's surplus entries disagree with it, and are removed for that.
    if (inode.IsDirectory()) return {};
    return {SetLinkCount{number, version, entry_count}};
  }

  void CheckLinks() {
    const std::vector<InodeNumber>& orphan_list = inventory_.state.pending_work.orphans;
    const std::set<InodeNumber> orphans(orphan_list.begin(), orphan_list.end());
    auto former_names = ListFormerNames();
    for (const auto& [number, stored] : inventory_.inodes) {
      const Inode inode = stored.Decode();
      const uint32_t count = GetLinks(number).size() + (number == kRootInode);
      if (count != inode.status.link_count) {
        inventory_.findings.insert({FindingKind::kWrongLinkCount, number, stored.version,
                                    fmt::format("inode {} has link count {} and {} entries", number,
                                                inode.status.link_count, count),
                                    GetPath(number),
                                    PlanLinkRepair(number, inode, former_names[number])});
      } else if ((count == 0 || !inode.stale_pages.empty()) && !orphans.contains(number)) {
        Finding finding{
            FindingKind::kOrphanedBlock, number, stored.version,
            fmt::format("inode {} has blocks to free but is on no orphan list", number)};
        finding.repairs.emplace_back(SetLinkCount{number, stored.version, count});
        inventory_.findings.insert(std::move(finding));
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
      ancestor = links_.at(ancestor).back().parent;
    }
    if (ancestor != directory || visited.empty()) return;
    const Link& link = links_.at(directory).back();
    inventory_.findings.insert({FindingKind::kDirectoryCycle,
                                directory,
                                witness,
                                fmt::format("directory {} is its own ancestor", directory),
                                GetPath(directory),
                                {RemoveEntry{directory, inventory_.inodes.at(directory).version,
                                             link.parent, link.name}}});
  }

  void ReportOrphanedBlock(BlockNumber number, std::string description) {
    inventory_.findings.insert({FindingKind::kOrphanedBlock,
                                number,
                                0,
                                std::move(description),
                                "",
                                {DiscardBlock{number}}});
  }

  void CheckUnreferencedBlocks() {
    for (const auto& [number, data] : inventory_.range_blocks) {
      ReportOrphanedBlock(number, fmt::format("metadata block {:#x} belongs to no inode", number));
    }
    std::vector<BlockRange>& unclaimed = inventory_.state.pending_work.unclaimed_ranges;
    std::ranges::sort(unclaimed);
    for (size_t i = 0; i < data_owners_.size(); ++i) {
      if (data_owners_[i] != 0) continue;
      const BlockNumber number = inventory_.data_blocks[i];
      const auto range = std::ranges::upper_bound(unclaimed, number, {}, &BlockRange::GetEnd);
      if (range != unclaimed.end() && range->Contains(number)) continue;
      ReportOrphanedBlock(number, fmt::format("data block {:#x} belongs to no file", number));
    }
  }

  Inventory inventory_;
  std::vector<BlockNumber> data_owners_;  // The map page that refers to each of `data_blocks`.
  std::unordered_map<BlockNumber, InodeNumber> range_owners_;
  std::unordered_map<InodeNumber, boost::container::small_vector<Link, 1>> links_;
  std::set<InodeNumber> damaged_files_;
  std::vector<std::pair<InodeNumber, BlockNumber>> unavailable_stripes_;
  std::vector<std::pair<InodeNumber, StoredEntry>> dangling_entries_;
};

}  // namespace

std::set<Finding> CheckTree(Inventory inventory) { return TreeCheck(std::move(inventory)).Run(); }

}  // namespace wutong
