#include "cluster/edits/map_edits.h"

#include <gtest/gtest.h>

#include "cluster/edits/placement.h"
#include "cluster/map/map_delta.h"

namespace wutong::cluster {
namespace {

// Incarnations 1 to 3 are nodes "a" to "c".
class MapEditTest : public testing::Test {
 protected:
  MapEditTest() {
    for (const char* name : {"a", "b", "c"}) Join(name);
    UpdateAssignments(map_, inputs_);
    ++map_.epoch;
  }

  Incarnation Join(const std::string& name, Incarnation oldest_awaited = 0) {
    return *AddIncarnation(
        map_,
        {.identity = {name, name, name},
         .disks = {{.path = "disk", .status = {static_cast<uint64_t>(name[0]), kGiB}}},
         .oldest_awaited_incarnation = oldest_awaited},
        reports_);
  }
  Result<> Change(Incarnation sender, MapChange change) {
    return ApplyMapChange(map_, sender, {++sequence_, std::move(change)}, reports_);
  }
  // Returns the recoverer.
  Incarnation FenceWithLog(Incarnation incarnation) {
    CHECK(Change(incarnation, SetLogGroups{}));
    FenceIncarnation(map_, incarnation, reports_);
    AssignRecoverers(map_, [](NodeId) { return true; });
    return map_.incarnations.at(incarnation).recoverer;
  }

  ClusterMap map_{.epoch = 1};
  DiskReports reports_;
  PlacementInputs inputs_{reports_};
  uint64_t sequence_ = 0;
};

TEST_F(MapEditTest, SkipsIncarnationsWhoseLogAddressIsInUse) {
  map_.last_incarnation = kLogAddressCount;
  EXPECT_EQ(Join("d"), kLogAddressCount + 4);
}

TEST_F(MapEditTest, IgnoresDelayedLogChange) {
  ASSERT_TRUE(ApplyMapChange(map_, 1, {2, SetLogGroups{5}}, reports_));
  ASSERT_TRUE(ApplyMapChange(map_, 1, {1, SetLogGroups{4}}, reports_));
  EXPECT_EQ(map_.incarnations.at(1).log_group, 5);
}

TEST_F(MapEditTest, RejectsUnknownGroupsAndNodes) {
  const ClusterMap before = map_;
  EXPECT_FALSE(Change(1, SetLogGroups{0, 48}));
  EXPECT_FALSE(Change(1, MarkComplete{{{48, 1}}}));
  EXPECT_FALSE(ApplyOperatorChange(map_, DeclareGroupsLost{{48}}, inputs_));
  EXPECT_FALSE(ApplyOperatorChange(map_, DeclareGroupsLost{{0}}, inputs_));
  EXPECT_FALSE(ApplyOperatorChange(map_, DeclareLogLost{1}, inputs_));
  EXPECT_FALSE(ApplyOperatorChange(map_, DrainNode{"d"}, inputs_));
  EXPECT_FALSE(ApplyOperatorChange(map_, RemoveNode{"a"}, inputs_));
  EXPECT_EQ(map_, before);
}

TEST_F(MapEditTest, KeepsFirstLastSequenceAcrossRecoverers) {
  const Incarnation first = FenceWithLog(1);
  const Incarnation second = first == 2 ? 3 : 2;
  EXPECT_EQ(Change(second, MarkReplayed{1, 6}).error().code, ErrorCode::kConflict);
  ASSERT_TRUE(Change(first, MarkReplayed{1, 7}));
  FenceWithLog(first);
  ASSERT_TRUE(Change(second, MarkReplayed{1, 8}));
  ASSERT_TRUE(Change(second, MarkRecovered{1}));
  ASSERT_TRUE(Change(second, MarkRecovered{1}));
  EXPECT_EQ(map_.nodes.at(0).last_sequences.at(1), 7);
}

TEST_F(MapEditTest, KeepsOnlyAwaitedLastSequences) {
  FenceIncarnation(map_, 1, reports_);
  const Incarnation second = Join("a", /*oldest_awaited=*/1);
  FenceIncarnation(map_, second, reports_);
  const Incarnation third = Join("a", second);
  EXPECT_EQ(map_.nodes.at(0).last_sequences, (std::map<Incarnation, uint64_t>{{second, 0}}));
  FenceIncarnation(map_, third, reports_);
  Join("a");
  EXPECT_TRUE(map_.nodes.at(0).last_sequences.empty());
}

TEST_F(MapEditTest, RemovesNodeOnlyAfterItsLogIsRecoveredOrLost) {
  FenceWithLog(1);
  EXPECT_FALSE(ApplyOperatorChange(map_, RemoveNode{"a"}, inputs_));
  ASSERT_TRUE(ApplyOperatorChange(map_, DeclareLogLost{1}, inputs_));
  EXPECT_TRUE(map_.nodes.at(0).last_sequences.empty());
  EXPECT_TRUE(ApplyOperatorChange(map_, RemoveNode{"a"}, inputs_));
}

TEST_F(MapEditTest, DecodesOnlyWholeSnapshotsAndConsecutiveDeltas) {
  FenceWithLog(1);
  const Buffer snapshot = EncodeSnapshot(map_);
  EXPECT_EQ(DecodeSnapshot(snapshot).value(), map_);
  EXPECT_FALSE(DecodeSnapshot(snapshot.Slice(0, snapshot.size() - 1)));
  EXPECT_FALSE(DecodeDelta(snapshot, /*base_epoch=*/1));
  EXPECT_FALSE(DecodeDelta(EncodeTagged(MapDelta{.group_count = 1, .groups = {{1, {}}}}), 0));
}

}  // namespace
}  // namespace wutong::cluster
