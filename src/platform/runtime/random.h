#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <limits>
#include <string>

#include "base/bit_mixing.h"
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
  uint64_t operator()() { return MixBits(state_ += kGoldenRatio); }

  // In [0, count).
  uint64_t GenerateIndex(uint64_t count) { return (__uint128_t{(*this)()} * count) >> 64; }
  // In [minimum, maximum].
  Duration GenerateDuration(Duration minimum, Duration maximum) {
    return minimum + Duration(GenerateIndex((maximum - minimum).count() + 1));
  }
  bool GenerateBool(double probability = 0.5) {
    return probability > 0 && ToUnitInterval((*this)()) < probability;
  }
  std::string GenerateBytes(size_t size) {
    std::string bytes(size, '\0');
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      const uint64_t word = (*this)();
      std::memcpy(&bytes[offset], &word, std::min(sizeof(word), size - offset));
    }
    return bytes;
  }
  template <typename T>
  T SelectValue(std::initializer_list<T> values) {
    return values.begin()[GenerateIndex(values.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace wutong
