#include "fsck/reference_check.h"

#include <sys/stat.h>

#include <algorithm>
#include <span>

#include "fs/space/serial_numbers.h"

namespace wutong::fsck {
namespace {

fs::InodeNumber GetEntryInode(const EntryRecord& record) { return record.entry.inode; }

fs::ReattachInode PlanReattachment(const InodeRecord& inode, const std::string& name) {
  return {inode.number, inode.version,
          fmt::format("{}{}{}", fs::GetDisplayNumber(inode.number), name.empty() ? "" : "-", name)
              .substr(0, fs::kMaxNameLength)};
}

class ReferenceCheck {
 public:
  explicit ReferenceCheck(Inventory inventory)
      : inventory_(std::move(inventory)), references_(inventory_.references) {
    std::erase_if(references_.entries, [this](const EntryRecord& record) {
      if (record.directory == 0) former_names_[record.entry.inode] = record.entry.name;
      return record.directory == 0;
    });
    std::ranges::sort(references_.inodes, {}, &InodeRecord::number);
    std::ranges::sort(references_.entries, {}, [](const EntryRecord& record) {
      return std::tie(record.entry.inode, record.directory, record.entry.name);
    });
    std::ranges::sort(references_.data_blocks);
    std::ranges::sort(references_.data_references, {}, [](const DataReference& reference) {
      return std::pair(reference.block, reference.page);
    });
    std::ranges::sort(inventory_.state.pending_work.orphans);
    std::ranges::sort(inventory_.state.pending_work.unclaimed_ranges);
  }

  std::set<Finding> Run() {
    if (!inventory_.IsAvailable(fs::kRootInode)) {
      AddFinding(MakeUnavailablePathFinding(fs::kRootInode, 0, "/"));
    } else if (!inventory_.directories.Contains(fs::kRootInode)) {
      AddFinding({FindingKind::kMissingBlock, fs::kRootInode, 0, "the root directory is absent"});
    }
    for (const EntryRecord& record : references_.entries) CheckEntry(record);
    CheckDataReferences();
    for (const IncompleteMap& map : inventory_.incomplete_maps) {
      if (!map.is_stub) {
        ReportDamagedFile(map.file, map.map_range, map.version, true, "a map page in the range");
      } else if (inventory_.IsAvailable(map.map_range)) {
        AddFinding({FindingKind::kDamagedSnapshot, map.map_range, map.file,
                    fmt::format("a snapshot lacks a map page of inode {}", map.file)});
      }
    }
    // An unavailable group may hold the references that seem to be missing.
    if (inventory_.unavailable_groups.empty()) {
      for (const InodeRecord& inode : references_.inodes) CheckLinkCount(inode);
      for (const BlockNumber number : references_.data_blocks) CheckDataBlock(number);
      inventory_.directories.FindCycles(inventory_.findings);
    }
    return AddPaths(std::move(inventory_.findings));
  }

  std::set<Finding> DescribeInodes() {
    std::ranges::sort(inventory_.survivors);
    std::set<Finding> findings;
    for (const InodeRecord& inode : references_.inodes) {
      if (inode.link_count == 0) continue;
      Finding finding{.kind = FindingKind::kUnverifiedInode,
                      .block = inode.number,
                      .description = fmt::format("inode {} may lack changes", inode.number),
                      .affected_inode = inode.number};
      if (std::ranges::binary_search(inventory_.survivors, inode.number)) {
        const std::span<const EntryRecord> links = GetLinks(inode.number);
        finding.kind = FindingKind::kLossSurvivor;
        finding.repairs = PlanEntryRemoval(inode);
        finding.repairs.emplace_back(
            PlanReattachment(inode, links.empty() ? "" : links.back().entry.name));
      }
      findings.insert(std::move(finding));
    }
    return AddPaths(std::move(findings));
  }

 private:
  void AddFinding(Finding finding) { inventory_.findings.insert(std::move(finding)); }

  const InodeRecord* FindInode(fs::InodeNumber number) const {
    const auto found =
        std::ranges::equal_range(references_.inodes, number, {}, &InodeRecord::number);
    return found.empty() ? nullptr : &found.front();
  }

  std::span<const EntryRecord> GetLinks(fs::InodeNumber inode) const {
    return std::ranges::equal_range(references_.entries, inode, {}, GetEntryInode);
  }

  std::string GetEntryPath(const EntryRecord& record) const {
    return inventory_.directories.GetPath(record.directory) + "/" + record.entry.name;
  }

  std::string GetPath(fs::InodeNumber inode) const {
    if (inventory_.directories.Contains(inode)) return inventory_.directories.GetPath(inode) + "/";
    const std::span<const EntryRecord> links = GetLinks(inode);
    return links.empty() ? fmt::format("<inode {}>", fs::GetDisplayNumber(inode))
                         : GetEntryPath(links.back());
  }

  std::set<Finding> AddPaths(std::set<Finding> findings) const {
    std::set<Finding> named_findings;
    while (!findings.empty()) {
      auto node = findings.extract(findings.begin());
      Finding& finding = node.value();
      if (finding.IsCorruptBlock() && finding.affected_inode == 0) {
        for (const DataReference& reference : std::ranges::equal_range(
                 references_.data_references, finding.block, {}, &DataReference::block)) {
          if (!reference.is_stale && !reference.is_retained)
            finding.affected_inode = reference.file;
        }
      }
      if (finding.affected_inode != 0) {
        finding.path = GetPath(finding.affected_inode);
        for (const EntryRecord& link : GetLinks(finding.affected_inode)) {
          std::string path = GetEntryPath(link);
          if (!S_ISDIR(link.entry.type) && path != finding.path)
            finding.other_paths.push_back(std::move(path));
        }
        finding.description = fmt::format("{:?}: {}", finding.path, finding.description);
      }
      named_findings.insert(named_findings.end(), std::move(node));
    }
    return named_findings;
  }

  // The entries go first, because a repair of the inode changes the version.
  std::vector<fs::Repair> PlanEntryRemoval(const InodeRecord& inode) const {
    std::vector<fs::Repair> repairs;
    for (const EntryRecord& link : GetLinks(inode.number)) {
      repairs.emplace_back(
          fs::RemoveEntry{inode.number, inode.version, link.directory, link.entry.name});
    }
    return repairs;
  }

  std::vector<fs::Repair> PlanDeletion(const InodeRecord& inode) const {
    std::vector<fs::Repair> repairs = PlanEntryRemoval(inode);
    repairs.emplace_back(fs::SetLinkCount{inode.number, inode.version, 0});
    return repairs;
  }

  // Only the first finding of a file has the repairs. A block that is merely unavailable causes
  // none.
  void ReportDamagedFile(fs::InodeNumber file, BlockNumber block, Version witness, bool is_in_use,
                         std::string_view part) {
    if (!inventory_.IsAvailable(block)) {
      if (is_in_use) {
        AddFinding({.kind = FindingKind::kUnavailablePath,
                    .block = block,
                    .witness = witness,
                    .description = fmt::format("{} {:#x} is in the unavailable group {}", part,
                                               block, GetGroupId(block)),
                    .affected_inode = file});
      }
      return;
    }
    Finding finding{FindingKind::kMissingBlock, block, witness,
                    fmt::format("{} {:#x} of inode {} is absent", part, block, file)};
    if (is_in_use) {
      finding.affected_inode = file;
      const InodeRecord* inode = FindInode(file);
      finding.is_in_unlinked_file =
          inode != nullptr && inode->link_count == 0 && GetLinks(file).empty();
      if (damaged_files_.insert(file).second && inode != nullptr && !finding.is_in_unlinked_file) {
        finding.repairs = PlanDeletion(*inode);
      }
    }
    AddFinding(std::move(finding));
  }

  void CheckEntry(const EntryRecord& record) {
    const auto& [directory, entry] = record;
    const InodeRecord* child = FindInode(entry.inode);
    if (child == nullptr) return ReportDanglingEntry(record);
    if (entry.type == child->type &&
        (!S_ISDIR(child->type) || (child->parent == directory && child->name == entry.name))) {
      return;
    }
    const std::string path = GetEntryPath(record);
    AddFinding({FindingKind::kTornDirectory,
                entry.inode,
                child->version,
                fmt::format("{:?} disagrees with inode {}", path, entry.inode),
                path,
                {fs::RemoveEntry{entry.inode, child->version, directory, entry.name}}});
  }

  void ReportDanglingEntry(const EntryRecord& record) {
    const auto& [directory, entry] = record;
    const std::string path = GetEntryPath(record) + (S_ISDIR(entry.type) ? "/" : "");
    if (!inventory_.IsAvailable(entry.inode)) {
      const Version witness = directory ^ std::hash<std::string>()(entry.name);
      return AddFinding(MakeUnavailablePathFinding(entry.inode, witness, path));
    }
    AddFinding({FindingKind::kDanglingEntry,
                entry.inode,
                directory,
                fmt::format("{:?} refers to the absent inode {}", path, entry.inode),
                path,
                {fs::RemoveEntry{entry.inode, 0, directory, entry.name}}});
  }

  void ReportMissingData(const DataReference& reference) {
    if (!reference.is_retained) {
      ReportDamagedFile(reference.file, reference.block, reference.file, !reference.is_stale,
                        "data block");
    } else if (inventory_.IsAvailable(reference.block)) {
      AddFinding({FindingKind::kDamagedSnapshot, reference.block, reference.file,
                  fmt::format("a snapshot lacks block {:#x} of inode {}", reference.block,
                              reference.file)});
    }
  }

  void CheckDataReferences() {
    const DataReference* previous = nullptr;
    for (const DataReference& reference : references_.data_references) {
      if (!std::ranges::binary_search(references_.data_blocks, reference.block)) {
        ReportMissingData(reference);
      } else if (previous != nullptr && previous->block == reference.block) {
        AddFinding({.kind = FindingKind::kBlockReferencedTwice,
                    .block = reference.block,
                    .description = fmt::format("inodes {} and {} both refer to data block {:#x}",
                                               previous->file, reference.file, reference.block),
                    .affected_inode = reference.file});
      }
      previous = &reference;
    }
  }

  void CheckDataBlock(BlockNumber number) {
    if (std::ranges::binary_search(references_.data_references, number, {},
                                   &DataReference::block)) {
      return;
    }
    const std::vector<BlockRange>& unclaimed = inventory_.state.pending_work.unclaimed_ranges;
    const auto range = std::ranges::upper_bound(unclaimed, number, {}, &BlockRange::GetEnd);
    if (range != unclaimed.end() && range->Contains(number)) return;
    AddFinding(MakeOrphanedBlockFinding(
        number, 0, fmt::format("data block {:#x} belongs to no file", number)));
  }

  std::vector<fs::Repair> PlanLinkRepair(const InodeRecord& inode) {
    const auto entry_count = static_cast<uint32_t>(GetLinks(inode.number).size());
    if (inode.number == fs::kRootInode || damaged_files_.contains(inode.number)) return {};
    if (inode.link_count == 0) return PlanDeletion(inode);
    if (entry_count == 0) {
      const std::string& name = S_ISDIR(inode.type) ? inode.name : former_names_[inode.number];
      return {PlanReattachment(inode, name)};
    }
    // A directory's surplus entries disagree with it, and are removed for that.
    if (S_ISDIR(inode.type)) return {};
    fs::SetLinkCount repair{inode.number, inode.version, entry_count};
    for (const EntryRecord& link : GetLinks(inode.number)) {
      repair.entries.emplace_back(link.directory, link.entry.name);
    }
    return {std::move(repair)};
  }

  void CheckLinkCount(const InodeRecord& inode) {
    const uint32_t count = GetLinks(inode.number).size() + (inode.number == fs::kRootInode);
    if (count != inode.link_count) {
      AddFinding({.kind = FindingKind::kWrongLinkCount,
                  .block = inode.number,
                  .witness = inode.version,
                  .description = fmt::format("inode {} has link count {} and {} entries",
                                             inode.number, inode.link_count, count),
                  .repairs = PlanLinkRepair(inode),
                  .affected_inode = inode.number});
    } else if (((count == 0 && !inode.is_stub) || inode.has_stale_pages) &&
               !std::ranges::binary_search(inventory_.state.pending_work.orphans, inode.number)) {
      AddFinding({.kind = FindingKind::kOrphanedBlock,
                  .block = inode.number,
                  .witness = inode.version,
                  .description = fmt::format("inode {} has blocks to free but is on no orphan list",
                                             inode.number),
                  .repairs = {fs::SetLinkCount{inode.number, inode.version, count}}});
    }
  }

  Inventory inventory_;
  ReferenceList& references_;
  std::map<fs::InodeNumber, std::string> former_names_;  // From the buckets of absent directories.
  std::set<fs::InodeNumber> damaged_files_;
};

}  // namespace

std::set<Finding> CheckReferences(Inventory inventory) {
  return ReferenceCheck(std::move(inventory)).Run();
}

std::set<Finding> DescribeListedInodes(Inventory inventory) {
  return ReferenceCheck(std::move(inventory)).DescribeInodes();
}

}  // namespace wutong::fsck
