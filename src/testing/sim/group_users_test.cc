// A master crashes while a node without a disk is silent.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include "cluster/member/footprint_tracker.h"
#include "cluster/member/footprint_witness.h"
#include "sim/fault_test_fixture.h"
#include "sim/scoped_old_feature_level.h"

namespace wutong::sim {
namespace {

constexpr size_t kPeer = 0;
constexpr size_t kSilent = 10;
constexpr uint32_t kNewMode = 0600;

class CrashedMaster : public FaultTestFarm {
 public:
  CrashedMaster() : FaultTestFarm({.node_count = kSilent + 1, .diskless_node_count = 1}) {
    RunFor(2s);
    const auto is_witness = [this](size_t index) {
      return std::ranges::count(GetMembership(kSilent).GetFootprint().ListOwnWitnesses(),
                                GetMembership(index).GetIncarnation()) > 0;
    };
    while (is_witness(master_) || ListReplicaIndexes(0).front() == master_) ++master_;
    Call(master_, &PathClient::WriteFile, "/frame", "frame");
    inode_ = Call(kPeer, &PathClient::GetAttributes, "/frame").inode;
    CHECK(ListReplicaIndexes(GetGroupId(inode_)).front() == master_);
    RunFor(2s);
  }

  PendingCall<fs::Attributes> StartRead() {
    return StartTask(kSilent, GetFileSystem(kSilent).GetAttributes(inode_));
  }
  PendingCall<fs::Attributes> StartChange() {
    return StartTask(kPeer, GetFileSystem(kPeer).SetAttributes(inode_, {.mode = kNewMode}));
  }
  void CrashMaster() { CrashNode(master_); }

  void SetSilentNodeBlocked(bool is_blocked, size_t first_index = 0) {
    for (size_t index = first_index; index < kSilent; ++index) {
      if (index == master_) continue;
      GetSimulator().GetNetwork().SetBlocked(GetMachine(kSilent).GetNetwork(),
                                             GetMachine(index).GetNetwork(), is_blocked);
      GetSimulator().GetNetwork().SetBlocked(GetMachine(index).GetNetwork(),
                                             GetMachine(kSilent).GetNetwork(), is_blocked);
    }
  }

  template <typename T>
  bool ReturnsSoon(const PendingCall<T>& call) {
    return GetSimulator().RunUntil([&] { return call->has_value(); }, 400ms);
  }
  bool ChangesFileAfterCrash() {
    SetIsolated(kSilent, true);
    CrashMaster();
    return ReturnsSoon(StartChange());
  }
  bool ReadsNewMode() { return (WaitForCall(StartRead()).value().status.mode & 0777) == kNewMode; }

  void ReadOtherFileOfGroup() {
    Call(master_, &PathClient::WriteFile, "/other", "other");
    const fs::InodeNumber number = Call(kPeer, &PathClient::GetAttributes, "/other").inode;
    CHECK(GetGroupId(number) == GetGroupId(inode_));
    EXPECT_TRUE(RunTask(kSilent, GetFileSystem(kSilent).GetAttributes(number)));
  }

  // Reads a block of `count` groups other than that of the file.
  void UseOtherGroups(GroupId count) {
    for (GroupId group = 0; count > 0; ++group) {
      if (group == GetGroupId(inode_)) continue;
      EXPECT_TRUE(
          RunTask(kSilent, GetFileSystem(kSilent).ReadMetadataBlock(MakeBlockNumber(group, 7))));
      --count;
    }
  }

 private:
  size_t master_ = 3;
  fs::InodeNumber inode_ = 0;
};

TEST(GroupUsersTest, FailoverWaitsForNoNodeThatNeverUsedTheGroup) {
  CrashedMaster farm;
  farm.UseOtherGroups(8);
  farm.RunFor(11s);
  EXPECT_TRUE(farm.ChangesFileAfterCrash());
  const ScopedOldFeatureLevel level(3);
  EXPECT_FALSE(CrashedMaster().ChangesFileAfterCrash());
}

TEST(GroupUsersTest, ReadOfRootAtStartIsNoUse) {
  CrashedMaster farm;
  // The first incarnations compete to create the root.
  farm.KillAndRecover(kSilent, kPeer);
  farm.StartNode(kSilent);
  farm.RunFor(5s);
  const std::map<Incarnation, std::vector<GroupId>> expected{
      {farm.GetMembership(kSilent).GetIncarnation(), {GetGroupId(fs::kRootInode)}}};
  EXPECT_EQ(farm.RunTask(kPeer, cluster::ListUnusedGroups(farm.GetMembership(kPeer),
                                                          {expected.begin()->first},
                                                          expected.begin()->second)),
            expected);
}

TEST(GroupUsersTest, FailoverWaitsForUser) {
  CrashedMaster farm;
  ASSERT_TRUE(farm.WaitForCall(farm.StartRead()));
  farm.RunFor(11s);
  EXPECT_FALSE(farm.ChangesFileAfterCrash());
}

TEST(GroupUsersTest, SilentUserDelaysNoOtherFileOfItsGroup) {
  CrashedMaster farm;
  farm.ReadOtherFileOfGroup();
  farm.RunFor(11s);
  const bool has_returned = farm.ChangesFileAfterCrash();
  // An open bug; see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_returned), "has_returned");
}

TEST(GroupUsersTest, FileLockMasterWaitsOnlyForUsers) {
  for (const bool is_user : {false, true}) {
    CrashedMaster farm;
    if (is_user) ASSERT_TRUE(farm.WaitForCall(farm.StartRead()));
    const fs::HandleId handle = farm.Call(kPeer, &PathClient::Open, "/frame", O_RDONLY);
    farm.RunFor(11s);
    farm.SetIsolated(kSilent, true);
    const file_lock::FileLock lock{{file_lock::FileLockType::kShared}, /*owner=*/1, handle};
    const auto call = farm.StartTask(kPeer, farm.GetFileSystem(kPeer).SetFileLock(lock, nullptr));
    EXPECT_EQ(farm.ReturnsSoon(call), !is_user);
  }
}

TEST(GroupUsersTest, BurstOfNewGroupsCostsOneDeclaration) {
  for (const Duration idle_time : {0s, 11s}) {
    CrashedMaster farm;
    const int64_t count = farm.SumMetric("footprint_group_declarations_total");
    farm.UseOtherGroups(100);
    EXPECT_EQ(farm.SumMetric("footprint_group_declarations_total"), count + 1);
    farm.RunFor(idle_time);
    EXPECT_EQ(farm.ChangesFileAfterCrash(), idle_time > 0s);
  }
}

// The silent node gets a grant from the old master, but reaches its witnesses only after the new
// master has skipped it. It learns of that master last.
bool DropsGrantOfSkippedNode() {
  CrashedMaster farm;
  farm.SetSilentNodeBlocked(true);
  farm.StartRead();
  farm.RunFor(10ms);
  farm.CrashMaster();
  EXPECT_TRUE(farm.ReturnsSoon(farm.StartChange()));
  farm.SetSilentNodeBlocked(false, /*first_index=*/3);
  const auto read = farm.StartRead();
  farm.ReturnsSoon(read);
  farm.SetSilentNodeBlocked(false);
  return (farm.WaitForCall(read).value().status.mode & 0777) == kNewMode;
}

TEST(GroupUsersTest, SkippedNodeUsesNoGrantOfFormerMaster) {
  ExpectRuleIsNeeded("group_is_declared_before_use", DropsGrantOfSkippedNode);
  ExpectRuleIsNeeded("first_use_follows_new_master", DropsGrantOfSkippedNode);
}

// The silent node is cut off at each step of its first use, and returns before or after its fence.
TEST(GroupUsersTest, FirstUseSurvivesCrashOrFenceAtEachStep) {
  std::set<bool> outcomes;
  for (Duration delay = 0s; delay < 1ms; delay += 100us) {
    for (const Duration outage : {0s, 6s}) {
      CrashedMaster farm;
      farm.StartRead();
      farm.RunFor(delay);
      farm.SetIsolated(kSilent, true);
      farm.CrashMaster();
      const auto change = farm.StartChange();
      outcomes.insert(farm.ReturnsSoon(change));
      farm.RunFor(outage);
      farm.SetIsolated(kSilent, false);
      ASSERT_TRUE(farm.WaitForCall(change));
      EXPECT_TRUE(farm.ReadsNewMode()) << "delay_us=" << delay / 1us;
    }
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

}  // namespace
}  // namespace wutong::sim
