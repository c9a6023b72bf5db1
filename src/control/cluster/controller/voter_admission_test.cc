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

// An open bug. The nodes 0 and 2 have written while all others were cut off. Then node 2 was lost,
// and node 0 was rolled back. A power loss after which node 2 does not boot gives the same reports.
TEST(VoterAdmissionTest, RefusesRolledBackMemberWhoseWitnessesWereCutOff) {
  const bool may_vote = MayVote(
      5, {MakeReport(1, kVoting), MakeReport(3, kNotController), MakeReport(4, kNotController)});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(may_vote), "may_vote");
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
