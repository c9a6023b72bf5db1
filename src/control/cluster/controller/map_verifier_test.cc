#include "cluster/controller/map_verifier.h"

#include <gtest/gtest.h>

#include "cluster/map/feature_level.h"

namespace wutong::cluster {
namespace {

// The store and its only disk are restored. A later node, whose disk is in `state` and shows no
// data, offers the later map. Returns whether that map is restored.
bool IsLaterMapRestored(DiskState state) {
  ClusterMap stored{.epoch = 10, .cluster_id = 1, .feature_level = kDiskMapFeatureLevel};
  stored.nodes[0] = {.name = "restored"};
  stored.disks[DiskId{0}] = {.uuid = 1, .state = DiskState::kOnline, .write_counter = 5};
  stored.groups.push_back({.write_set = {{.disk = DiskId{0}}}});
  ClusterMap later = stored;
  later.epoch = 20;
  later.disks[DiskId{0}].write_counter = 50;

  JoinRequest restored_request{.identity = {.name = "restored"}};
  restored_request.disks.push_back({.status = {.uuid = 1, .write_counter = 5}});
  JoinRequest later_request{.identity = {.name = "later"}};
  later_request.disks.push_back({.state = state});
  later_request.persisted_map = later;

  MapVerifier verifier(stored, /*keyring=*/nullptr, /*term_id=*/1);
  CHECK(verifier.RecordJoin(restored_request, TimePoint()));
  CHECK(verifier.RecordJoin(later_request, TimePoint()));
  return verifier.Update(TimePoint() + 1min).has_value();
}

TEST(MapVerifierTest, RestoresMapOfNodeWhoseDiskIsNotOpen) {
  EXPECT_TRUE(IsLaterMapRestored(DiskState::kFailed));
  EXPECT_TRUE(IsLaterMapRestored(DiskState::kOffline));
  EXPECT_FALSE(IsLaterMapRestored(DiskState::kOnline));
}

}  // namespace
}  // namespace wutong::cluster
