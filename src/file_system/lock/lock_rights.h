#pragma once

#include <cstdint>

namespace wutong::lock {

// What a node holds of one lock: a set of rights. Rights conflict only between different nodes.
using LockRights = uint8_t;

inline constexpr LockRights kIntentRead = 1 << 0;   // Conflicts with kWrite.
inline constexpr LockRights kIntentWrite = 1 << 1;  // Conflicts with kRead and kWrite.
inline constexpr LockRights kRead = 1 << 2;         // Conflicts with kIntentWrite and kWrite.
inline constexpr LockRights kWrite = 1 << 3;        // Conflicts with all four.
inline constexpr LockRights kNameRead = 1 << 4;     // Conflicts with kNameWrite.
inline constexpr LockRights kNameWrite = 1 << 5;    // Conflicts with both.
inline constexpr LockRights kOpen = 1 << 6;         // Conflicts with kDelete.
inline constexpr LockRights kDelete = 1 << 7;       // Conflicts with kOpen and kDelete.

// The modes that are requested. Each includes the rights that it implies, so a holder that gives up
// only the conflicting rights is left with the strongest compatible mode.
inline constexpr LockRights kModeIS = kIntentRead;
inline constexpr LockRights kModeIX = kIntentRead | kIntentWrite;
inline constexpr LockRights kModeS = kIntentRead | kRead;
inline constexpr LockRights kModeX = kModeIX | kModeS | kWrite;
inline constexpr LockRights kModeNameX = kNameRead | kNameWrite;

constexpr bool HasAllRights(LockRights held, LockRights required) {
  return (held & required) == required;
}

// The rights that no other node may hold while one node holds `rights`.
constexpr LockRights GetConflictingRights(LockRights rights) {
  LockRights conflicts = 0;
  if (rights & kIntentRead) conflicts |= kWrite;
  if (rights & kIntentWrite) conflicts |= kRead | kWrite;
  if (rights & kRead) conflicts |= kIntentWrite | kWrite;
  if (rights & kWrite) conflicts |= kModeX;
  if (rights & kNameRead) conflicts |= kNameWrite;
  if (rights & kNameWrite) conflicts |= kModeNameX;
  if (rights & kOpen) conflicts |= kDelete;
  if (rights & kDelete) conflicts |= kOpen | kDelete;
  return conflicts;
}

}  // namespace wutong::lock
