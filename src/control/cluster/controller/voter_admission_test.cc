#include "cluster/controller/voter_admission.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/map/generation.h"

namespace wutong::cluster {
namespace {

using enum VoterState;

constexpr uint64_t kClusterId = 7;
constexpr Epoch kSavedEpoch = 100;

VoterReport MakeReport(int node, VoterState state, Epoch epoch = kSavedEpoch) {
  return {std::to_string(node), "", state, epoch == 0 ? 0 : kClusterId, epoch};
}

// For node 0. The first `member_count` nodes are the controllers.
bool MayVote(NodeId node_count, const std::vector<VoterReport>& reports, size_t member_count = 3) {
  ClusterMap map{.epoch = kSavedEpoch, .cluster_id = kClusterId};
  for (NodeId id = 0; id < node_count; ++id) {
    map.nodes[id] = {
        .name = std::to_string(id), .incarnation = id + 1, .is_controller = id < member_count};
  }
  return MayVoteWithSavedData("0", map, member_count, reports);
}

TEST(VoterAdmissionTest, StartsLatestMajorityIfAllControllersAnswer) {
  EXPECT_TRUE(MayVote(3, {MakeReport(1, kUnproven), MakeReport(2, kUnproven)}));
  EXPECT_TRUE(MayVote(3, {MakeReport(1, kUnproven, 101), MakeReport(2, kUnproven, 99)}));
  EXPECT_TRUE(MayVote(3, {MakeReport(1, kVoting, 101), MakeReport(2, kJoining, 101)}));
  EXPECT_FALSE(MayVote(3, {MakeReport(1, kUnproven, 101), MakeReport(2, kUnproven, 101)}));
  EXPECT_FALSE(MayVote(3, {MakeReport(1, kVoting, 99), MakeReport(2, kUnproven, 101)}));
}

TEST(VoterAdmissionTest, StartsOnlyOneOfTwoMembersThatAreEquallyBehind) {
  const ClusterMap map{.epoch = kSavedEpoch, .cluster_id = kClusterId};
  const VoterReport latest = MakeReport(2, kUnproven, 101);
  EXPECT_TRUE(MayVoteWithSavedData("0", map, 3, {MakeReport(1, kUnproven), latest}));
  EXPECT_FALSE(MayVoteWithSavedData("1", map, 3, {MakeReport(0, kUnproven), latest}));
}

TEST(VoterAdmissionTest, NeedsMostOtherNodesIfControllerIsAbsent) {
  // Node 1 may have been cut off while node 2 and a later state of node 0 continued.
  EXPECT_FALSE(MayVote(3, {MakeReport(1, kVoting)}));
  std::vector reports = {MakeReport(1, kVoting), MakeReport(3, kNotController, 99)};
  EXPECT_FALSE(MayVote(6, reports));
  reports.push_back(MakeReport(4, kNotController, /*epoch=*/0));
  EXPECT_FALSE(MayVote(6, reports));
  reports.back() = MakeReport(4, kNotController);
  EXPECT_TRUE(MayVote(6, reports));
  reports.push_back(MakeReport(5, kNotController, 101));
  EXPECT_FALSE(MayVote(6, reports));
}

TEST(VoterAdmissionTest, EphemeralNodeCountsOnlyIfItHasLaterEpoch) {
  ClusterMap map{.epoch = kSavedEpoch, .cluster_id = kClusterId};
  for (NodeId id = 0; id < 12; ++id) {
    map.nodes[id] = {.name = std::to_string(id),
                     .incarnation = id + 1,
                     .is_controller = id < 3,
                     .is_ephemeral = id >= 5};
  }
  std::vector reports = {MakeReport(1, kVoting), MakeReport(3, kNotController),
                         MakeReport(4, kNotController)};
  EXPECT_TRUE(MayVoteWithSavedData("0", map, 3, reports));
  reports.push_back(MakeReport(5, kNotController, kSavedEpoch + 1));
  EXPECT_FALSE(MayVoteWithSavedData("0", map, 3, reports));

  reports = {MakeReport(1, kVoting)};
  for (int node = 5; node < 12; ++node) reports.push_back(MakeReport(node, kNotController));
  EXPECT_FALSE(MayVoteWithSavedData("0", map, 3, reports));
}

// Node 0 asks to vote, and controller 2 is absent. They may have written while all others were cut
// off, before node 0 was rolled back. All five nodes have a disk, and nodes 0 and 1 store the
// group.
class AbsentControllerTest : public testing::Test {
 protected:
  AbsentControllerTest() {
    for (NodeId id = 0; id < 5; ++id) {
      map_.nodes[id] = {.name = std::to_string(id), .incarnation = id + 1, .is_controller = id < 3};
      map_.disks[DiskId(id)] = {.node = id};
    }
    map_.groups = {{.write_set = {{0, DiskId{0}}, {1, DiskId{1}}}}};
    for (VoterReport& report : reports_) report.has_incarnation = true;
  }

  bool MayVote(const ClusterMap* stored_map = nullptr) const {
    return MayVoteWithSavedData("0", map_, 3, reports_, stored_map);
  }
  // Returns the map of an epoch that every node but node 0 has installed.
  ClusterMap LeaveCluster() {
    ClusterMap map = map_;
    for (VoterReport& report : reports_) report.epoch = map.epoch = kSavedEpoch + 1;
    map.nodes[0].incarnation = 0;
    map.groups[0].write_set[0] = {3, DiskId{3}};
    return map;
  }

  ClusterMap map_{.epoch = kSavedEpoch, .cluster_id = kClusterId};
  std::vector<VoterReport> reports_ = {MakeReport(1, kVoting), MakeReport(3, kNotController),
                                       MakeReport(4, kNotController)};
};

TEST_F(AbsentControllerTest, RefusesRolledBackMemberWhoseWitnessesWereCutOff) {
  EXPECT_FALSE(MayVote());
}

TEST_F(AbsentControllerTest, RefusesRolledBackMemberThatHasNotRecordedThirdVoter) {
  EXPECT_FALSE(MayVoteWithSavedData("0", map_, /*member_count=*/2, reports_));
}

// An expected failure: the reports equal those of the previous two tests.
TEST_F(AbsentControllerTest, AdmitsCurrentMemberAfterLeasesHaveLapsed) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(MayVote()), "MayVote");
}

TEST_F(AbsentControllerTest, RefusesMemberWhoseSecondStorageNodeMayHaveJoinedLater) {
  map_.disks.erase(DiskId{2});
  EXPECT_FALSE(MayVote());
  EXPECT_FALSE(IsStopRecordSufficient("0", map_, reports_));
}

TEST_F(AbsentControllerTest, AdmitsMemberIfNeitherControllerHasDisk) {
  map_.disks.erase(DiskId{0});
  map_.disks.erase(DiskId{2});
  map_.groups[0].write_set[0] = {3, DiskId{3}};
  EXPECT_TRUE(MayVote());
  EXPECT_TRUE(IsStopRecordSufficient("0", map_, reports_));
}

TEST_F(AbsentControllerTest, AdmitsMemberWhileWitnessHasLease) {
  reports_.back().has_lease = true;
  EXPECT_TRUE(MayVote());
}

TEST_F(AbsentControllerTest, AdmitsMemberAfterPowerLossAndListsUnverifiedNodes) {
  for (VoterReport& report : reports_) report.has_incarnation = false;
  EXPECT_TRUE(MayVote());
  EXPECT_EQ(ListUnverifiedNodes("0", map_, 3, reports_), (std::vector<std::string>{"0", "2"}));
}

TEST_F(AbsentControllerTest, AdmitsMemberThatHasLeftIfRunningMemberHasEveryEpoch) {
  const ClusterMap stored_map = LeaveCluster();
  EXPECT_FALSE(MayVote());
  EXPECT_TRUE(MayVote(&stored_map));
  ++reports_.back().epoch;
  EXPECT_FALSE(MayVote(&stored_map));
}

TEST_F(AbsentControllerTest, RefusesMemberThatHasJoinedSinceItsSavedMap) {
  ClusterMap stored_map = LeaveCluster();
  stored_map.nodes[0].join_epoch = stored_map.epoch;
  EXPECT_FALSE(MayVote(&stored_map));
}

TEST_F(AbsentControllerTest, AcceptsOnlyStoredJoinOfOwnProcess) {
  constexpr ProcessToken kOwnProcess{5};
  ClusterMap stored_map = LeaveCluster();
  const auto has_join = [&](ProcessToken process) {
    return HasStoredJoinOfProcess("0", process, map_, &stored_map);
  };
  EXPECT_FALSE(has_join(kOwnProcess));
  EXPECT_FALSE(has_join(ProcessToken::kNone));
  stored_map.nodes[0].incarnation = 9;
  stored_map.incarnations[9] = {.node = 0, .process = ProcessToken{4}};
  EXPECT_FALSE(has_join(kOwnProcess));
  stored_map.incarnations[9].process = kOwnProcess;
  EXPECT_TRUE(has_join(kOwnProcess));
  EXPECT_FALSE(HasStoredJoinOfProcess("0", kOwnProcess, map_, nullptr));

  stored_map.nodes[0].incarnation = 0;
  stored_map.nodes[0].fence = {kOwnProcess, 9};
  EXPECT_TRUE(has_join(kOwnProcess));
  ++stored_map.cluster_id;
  EXPECT_FALSE(has_join(kOwnProcess));
}

// An expected failure: the leader has died before the running member learned of the join's commit,
// and a report does not say which process has joined.
TEST_F(AbsentControllerTest, AcceptsStopRecordIfOnlyNodesHaveJoinOfOwnProcess) {
  map_.disks.erase(DiskId{0});
  map_.disks.erase(DiskId{2});
  const ClusterMap stored_map = LeaveCluster();
  ASSERT_TRUE(IsStopRecordSufficient("0", map_, reports_));
  reports_.back().join_epochs["0"] = ++reports_.back().epoch;
  const bool is_accepted = IsStopRecordSufficient("0", map_, reports_) ||
                           HasStoredJoinOfProcess("0", ProcessToken{5}, map_, &stored_map);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_accepted), "is_accepted");
}

TEST(VoterAdmissionTest, StartsOnlyMemberUnlessStoreHasGrown) {
  EXPECT_TRUE(MayVote(2, {}, /*member_count=*/1));
  EXPECT_TRUE(MayVote(2, {MakeReport(1, kJoining, 101)}, /*member_count=*/1));
  EXPECT_FALSE(MayVote(2, {MakeReport(1, kUnproven, 101)}, /*member_count=*/1));
}

TEST(VoterAdmissionTest, StartsFirstMemberIfSecondHasNoQuorumWithoutIt) {
  VoterReport second = MakeReport(1, kStarting);
  second.member_count = 2;
  EXPECT_TRUE(MayVote(3, {second, MakeReport(2, kJoining)}, /*member_count=*/1));
  EXPECT_FALSE(MayVote(3, {second, MakeReport(2, kUnproven)}, /*member_count=*/1));
  EXPECT_FALSE(MayVote(3, {second}, /*member_count=*/1));
  second.member_count = 1;
  EXPECT_FALSE(MayVote(3, {second, MakeReport(2, kJoining)}, /*member_count=*/1));
}

TEST(VoterAdmissionTest, AwaitsNoMemberWhoseKeyIsRevoked) {
  ClusterMap map{.epoch = kSavedEpoch, .cluster_id = kClusterId};
  for (const char* name : {"0", "1", "2"}) map.keyring.records[name].is_controller = true;
  const std::vector reports = {MakeReport(1, kVoting, 101)};
  EXPECT_FALSE(MayVoteWithSavedData("0", map, 3, reports));
  map.keyring.records.erase("2");
  EXPECT_TRUE(MayVoteWithSavedData("0", map, 3, reports));
}

TEST(VoterAdmissionTest, RefusesDataFromBeforeTakeover) {
  EXPECT_FALSE(MayVote(
      3, {MakeReport(1, kVoting, GetNextGenerationEpoch(kSavedEpoch)), MakeReport(2, kUnproven)}));
}

TEST(VoterAdmissionTest, StopRecordNeedsEvidenceAgainstLaterWrites) {
  ClusterMap map{.epoch = kSavedEpoch, .cluster_id = kClusterId};
  for (NodeId id = 0; id < 3; ++id) {
    map.nodes[id] = {.name = std::to_string(id)};
    map.disks[static_cast<DiskId>(id)] = {.node = id};
  }
  std::vector reports = {MakeReport(1, kVoting, 102)};
  EXPECT_FALSE(IsStopRecordSufficient("0", map, reports));
  map.disks.erase(DiskId{2});
  EXPECT_TRUE(IsStopRecordSufficient("0", map, reports));
  reports[0].join_epochs["0"] = 101;
  EXPECT_FALSE(IsStopRecordSufficient("0", map, reports));
}

}  // namespace
}  // namespace wutong::cluster
