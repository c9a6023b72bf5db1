#pragma once

#include <cstdint>
#include <initializer_list>
#include <limits>

#include "runtime/event_loop.h"

namespace wutong {

// A SplitMix64 generator. Its sequence depends only on the seed, not on the standard library. Not
// for secrets.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  // In [0, count).
  uint64_t GenerateIndex(uint64_t count) { return (__uint128_t{(*this)()} * count) >> 64; }
  // In [minimum, maximum].
  Duration GenerateDuration(Duration minimum, Duration maximum) {
    return minimum + Duration(GenerateIndex((maximum - minimum).count() + 1));
  }
  bool GenerateBool(double probability = 0.5) {
    return probability > 0 && static_cast<double>((*this)() >> 11) * 0x1p-53 < probability;
  }
  template <typename T>
  T SelectValue(std::initializer_list<T> values) {
    return values.begin()[GenerateIndex(values.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace wutong
