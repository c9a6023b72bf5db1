#pragma once

#include "block/server_context.h"

namespace wutong::block {

// Where a scrub pass continues. Each group's index is verified before its blocks.
struct ScrubPosition {
  static constexpr uint8_t kFormatTag = 0x7a;

  BlockNumber next_number = 0;
  bool is_index_verified = false;  // That of the group of `next_number`.

  friend bool operator==(const ScrubPosition&, const ScrubPosition&) = default;
};

// Returns the start of a pass if the disk has no valid position.
Task<ScrubPosition> LoadScrubPosition(store::BlockStore& store);
// A failure only makes a later pass repeat some work, so it is not reported.
Task<> SaveScrubPosition(ServerContext& server, ScrubPosition position);

}  // namespace wutong::block
