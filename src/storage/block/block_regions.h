// What the block layer knows of the indexes within a group. See docs/block-numbers.md.
#pragma once

#include <cstdint>

namespace wutong::block {

// File data, which ends at kFirstCommitRecordIndex, is read only through a file's map.
inline constexpr uint64_t kFirstFileDataIndex = uint64_t{1} << 47;
// Each log has an aligned range, in which its records follow its checkpoints.
inline constexpr uint64_t kLogBlockCount = uint64_t{1} << 22;
inline constexpr uint64_t kRingOffset = 256;

}  // namespace wutong::block
