#include "fsck/block_check.h"

#include <sys/stat.h>

#include "fs/caching/metadata_reader.h"
#include "lock/stored_locks.h"

namespace wutong::fsck {
namespace {

// `is_allowed(name)` tells whether the bucket may hold that name.
void CheckBucket(fs::InodeNumber directory, BlockNumber number, const fs::Bucket& bucket,
                 ReferenceRecorder& recorder, const auto& is_allowed) {
  for (const fs::StoredEntry& entry : bucket.entries) {
    if (!is_allowed(entry.name) || bucket.FindEntry(entry.name) != &entry) {
      recorder.AddFinding(
          {.kind = FindingKind::kTornDirectory,
           .block = number,
           .description = fmt::format(
               "entry {:?} of directory {} is misplaced, duplicated or in a removed directory",
               entry.name, directory),
           .affected_inode = directory});
    }
    recorder.AddEntry(directory, entry);
  }
}

Result<> CheckOwnedBlock(const OwnedRangeItem& item, const Block& block,
                         ReferenceRecorder& recorder, ScanRangesResponse& response) {
  const BlockNumber number = block.range.first;
  const uint64_t offset = number - item.first_block;
  if (item.kind == RangeKind::kStripe) {
    const uint64_t bucket_index = (uint64_t{item.stripe_index} << item.bucket_bit_count) + offset;
    const auto is_allowed = [&](std::string_view name) {
      return !item.is_unlinked &&
             fs::GetBucketIndex(fs::HashName(item.hash_seed, name), item.stripe_bit_count,
                                item.bucket_bit_count) == bucket_index;
    };
    CheckBucket(item.owner, number, TRY(fs::DecodeStructure<fs::Bucket>(block.data)), recorder,
                is_allowed);
  } else if (item.kind == RangeKind::kMap) {
    const bool is_stale = fs::ContainsPage(item.stale_pages, offset);
    const Result<fs::SalvagedMapPage> salvaged = DecodeTagged<fs::SalvagedMapPage>(block.data);
    if (salvaged) {
      recorder.AddFinding({.kind = FindingKind::kLossSurvivor,
                           .block = number,
                           .description = fmt::format("map page {:#x} may lack changes", number),
                           .repairs = {fs::RestoreMapPage{item.owner, number}},
                           .affected_inode = item.owner});
    }
    const fs::MapPage page =
        salvaged ? salvaged->page : TRY(fs::DecodeStructure<fs::MapPage>(block.data));
    response.mapped_bytes[item.owner] += recorder.AddMapPage(item.owner, number, page, is_stale);
  } else {
    std::ignore = TRY(fs::DecodeStructure<fs::DirectoryTime>(block.data));
  }
  return {};
}

}  // namespace

bool HasInodeTag(const Block& block) {
  return Decoder(block.data).ReadValue<uint8_t>() == fs::Inode::kFormatTag;
}

void GroupCheck::SetHeader(const Block& block) {
  if (const Result<fs::GroupHeader> header = fs::DecodeBlock<fs::GroupHeader>(block)) {
    header_ = *header;
  } else {
    recorder_.AddFinding(
        {FindingKind::kUnreadableBlock, block.range.first, block.version, header.error().message});
  }
}

bool GroupCheck::IsUnreserved(BlockNumber number) const {
  const uint64_t index = GetBlockIndex(number);
  const std::optional<fs::Region> region = fs::FindRegion(index);
  const uint32_t loss_count = map_.groups[GetGroupId(number)].CountCounterLosses();
  fs::GroupHeader header = header_;
  header.SkipLostReservations(GetGroupId(number), loss_count, map_.lost_logs.size());
  return region && index >= std::max(header.GetNextIndex(*region),
                                     fs::GetAllocatableIndexes(*region, loss_count).first);
}

void GroupCheck::CheckBlock(const Block& block) {
  const BlockNumber number = block.range.first;
  const uint64_t index = GetBlockIndex(number);
  if (IsUnreserved(number)) {
    recorder_.AddFinding(
        {FindingKind::kUnreservedBlock, number, 0,
         fmt::format("block {:#x} is past its group's allocation counter", number)});
  }
  if (index >= wal::kFirstLogIndex) {
    if (wal::IsBlockOfCurrentLog(map_, number)) return;
    recorder_.AddFinding(MakeOrphanedBlockFinding(
        number, block.version, fmt::format("log block {:#x} belongs to no current log", number)));
  } else if (index >= fs::kFirstDataIndex) {
    ++response_.data_block_count;
    recorder_.AddDataBlock(number);
  } else if (!fs::FindRegion(index) && number != fs::kRootInode) {
    if (index == 0) SetHeader(block);
    if (index < fs::kFirstSerialTableIndex) return AddLockedBlocks(block);
    if (const auto chunk = fs::DecodeBlock<fs::SerialChunk>(block); !chunk) {
      recorder_.AddFinding(
          {FindingKind::kUnreadableBlock, number, block.version, chunk.error().message});
    }
  } else if (!HasInodeTag(block)) {
    AddOccupiedBlock(number);
  } else if (const Result<> result = CheckInode(block); !result) {
    recorder_.AddFinding(
        {FindingKind::kUnreadableBlock, number, block.version, result.error().message});
  }
}

Result<> GroupCheck::CheckInode(const Block& block) {
  const fs::InodeNumber number = block.range.first;
  fs::Inode inode = TRY(fs::DecodeBlock<fs::Inode>(block));
  ++response_.inode_count;
  if (fs::IsLossSurvivor(map_, number, inode)) {
    response_.survivors.push_back(number);
    recorder_.AddResponseBytes(sizeof(number));
  }
  InodeRecord record{number, block.version, inode.status.mode & S_IFMT, inode.status.link_count,
                     !inode.stale_pages.empty()};
  record.is_stub = inode.GetHistory().is_stub;
  if (inode.IsDirectory()) {
    record.parent = inode.parent;
    record.name = std::move(inode.name);
    response_.directories.push_back(record);
    recorder_.AddResponseBytes(sizeof(record) + record.name.size());
    const bool may_have_entries = !inode.IsStriped() && record.link_count > 0;
    CheckBucket(number, number, inode.inline_bucket, recorder_,
                [&](std::string_view /*name*/) { return may_have_entries; });
  } else {
    inode.status.allocated_bytes -=
        std::min<uint64_t>(inode.status.allocated_bytes,
                           recorder_.AddMapPage(number, number, inode.first_page, false));
  }
  recorder_.AddInode(record);

  if (inode.IsDirectory() ? inode.IsStriped() : inode.HasMapPages()) {
    inode.extended_attributes.clear();
    inode.inline_data = {};
    inode.first_page = {};
    inode.GetHistory().is_stub = record.is_stub;
    inode.inline_bucket = {};
    response_.range_owners.push_back({number, block.version, Encode(inode)});
    recorder_.AddResponseBytes(sizeof(RangeOwner) + response_.range_owners.back().encoding.size());
  }
  return {};
}

void GroupCheck::AddLockedBlocks(const Block& block) {
  const std::optional<lock::StoredLocks> stored = lock::DecodeStoredLocks(block);
  if (!stored) return;
  LockedBlocks locked{stored->holder, GetGroupId(block.range.first)};
  for (const lock::HeldLock& held : stored->locks) {
    if ((held.rights & (lock::kIntentWrite | lock::kNameWrite)) != 0) {
      locked.numbers.push_back(held.name);
    }
  }
  recorder_.AddResponseBytes(sizeof(locked) + (locked.numbers.size() * sizeof(BlockNumber)));
  response_.locked_blocks.push_back(std::move(locked));
}

void GroupCheck::AddOccupiedBlock(BlockNumber number) {
  std::vector<BlockRange>& ranges = response_.occupied_ranges;
  if (!ranges.empty() && ranges.back().first / kOccupiedRangeSize == number / kOccupiedRangeSize) {
    ranges.back().count = number + 1 - ranges.back().first;
  } else {
    ranges.push_back({number, 1});
    recorder_.AddResponseBytes(sizeof(BlockRange));
  }
}

void CheckRangeBlock(const OwnedRangeItem& item, const Block& block, ReferenceRecorder& recorder,
                     ScanRangesResponse& response) {
  const BlockNumber number = block.range.first;
  if (HasInodeTag(block)) return;
  if (item.kind == RangeKind::kUnowned) {
    recorder.AddFinding(MakeOrphanedBlockFinding(
        number, 0, fmt::format("metadata block {:#x} belongs to no inode", number)));
    for (const fs::StoredEntry& entry :
         DecodeTagged<fs::Bucket>(block.data).value_or(fs::Bucket()).entries) {
      recorder.AddEntry(0, entry);
    }
  } else if (const Result<> result = CheckOwnedBlock(item, block, recorder, response); !result) {
    recorder.AddFinding({.kind = item.kind == RangeKind::kStripe ? FindingKind::kTornDirectory
                                                                 : FindingKind::kUnreadableBlock,
                         .block = number,
                         .description = fmt::format("block {:#x} of inode {}: {}", number,
                                                    item.owner, result.error().message),
                         .affected_inode = item.owner});
  }
}

}  // namespace wutong::fsck
