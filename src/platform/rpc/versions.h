#pragma once

#include <cstdint>

namespace wutong::rpc {

struct VersionRange {
  uint32_t max = 0;  // First, because a hello of wire version 1 starts with its version.
  uint32_t min = 0;

  bool Contains(uint32_t version) const { return min <= version && version <= max; }
};

// What this program supports; docs/wire-format.md says when to raise each. Only a test that
// imitates another release assigns to them, before any thread starts.
struct SupportedVersions {
  // Of the handshake and the frames.
  static inline VersionRange wire_versions{.max = 2, .min = 2};
  // Of the methods and the stored structures. Stored data of a lower level opens too.
  static inline VersionRange feature_levels{.max = 4, .min = 3};
};

}  // namespace wutong::rpc
