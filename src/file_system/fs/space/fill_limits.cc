#include "fs/space/fill_limits.h"

#include <algorithm>

namespace wutong::fs {

FillLimits ComputeFillLimits(uint64_t average_disk_bytes) {
  // A small disk keeps a larger share, because a log takes as much of it as of a large one.
  constexpr double kMinHeadroomShare = 0.05;
  constexpr double kMaxHeadroomShare = 0.2;
  constexpr double kHeadroomBytes = 24 * kMiB;
  const double full = 1 - std::clamp(kHeadroomBytes / std::max<uint64_t>(average_disk_bytes, 1),
                                     kMinHeadroomShare, kMaxHeadroomShare);
  return {full, (full + FillLimits::kExhausted) / 2};
}

uint64_t ComputePlaceableBytes(const cluster::ClusterMap& map,
                               std::map<cluster::DiskId, uint64_t> free_bytes) {
  uint64_t total_bytes = 0;
  for (size_t group = 0; group < map.groups.size(); ++group) {
    if (!map.IsWritable(group)) continue;
    const std::vector<cluster::Replica>& write_set = map.groups[group].write_set;
    uint64_t byte_count = UINT64_MAX;
    for (const auto& replica : write_set) {
      byte_count = std::min(byte_count, free_bytes[replica.disk]);
    }
    for (const auto& replica : write_set) free_bytes[replica.disk] -= byte_count;
    total_bytes += byte_count;
  }
  return total_bytes;
}

}  // namespace wutong::fs
