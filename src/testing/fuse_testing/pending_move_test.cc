// A rename that peers can see waits before its reply, which moves the kernel's entry with its
// timeout. A peer replaces the target meanwhile.
#include <gtest/gtest-spi.h>

#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

constexpr size_t kRefreshedPeer = 2;

class SlowKernelCache final : public fs::KernelCache {
 public:
  explicit SlowKernelCache(Duration delay = 300ms) : delay_(delay) {}

  void InvalidateInode(fs::InodeNumber /*inode*/) override {}
  void InvalidateAbsences(fs::InodeNumber /*directory*/) override {}
  void InvalidateName(fs::InodeNumber /*inode*/) override {}
  Task<> RefreshInode(fs::InodeNumber /*inode*/) override { co_await Sleep(delay_); }

 private:
  Duration delay_;
};

TEST(PendingMoveTest, PathWalkFindsDirectoryThatReplacedTheMovedOne) {
  SlowKernelCache slow_cache;
  ScriptedFarm farm(SystemCall::kRename);
  ModelProcess renamer(farm.GetKernel(), /*uid=*/0);
  ModelProcess walker(farm.GetKernel(), /*uid=*/0);
  for (const char* path : {"/a/shot", "/b/shot"}) {
    farm.Call(kPeer, &PathClient::MakeDirectory, path);
  }
  farm.RunFor(2s);
  farm.Call(kRefreshedPeer, &PathClient::GetAttributes, "/a/shot");
  farm.GetFileSystem(kRefreshedPeer).SetKernelCache(&slow_cache);
  for (const char* path : {"a/shot", "b", "a/shot", "b", "a/shot", "b"}) {
    ASSERT_TRUE(farm.RunTask(kMountedNode, renamer.GetPathStatus(path)));
  }

  const auto rename = farm.StartTask(kMountedNode, renamer.RenamePath("a/shot", "b/shot"));
  farm.RunFor(50ms);
  farm.Call(kPeer, &PathClient::RemoveDirectory, "/b/shot");
  farm.Call(kPeer, &PathClient::MakeDirectory, "/b/shot");
  farm.Call(kPeer, &PathClient::WriteFile, "/b/shot/frame", "new");
  ASSERT_FALSE(rename->has_value());
  EXPECT_EQ(GetErrno(farm.RunTask(kMountedNode, walker.GetPathStatus("b/shot/frame"))), 0);
  EXPECT_TRUE(farm.WaitForCall(rename));
}

// Renames "b/shot" to `target` on the mounted node. Expects that `path` has there the attributes
// that a peer has seen during the rename's wait.
void ExpectAttributesOfPeer(const std::string& target, uint32_t flags, const std::string& path) {
  SlowKernelCache slow_cache;
  ScriptedFarm farm(SystemCall::kRename);
  farm.GetKernel().DisableDelaysAndEvictions();
  ModelProcess renamer(farm.GetKernel(), /*uid=*/0);
  ModelProcess observer(farm.GetKernel(), /*uid=*/0);
  farm.Call(kPeer, &PathClient::MakeDirectory, "/b/shot");
  farm.Call(kPeer, &PathClient::WriteFile, "/a/current", "old");
  farm.RunFor(2s);
  farm.Call(kRefreshedPeer, &PathClient::GetAttributes, "/b/shot");
  farm.GetFileSystem(kRefreshedPeer).SetKernelCache(&slow_cache);
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(farm.RunTask(kMountedNode, observer.GetPathStatus(path)));
  }

  const auto rename = farm.StartTask(kMountedNode, renamer.RenamePath("b/shot", target, flags));
  farm.RunFor(50ms);
  ASSERT_TRUE(S_ISDIR(farm.Call(kPeer, &PathClient::GetAttributes, "/" + target).status.mode));
  ASSERT_FALSE(rename->has_value());
  const fuse_attr local = farm.RunTask(kMountedNode, observer.GetPathStatus(path)).value();
  EXPECT_TRUE(farm.WaitForCall(rename));
  const fs::Attributes expected = farm.Call(kPeer, &PathClient::GetAttributes, "/" + path);
  EXPECT_EQ(local.ino, expected.serial_number);
  EXPECT_EQ(local.nlink, expected.status.link_count);
}

TEST(PendingMoveTest, ExchangedFileLosesItsCachedName) {
  ExpectAttributesOfPeer("a/current", RENAME_EXCHANGE, "a/current");
}

TEST(PendingMoveTest, FormerParentLosesItsCachedAttributes) {
  ExpectAttributesOfPeer("a/shot", /*flags=*/0, "b");
}

TEST(PendingMoveTest, RenameWaitsForSlowRefresh) {
  SlowKernelCache slow_cache(10s);
  ScriptedFarm farm(SystemCall::kRename);
  farm.Call(kPeer, &PathClient::MakeDirectory, "/a/shot");
  farm.Call(kRefreshedPeer, &PathClient::GetAttributes, "/a/shot");
  farm.GetFileSystem(kRefreshedPeer).SetKernelCache(&slow_cache);
  const auto rename =
      farm.StartCall(kPeer, &PathClient::Rename, "/a/shot", "/b/shot", fs::RenameMode::kReplace);
  farm.RunFor(9s);
  EXPECT_FALSE(rename->has_value());
  EXPECT_TRUE(farm.WaitForCall(rename));
}

// An expected failure: each rename holds kernel locks that the other's refresh needs.
TEST(PendingMoveTest, RenamesThatWaitForEachOtherReturnAfterRefresh) {
  SlowKernelCache slow_cache(10s);
  ScriptedFarm farm(SystemCall::kRename);
  for (const size_t node : {kPeer, kRefreshedPeer}) {
    for (const char* path : {"/a", "/b"}) farm.Call(node, &PathClient::GetAttributes, path);
    farm.GetFileSystem(node).SetKernelCache(&slow_cache);
  }
  const auto first =
      farm.StartCall(kPeer, &PathClient::Rename, "/a", "/c", fs::RenameMode::kReplace);
  const auto second =
      farm.StartCall(kRefreshedPeer, &PathClient::Rename, "/b", "/d", fs::RenameMode::kReplace);
  farm.RunFor(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(first->has_value() || second->has_value()), "first");
  EXPECT_TRUE(farm.WaitForCall(first) && farm.WaitForCall(second));
}

// An expected failure, for the same reason.
TEST(PendingMoveTest, OwnerChangeBesideRenameReturnsAfterRefresh) {
  SlowKernelCache slow_cache(10s);
  constexpr size_t kSlowPeer = 3;
  ScriptedFarm farm(SystemCall::kRename, {true, true}, /*node_count=*/4);
  const fs::InodeNumber inode = farm.Call(kPeer, &PathClient::GetAttributes, "/a").inode;
  ASSERT_TRUE(farm.RunTask(kRefreshedPeer, farm.GetFileSystem(kRefreshedPeer).Open(inode, {})));
  for (const size_t node : {kSlowPeer, kRefreshedPeer}) {
    farm.Call(node, &PathClient::GetAttributes, "/b");
    farm.GetFileSystem(node).SetKernelCache(&slow_cache);
  }
  const auto rename =
      farm.StartCall(kRefreshedPeer, &PathClient::Rename, "/b", "/d", fs::RenameMode::kReplace);
  farm.RunFor(100ms);
  const auto change =
      farm.StartTask(kPeer, farm.GetFileSystem(kPeer).SetAttributes(inode, {.uid = 1}));
  farm.RunFor(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(change->has_value()), "change");
  EXPECT_TRUE(farm.WaitForCall(rename) && farm.WaitForCall(change));
}

// The expiry of the directory's entry needs its parent's lock, which a listing can hold.
TEST(OwnerRefreshTest, KernelHasNewOwnerOfOpenDirectoryWhoseEntryIsStillCached) {
  ScriptedFarm farm(SystemCall::kRename);
  farm.GetKernel().DisableDelaysAndEvictions();
  ModelProcess process(farm.GetKernel(), /*uid=*/0);
  farm.Call(kPeer, &PathClient::MakeDirectory, "/a/shot");
  const fs::InodeNumber inode = farm.Call(kPeer, &PathClient::GetAttributes, "/a/shot").inode;
  farm.RunFor(2s);
  ASSERT_TRUE(farm.RunTask(kMountedNode, farm.GetFileSystem(kMountedNode).Open(inode, {})));
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(farm.RunTask(kMountedNode, process.GetPathStatus("a/shot")));
  }
  const auto parent = farm.RunTask(kMountedNode, process.ResolvePath("a")).value();
  const auto directory = farm.RunTask(kMountedNode, process.ResolvePath("a/shot")).value();
  const Semaphore::Permit listing = farm.RunTask(kMountedNode, parent->inode->lock.Acquire());

  ASSERT_TRUE(farm.RunTask(kPeer, farm.GetFileSystem(kPeer).SetAttributes(inode, {.uid = 1})));
  EXPECT_EQ(directory->inode->attributes.uid, 1);
}

TEST(PendingMoveTest, EarlyReleaseOfFileBlocksTargetDirectory) {
  ScriptedFarm farm(SystemCall::kRename, {true, true}, /*node_count=*/6);
  ModelProcess renamer(farm.GetKernel(), /*uid=*/0);
  farm.Call(kPeer, &PathClient::WriteFile, "/a/frame", "old");
  farm.GetMachine(kMountedNode).GetNetwork().SetExtraLatency(50ms);
  const NodeId node = farm.GetMembership(kMountedNode).GetNodeId();
  ASSERT_TRUE(farm.WaitUntil([&] { return farm.GetLatestMap().nodes.at(node).slowness.IsSlow(); }));
  farm.RunFor(5s);
  for (const char* path : {"b", "b", "a/frame", "a/frame", "a/frame"}) {
    ASSERT_TRUE(farm.RunTask(kMountedNode, renamer.GetPathStatus(path)));
  }
  const FuseNodeId parent =
      farm.RunTask(kMountedNode, renamer.ResolvePath("b")).value()->inode->node;

  const auto rename = farm.StartTask(kMountedNode, renamer.RenamePath("a/frame", "b/frame"));
  bool was_blocked = false;
  ASSERT_TRUE(farm.GetSimulator().RunUntil(
      [&] {
        for (const auto& entry :
             farm.GetMount().GetState().policy.entries.ListSuspectEntries(parent)) {
          was_blocked |= entry->is_pending_move;
        }
        return rename->has_value();
      },
      1min));
  EXPECT_TRUE(was_blocked);
}

}  // namespace
}  // namespace wutong::fuse
