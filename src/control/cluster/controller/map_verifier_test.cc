#include "cluster/controller/map_verifier.h"

#include <gtest/gtest.h>

namespace wutong::cluster {
namespace {

// The store and its only disk are restored. A later node, whose disk is in `state` and shows no
// data, offers the later map. Returns whether that map is restored.
bool IsLaterMapRestored(DiskState state) {
  ClusterMap stored{.epoch = 10, .cluster_id = 1, .feature_level = 2};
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

JoinRequest MakeOffer(uint32_t map_feature_level) {
  ClusterMap map{.epoch = 10, .cluster_id = 1, .tick = 100, .feature_level = map_feature_level};
  map.nodes = {{0, {.name = "a"}}, {1, {.name = "b", .maintenance_end_tick = 150}}};
  map.groups.emplace_back();
  return {.identity = {.name = "a"}, .persisted_map = map};
}

TEST(MapVerifierTest, RestoresNoMapOfWhichAProgramMayHaveDroppedFields) {
  const uint32_t level = rpc::SupportedVersions::feature_levels.max;
  JoinRequest old_node_request = MakeOffer(level);
  --old_node_request.identity.feature_levels.max;
  JoinRequest new_node_request = MakeOffer(level + 1);
  ++new_node_request.identity.feature_levels.max;
  const ClusterMap stored;
  MapVerifier verifier(stored, /*keyring=*/nullptr, /*term_id=*/1);
  EXPECT_FALSE(verifier.RecordJoin(old_node_request, TimePoint()));
  EXPECT_FALSE(verifier.RecordJoin(new_node_request, TimePoint()));
  EXPECT_FALSE(verifier.Update(TimePoint() + 1min));
}

TEST(MapVerifierTest, RestoreKeepsTheRemainingTimeOfAMaintenance) {
  const ClusterMap stored;
  MapVerifier verifier(stored, /*keyring=*/nullptr, /*term_id=*/1);
  ASSERT_TRUE(verifier.RecordJoin(MakeOffer(/*map_feature_level=*/2), TimePoint()));
  const ClusterMap map = verifier.Update(TimePoint() + 1min).value();
  EXPECT_FALSE(map.nodes.at(0).IsInMaintenance());
  EXPECT_EQ(map.nodes.at(1).maintenance_end_tick, map.tick + 50);
}

class FixedKeyring : public LocalKeyring {
 public:
  const Keyring& GetKeyring() const override { return keyring_; }
  const std::string& GetOwnLinkKey() const override { return own_key_; }
  void RecordCommittedKeyring(const Keyring& /*keyring*/) override {}
  void ReplaceKeyring(Keyring /*keyring*/) override {}

 private:
  Keyring keyring_;
  std::string own_key_ = "new key";
};

// Node "a" takes over alone, with a map in which "b" and "c" run.
class LoneTakeoverTest : public testing::Test {
 protected:
  void RestoreMap(const std::string& key_in_map) {
    ClusterMap map{.epoch = 10, .cluster_id = 1};
    map.nodes = {{0, {.name = "a"}},
                 {1, {.name = "b", .incarnation = 2}},
                 {2, {.name = "c", .incarnation = 3}}};
    map.keyring.records["a"].link_key = key_in_map;
    map.groups.emplace_back();
    JoinRequest request{.identity = {.name = "a"}};
    request.persisted_map = map;
    CHECK(verifier_.RecordJoin(request, TimePoint()));
    stored_ = verifier_.Update(TimePoint() + 1min).value();
  }

  // Returns whether joins wait after the request.
  bool AskToJoin(const std::string& name, Duration time) {
    CHECK(verifier_.RecordJoin({.identity = {.name = name}}, TimePoint() + time));
    return verifier_.IsAwaitingRekeyedNodes(TimePoint() + time);
  }

  FixedKeyring keyring_;
  ClusterMap stored_;
  MapVerifier verifier_{stored_, &keyring_, /*term_id=*/1};
};

TEST_F(LoneTakeoverTest, AdmitsRekeyedNodesOnceAllHaveOfferedTheirMaps) {
  RestoreMap("revoked key");
  EXPECT_FALSE(AskToJoin("a", 61s));
  EXPECT_TRUE(AskToJoin("b", 600s));
  EXPECT_FALSE(AskToJoin("c", 601s));
}

TEST_F(LoneTakeoverTest, WaitsThirtySecondsForAbsentNode) {
  RestoreMap("revoked key");
  EXPECT_TRUE(AskToJoin("b", 600s));
  EXPECT_TRUE(AskToJoin("b", 629s));
  EXPECT_FALSE(AskToJoin("b", 630s));
}

TEST_F(LoneTakeoverTest, WaitsOnlyOnceIfKeyIsUnchanged) {
  RestoreMap(keyring_.GetOwnLinkKey());
  EXPECT_FALSE(AskToJoin("b", 600s));
}

}  // namespace
}  // namespace wutong::cluster
