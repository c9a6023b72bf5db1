// The frame of a journal batch from format 4 on. Each sector ends with a stamp, which names its
// batch and has its hash, and the last page is the parity of the others. So the frame itself shows
// whether its write was completed, and it survives the loss of any one page.
#pragma once

#include <functional>

#include "store/format.h"

namespace wutong::store {

// The frame starts with this, the payload's size, 4 zero bytes, and the payload.
inline constexpr std::string_view kStampedBatchMagic = "WUTONGJS";
inline constexpr size_t kSectorSize = 512;
inline constexpr size_t kStampSize = 12;

constexpr uint64_t ComputeStampedFrameSize(uint64_t payload_size) {
  constexpr size_t kPageContentSize = kPageSize / kSectorSize * (kSectorSize - kStampSize);
  const uint64_t size = kFrameHeaderSize + payload_size;
  return (((size + kPageContentSize - 1) / kPageContentSize) + 1) * kPageSize;
}

// Encodes and decodes the frame of one batch.
class StampedFrame {
 public:
  struct Contents {
    std::optional<Buffer> payload;
    // Without a payload: whether the write may have been completed. Otherwise it was torn.
    bool is_damaged = false;
  };

  StampedFrame(uint64_t journal_id, uint64_t sequence);

  Buffer EncodeFrame(std::span<const Buffer> payload) const;
  // Returns the frame's size, if `page` is its page `page_index` and has an intact sector.
  std::optional<uint64_t> FindFrameSize(const Buffer& page, size_t page_index) const;
  // Whether a sector of `page` has been written as part of this frame, and has changed since.
  bool HasDamagedSector(const Buffer& page, size_t page_index) const;
  // `frame` has the size of FindFrameSize.
  Contents DecodeFrame(const Buffer& frame,
                       const std::function<bool(size_t page_index)>& is_unreadable) const;

 private:
  enum class SectorState : uint8_t { kIntact, kDamaged, kAbsent };

  uint32_t ComputeSectorHash(const char* sector, size_t sector_index) const;
  SectorState ClassifySector(const char* sector, size_t sector_index) const;

  uint32_t tag_;
};

}  // namespace wutong::store
