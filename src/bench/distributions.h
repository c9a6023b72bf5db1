// Deterministic sampling, so that any thread or host can recompute what another one wrote.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace wutong::bench {

inline constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

inline uint64_t HashWords(uint64_t first, uint64_t second = 0) {
  uint64_t value = first * kGoldenRatio + second + 1;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

inline double ToUnitInterval(uint64_t key) { return static_cast<double>(key >> 11) * 0x1p-53; }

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
