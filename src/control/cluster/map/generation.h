// Each takeover starts a *generation* of the cluster map, in a new consensus store. The top bits of
// an epoch count them, so every request shows a controller whether its store has been replaced.
#pragma once

#include "base/ids.h"

namespace wutong::cluster {

inline constexpr int kGenerationShift = 40;

constexpr uint64_t GetGeneration(Epoch epoch) { return epoch >> kGenerationShift; }

constexpr Epoch GetNextGenerationEpoch(Epoch epoch) {
  return (GetGeneration(epoch) + 1) << kGenerationShift;
}

}  // namespace wutong::cluster
