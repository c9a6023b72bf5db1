#include "store/superblock.h"

#include <algorithm>

namespace wutong::store {
namespace {

// Partition tables, file systems, LVM and RAID have signatures this close to an end of the disk.
constexpr size_t kSignatureAreaSize = kMiB;

bool IsZero(const Buffer& bytes) {
  return bytes.data()[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

Task<Result<>> CheckDiskIsEmpty(Disk& disk, uint64_t disk_size) {
  for (const uint64_t offset : {uint64_t{0}, disk_size - kSignatureAreaSize}) {
    if (!IsZero(CO_TRY(co_await disk.Read(offset, kSignatureAreaSize)))) {
      co_return std::unexpected(
          Error{ErrorCode::kConflict,
                "the disk holds data that is not a Wutong store; check its path. Only a "
                "disk whose first and last MiB are zero is formatted",
                EMEDIUMTYPE});
    }
  }
  co_return {};
}

Result<> ValidateSuperblock(const Superblock& superblock, uint64_t disk_size, uint64_t cluster_id) {
  const DiskLayout& layout = superblock.layout;
  if (layout.format_version < 1 || layout.format_version > kLatestFormatVersion) {
    return MakeError(ErrorCode::kConflict,
                     "the disk has format version {}, and this program supports versions 1 to {}",
                     layout.format_version, kLatestFormatVersion);
  }
  if (layout.cluster_id != cluster_id) {
    return MakeError(ErrorCode::kConflict, "the disk belongs to cluster {:016x}, not {:016x}",
                     layout.cluster_id, cluster_id);
  }
  if (layout.journal_bytes < kMinJournalSize || layout.journal_bytes % kPageSize != 0 ||
      layout.journal_bytes > kMaxDataPageCount * kPageSize ||
      layout.data_page_count > kMaxDataPageCount ||
      layout.data_page_count < kMinDiskSize / kPageSize * 7 / 16 ||
      superblock.replay_position.offset % kPageSize != 0) {
    return MakeError(ErrorCode::kCorrupt,
                     "invalid superblock: journal_bytes={} data_page_count={} replay_offset={}",
                     layout.journal_bytes, layout.data_page_count,
                     superblock.replay_position.offset);
  }
  if (const uint64_t size = layout.GetPageOffset(layout.data_page_count); disk_size < size) {
    return MakeError(ErrorCode::kCorrupt, "the disk has {} bytes, but was formatted with {}",
                     disk_size, size);
  }
  return {};
}

}  // namespace

std::vector<uint64_t> ListSuperblockOffsets(const DiskLayout& layout, uint64_t disk_size) {
  std::vector<uint64_t> offsets{0, kPageSize};
  const uint64_t end_offset = layout.GetPageOffset(layout.data_page_count);
  if (end_offset + kPageSize <= disk_size) offsets.push_back(end_offset);
  return offsets;
}

Buffer EncodeSuperblock(const Superblock& superblock) {
  return EncodeFrame(kSuperblockMagic, {{Encode(superblock)}});
}

Result<Superblock> DecodeSuperblock(const Result<Buffer>& page) {
  const std::optional<Buffer> payload = DecodeFrame(kSuperblockMagic, TRY(page));
  if (!payload) return MakeError(ErrorCode::kCorrupt, "the disk's superblock is damaged");
  const auto layout = Decoder(*payload).ReadValue<DiskLayout>();
  const bool is_current =
      layout.format_version >= kFormatVersion && layout.format_version <= kLatestFormatVersion;
  return is_current ? Decode<Superblock>(*payload) : Superblock{layout};
}

Task<Result<std::optional<Superblock>>> FindSuperblock(Disk& disk, uint64_t cluster_id) {
  const uint64_t disk_size = disk.GetSize() / kPageSize * kPageSize;
  std::optional<Superblock> latest;
  Result<> damage;
  size_t foreign_page_count = 0;
  for (const uint64_t offset : {uint64_t{0}, uint64_t{kPageSize}, disk_size - kPageSize}) {
    // The last page of a format-1 disk is a data page, and another program that has taken a disk
    // may have left that page alone.
    if (offset >= kJournalOffset && (latest || (damage && foreign_page_count > 0))) break;
    const Result<Buffer> page = co_await disk.Read(offset, kPageSize);
    if (page && !page->GetView().starts_with(kSuperblockMagic)) {
      foreign_page_count += !IsZero(*page);
    } else if (const Result<Superblock> copy = DecodeSuperblock(page); !copy) {
      damage = std::unexpected(copy.error());
    } else if (copy->layout.format_version > kLatestFormatVersion) {
      latest = *copy;  // Its commit number is unknown.
      break;
    } else if (!latest || copy->commit_number > latest->commit_number) {
      latest = *copy;
    }
  }
  if (latest) {
    CO_TRY(ValidateSuperblock(*latest, disk_size, cluster_id));
  } else {
    CO_TRY(damage);
    CO_TRY(co_await CheckDiskIsEmpty(disk, disk_size));
  }
  co_return latest;
}

}  // namespace wutong::store
