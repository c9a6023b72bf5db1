#pragma once

#include <vector>

#include "base/buffer.h"

namespace wutong::cluster {

// The epochs that follow the snapshot of the map on a data disk.
struct SavedDeltas {
  static constexpr uint8_t kFormatTag = 0x1f;
  uint64_t tick = 0;
  std::vector<Buffer> deltas;  // Each is a compressed MapDelta.
};

}  // namespace wutong::cluster
