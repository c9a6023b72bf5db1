// How full the file system lets disks become, and how much data still fits. See docs/space.md.
#pragma once

#include <map>

#include "cluster/cluster_map.h"

namespace wutong::fs {

// Shares of a disk's capacity.
struct FillLimits {
  // What `df` counts. Other disks are preferred from here on.
  double full = 0;
  // No reservation counts on more, and no metadata block grows from here on.
  double overfull = 0;
  // Data that was reserved is stored up to here.
  static constexpr double kExhausted = 0.99;
};

// Figures of free space omit these last bytes, in which the reservation of a write may not fit.
inline constexpr uint64_t kUnreportedBytes = 2 * kMiB;

// How far a commit may fill a disk.
enum class DiskLimit : uint8_t {
  kExhausted,  // To FillLimits::kExhausted.
  kCapacity,   // For a commit whose wait would block other calls.
};

FillLimits ComputeFillLimits(uint64_t average_disk_bytes);

// Returns a lower bound, within a factor of the replica count, on the bytes that can be stored in
// the writable groups of `map`. A disk that is not in `free_bytes` has no room.
uint64_t ComputePlaceableBytes(const cluster::ClusterMap& map,
                               std::map<cluster::DiskId, uint64_t> free_bytes);

}  // namespace wutong::fs
