#pragma once

#include <array>
#include <bit>

#include "lock/lock_rights.h"

namespace wutong::lock {

inline constexpr int kRightCount = 8;

// Rights conflict only within a family.
inline constexpr std::array<LockRights, 3> kRightsFamilies = {kModeX, kModeNameX, kOpen | kDelete};

// A node changes blocks only under one of these.
inline constexpr LockRights kChangeRights = kIntentWrite | kWrite | kNameWrite | kDelete;

// Adds to `dropped` the rights that cannot be held without them.
constexpr LockRights AddDependentRights(LockRights dropped) {
  if (dropped & kIntentRead) dropped |= kModeX;
  if (dropped & (kIntentWrite | kRead)) dropped |= kWrite;
  if (dropped & kNameRead) dropped |= kNameWrite;
  return dropped;
}

// Calls `function` with the bit index of each of `rights`.
template <typename Function>
void ForEachRight(LockRights rights, Function function) {
  for (; rights != 0; rights &= rights - 1) function(std::countr_zero(rights));
}

}  // namespace wutong::lock
