// Deterministic sampling, so that any thread or host can recompute what another one wrote.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/bit_mixing.h"

namespace wutong::bench {

inline uint64_t HashWords(uint64_t first, uint64_t second = 0) {
  return MixBits(first * kGoldenRatio + second + 1);
}

// Exponent 1, over [0, item_count).
class ZipfDistribution {
 public:
  explicit ZipfDistribution(size_t item_count) {
    double sum = 0;
    for (size_t rank = 1; rank <= item_count; ++rank) cumulative_.push_back(sum += 1.0 / rank);
  }

  size_t SampleIndex(uint64_t key) const {
    return std::ranges::lower_bound(cumulative_, ToUnitInterval(key) * cumulative_.back()) -
           cumulative_.begin();
  }

 private:
  std::vector<double> cumulative_;
};

}  // namespace wutong::bench
