#include "wal/discard_pacing.h"

#include "cluster/member/space_ledger.h"

namespace wutong::wal {

Duration GetDiscardDelay(const cluster::Membership& membership, GroupId group) {
  // A tombstone takes about 100 bytes, so the store's reserve of 1/32 lasts for 10 s.
  constexpr int64_t kCapacityBytesPerTombstonePerSecond = 32 * kKiB;
  const cluster::ClusterMap& map = membership.GetMap();
  Duration delay = 0ns;
  if (group >= map.groups.size()) return delay;
  for (const cluster::Replica& replica : map.groups[group].write_set) {
    if (replica.role != cluster::ReplicaRole::kSubstitute ||
        membership.GetDiskUtilization(replica.disk) < cluster::kFullSubstituteUtilization) {
      continue;
    }
    const auto capacity_bytes = static_cast<int64_t>(map.disks.at(replica.disk).capacity_bytes);
    delay = std::max(delay, Duration(1s) * kCapacityBytesPerTombstonePerSecond / capacity_bytes);
  }
  return delay;
}

}  // namespace wutong::wal
