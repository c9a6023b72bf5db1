#include "store/stamped_frame.h"

#include <xxhash.h>

#include <algorithm>

namespace wutong::store {
namespace {

constexpr size_t kContentSize = kSectorSize - kStampSize;
constexpr size_t kSectorsPerPage = kPageSize / kSectorSize;

struct Stamp {
  uint32_t page_count;  // Of the frame.
  uint32_t hash;        // Of the sector up to here, its index and the tag.
  uint32_t tag;
};
static_assert(sizeof(Stamp) == kStampSize);

// Parity starts from this, so that no parity page starts with the magic of its frame.
constexpr char kInitialParity = '\xff';

void AddToParity(char* __restrict parity, const char* __restrict contents) {
  for (size_t index = 0; index < kContentSize; ++index) parity[index] ^= contents[index];
}

}  // namespace

StampedFrame::StampedFrame(uint64_t journal_id, uint64_t sequence)
    // No zeroed sector has the tag.
    : tag_(std::max<uint32_t>(XXH3_64bits_withSeed(&sequence, sizeof(sequence), journal_id), 1)) {}

uint32_t StampedFrame::ComputeSectorHash(const char* sector, size_t sector_index) const {
  // A seed would cost more than the hash of so few bytes.
  const std::array<uint64_t, 3> fields{XXH3_64bits(sector, kContentSize + sizeof(uint32_t)),
                                       sector_index, tag_};
  return XXH3_64bits(fields.data(), sizeof(fields));
}

// A sector that the write has not reached has neither value, whatever the ring held before.
StampedFrame::SectorState StampedFrame::ClassifySector(const char* sector,
                                                       size_t sector_index) const {
  const auto stamp = LoadFixed<Stamp>(sector + kContentSize);
  const bool has_tag = stamp.tag == tag_;
  const bool has_hash = stamp.hash == ComputeSectorHash(sector, sector_index);
  if (has_tag != has_hash) return SectorState::kDamaged;
  return has_tag ? SectorState::kIntact : SectorState::kAbsent;
}

Buffer StampedFrame::EncodeFrame(std::span<const Buffer> payload) const {
  uint32_t payload_size = 0;
  for (const Buffer& segment : payload) payload_size += segment.size();
  Buffer frame = Buffer::AllocateAligned(ComputeStampedFrameSize(payload_size));
  char* const start = frame.GetMutableData();
  char* const parity = start + frame.size() - kPageSize;

  size_t offset = 0;
  const auto append_bytes = [&](std::string_view bytes) {
    while (!bytes.empty()) {
      const size_t size = bytes.copy(start + offset, kContentSize - (offset % kSectorSize));
      bytes.remove_prefix(size);
      offset += size;
      if (offset % kSectorSize == kContentSize) offset += kStampSize;
    }
  };
  append_bytes(kStampedBatchMagic);
  offset = StoreFixed(start + offset, uint64_t{payload_size}) - start;
  for (const Buffer& segment : payload) append_bytes(segment.GetView());
  std::fill(start + offset, parity, 0);
  std::fill_n(parity, kPageSize, kInitialParity);

  for (size_t index = 0; index < frame.size() / kSectorSize; ++index) {
    char* const sector = start + (index * kSectorSize);
    if (sector < parity) AddToParity(parity + (index % kSectorsPerPage * kSectorSize), sector);
    Stamp stamp{.page_count = static_cast<uint32_t>(frame.size() / kPageSize), .tag = tag_};
    StoreFixed(sector + kContentSize, stamp.page_count);
    stamp.hash = ComputeSectorHash(sector, index);
    StoreFixed(sector + kContentSize, stamp);
  }
  return frame;
}

std::optional<uint64_t> StampedFrame::FindFrameSize(const Buffer& page, size_t page_index) const {
  for (size_t index = 0; index < kSectorsPerPage; ++index) {
    const char* const sector = page.data() + (index * kSectorSize);
    const uint64_t page_count = LoadFixed<Stamp>(sector + kContentSize).page_count;
    if (ClassifySector(sector, (page_index * kSectorsPerPage) + index) == SectorState::kIntact &&
        page_count > 1) {
      return page_count * kPageSize;
    }
  }
  return std::nullopt;
}

bool StampedFrame::HasDamagedSector(const Buffer& page, size_t page_index) const {
  for (size_t index = 0; index < kSectorsPerPage; ++index) {
    if (ClassifySector(page.data() + (index * kSectorSize),
                       (page_index * kSectorsPerPage) + index) == SectorState::kDamaged) {
      return true;
    }
  }
  return false;
}

// The sectors at one offset of each page form a column, of which parity replaces any one.
StampedFrame::Contents StampedFrame::DecodeFrame(
    const Buffer& frame, const std::function<bool(size_t page_index)>& is_unreadable) const {
  const size_t sector_count = frame.size() / kSectorSize;
  std::string contents(sector_count * kContentSize, 0);
  bool is_damaged = false;
  for (size_t column = 0; column < kSectorsPerPage; ++column) {
    std::array<char, kContentSize> parity{};
    parity.fill(kInitialParity);
    std::vector<size_t> invalid_indexes;
    size_t absent_count = 0;
    for (size_t index = column; index < sector_count; index += kSectorsPerPage) {
      const char* const sector = frame.data() + (index * kSectorSize);
      const SectorState state = is_unreadable(index / kSectorsPerPage)
                                    ? SectorState::kDamaged
                                    : ClassifySector(sector, index);
      if (state == SectorState::kIntact) {
        std::copy_n(sector, kContentSize, &contents[index * kContentSize]);
        AddToParity(parity.data(), sector);
      } else {
        invalid_indexes.push_back(index);
        absent_count += state == SectorState::kAbsent;
      }
    }
    if (absent_count > 1) return {};
    is_damaged |= invalid_indexes.size() > 1;
    if (invalid_indexes.size() == 1) {
      std::ranges::copy(parity, &contents[invalid_indexes.front() * kContentSize]);
    }
  }
  const auto payload_size = LoadFixed<uint32_t>(&contents[kStampedBatchMagic.size()]);
  if (is_damaged || ComputeStampedFrameSize(payload_size) != frame.size()) {
    return {.is_damaged = true};
  }
  return {Buffer::CopyFrom(std::string_view(contents).substr(kFrameHeaderSize, payload_size))};
}

}  // namespace wutong::store
