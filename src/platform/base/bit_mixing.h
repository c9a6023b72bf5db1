// Arithmetic shared by hash functions and seeded generators. Not for secrets.
#pragma once

#include <cstdint>

namespace wutong {

// 2^64 divided by the golden ratio. It is odd, so multiplying by it is a bijection.
inline constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

// The finalizer of SplitMix64.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Maps uniform bits to a uniform value in [0, 1).
constexpr double ToUnitInterval(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

}  // namespace wutong
