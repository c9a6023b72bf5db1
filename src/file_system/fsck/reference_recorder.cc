#include "fsck/reference_recorder.h"

#include <sys/stat.h>
#include <xxhash.h>

#include "fs/files/file_map.h"

namespace wutong::fsck {
namespace {

constexpr size_t kMaxRecordBytes = kMiB;
constexpr size_t kMaxSumCount = 1 << 16;
// Beyond the 32 bits of a file type.
constexpr uint64_t kDataBlockTag = uint64_t{1} << 32;
constexpr uint64_t kPendingFreeTag = uint64_t{2} << 32;

// Odd, so that no multiple below 2^64 is 0.
uint64_t HashTarget(BlockNumber target, uint64_t tag) {
  return XXH3_64bits_withSeed(&target, sizeof(target), tag) | 1;
}

uint64_t HashLink(fs::InodeNumber inode, uint32_t type, fs::InodeNumber parent,
                  std::string_view name) {
  const uint64_t hash = HashTarget(inode, type);
  if (!S_ISDIR(type)) return hash;
  return XXH3_64bits_withSeed(name.data(), name.size(), HashTarget(parent, hash)) | 1;
}

}  // namespace

void ReferenceRecorder::AddInode(const InodeRecord& inode) {
  if (!SelectTarget(inode.number)) return;
  if (!mode_.cells) {
    byte_count_ += sizeof(inode) + inode.name.size();
    return output_.references.inodes.push_back(inode);
  }
  const uint64_t entry_count = uint64_t{inode.link_count} - (inode.number == fs::kRootInode);
  uint64_t term = -entry_count * HashLink(inode.number, inode.type, inode.parent, inode.name);
  // Nothing cancels this: only the listed inodes are compared with the orphan lists.
  if ((inode.link_count == 0 && !inode.is_stub) || inode.has_stale_pages) {
    term += HashTarget(inode.number, kPendingFreeTag);
  }
  AddToSum(inode.number, term);
}

void ReferenceRecorder::AddEntry(fs::InodeNumber directory, const fs::StoredEntry& entry) {
  if (!SelectTarget(entry.inode)) return;
  if (mode_.cells) {
    return AddToSum(entry.inode, HashLink(entry.inode, entry.type, directory, entry.name));
  }
  byte_count_ += sizeof(EntryRecord) + entry.name.size();
  output_.references.entries.push_back({directory, entry});
}

void ReferenceRecorder::AddDataBlock(BlockNumber number) {
  if (!SelectTarget(number)) return;
  if (mode_.cells) return AddToSum(number, -HashTarget(number, kDataBlockTag));
  byte_count_ += sizeof(number);
  output_.references.data_blocks.push_back(number);
}

void ReferenceRecorder::AddDataReference(const DataReference& reference) {
  if (!SelectTarget(reference.block)) return;
  if (mode_.cells) return AddToSum(reference.block, HashTarget(reference.block, kDataBlockTag));
  byte_count_ += sizeof(reference);
  output_.references.data_references.push_back(reference);
}

uint64_t ReferenceRecorder::AddMapPage(fs::InodeNumber file, BlockNumber page_number,
                                       const fs::MapPage& page, bool is_stale) {
  uint64_t mapped_bytes = 0;
  for (const auto& [block, size] : fs::GetBlockSizes(page.extents)) {
    mapped_bytes += size;
    AddDataReference({block, file, page_number, is_stale});
  }
  return mapped_bytes;
}

void ReferenceRecorder::AddFinding(Finding finding) {
  byte_count_ += sizeof(finding) + finding.description.size();
  output_.findings.push_back(std::move(finding));
}

bool ReferenceRecorder::IsFull() const {
  return byte_count_ > kMaxRecordBytes || sums_.size() > kMaxSumCount;
}

ScanOutput ReferenceRecorder::TakeOutput() {
  for (const auto& [cell, sum] : sums_) {
    if (sum != 0) output_.sums.emplace_back(cell, sum);
  }
  return std::move(output_);
}

bool ReferenceRecorder::SelectTarget(BlockNumber target) {
  const bool is_selected = mode_.filter.IsSelected(target);
  output_.selected_count += is_selected;
  return is_selected;
}

void ReferenceRecorder::AddToSum(BlockNumber target, uint64_t term) {
  sums_[mode_.cells->GetCell(target)] += term;
}

}  // namespace wutong::fsck
