#include "fuse/directory_nodes.h"

#include <gmock/gmock.h>

#include "fuse/fake_notifier.h"
#include "sim_runtime/simulator.h"

namespace wutong::fuse {
namespace {

using testing::ElementsAre;

constexpr fs::InodeNumber kOldParent = 2;
constexpr fs::InodeNumber kNewParent = 3;
constexpr fs::InodeNumber kDirectory = 4;
constexpr uint32_t kThread = 100;
constexpr uint32_t kOtherThread = 101;

class DirectoryNodesTest : public testing::Test {
 protected:
  DirectoryNodesTest() {
    LookUp(kOldParent, fs::kRootInode);
    LookUp(kNewParent, fs::kRootInode);
    LookUp(kDirectory, kOldParent);
  }
  DirectoryNodes::Selection LookUp(fs::InodeNumber directory = kDirectory,
                                   FuseNodeId parent = kNewParent, uint32_t thread_id = kThread) {
    nodes_.RecordRequest(thread_id, parent, /*is_path_walk=*/true);
    const DirectoryNodes::Selection selection = nodes_.AcquireNode(directory, parent, thread_id);
    nodes_.RecordReply(thread_id);
    return selection;
  }

  sim_runtime::Simulator simulator_;
  sim_runtime::SimulatedMachine& machine_ = simulator_.AddMachine();
  FakeNotifier notifier_;
  PendingReplies replies_{
      machine_, notifier_, {[](uint32_t) { return ThreadState{ThreadActivity::kRunnable}; }}};
  DirectoryNodes nodes_{machine_, replies_};
};

TEST_F(DirectoryNodesTest, RequestForNodeConfirmsMove) {
  EXPECT_TRUE(LookUp().is_attempt);
  nodes_.RecordRequest(kThread, kDirectory, /*is_path_walk=*/true);
  simulator_.RunFor(1s);
  EXPECT_FALSE(LookUp().is_attempt);
  EXPECT_EQ(LookUp().node, kDirectory);
}

TEST_F(DirectoryNodesTest, RequestOutsidePathWalkConfirmsMoveAtOnce) {
  EXPECT_TRUE(LookUp().is_attempt);
  nodes_.RecordRequest(kThread, kDirectory, /*is_path_walk=*/false);
  EXPECT_FALSE(LookUp().is_attempt);
  EXPECT_EQ(LookUp().node, kDirectory);
}

TEST_F(DirectoryNodesTest, RetryThatStartsInMovedDirectoryGetsAlias) {
  LookUp();
  nodes_.RecordRequest(kThread, kDirectory, /*is_path_walk=*/true);
  EXPECT_NE(LookUp().node, kDirectory);
}

TEST_F(DirectoryNodesTest, RetryGetsAliasThatLastsUntilForgotten) {
  LookUp();
  const FuseNodeId alias = LookUp().node;
  EXPECT_EQ(LookUp(kDirectory, kNewParent, kOtherThread).node, alias);
  nodes_.RecordForget(alias, 1);
  EXPECT_EQ(nodes_.ResolveNode(alias), kDirectory);
  EXPECT_THAT(nodes_.ListNodes(kDirectory), ElementsAre(kDirectory, alias));
  nodes_.RecordForget(alias, 1);
  EXPECT_FALSE(nodes_.HasAliases(kDirectory));
}

TEST_F(DirectoryNodesTest, EachThreadGetsItsOwnAttempt) {
  LookUp();
  EXPECT_TRUE(LookUp(kDirectory, kNewParent, kOtherThread).is_attempt);
  EXPECT_NE(LookUp(kDirectory, kNewParent, kOtherThread).node, kDirectory);
}

TEST_F(DirectoryNodesTest, RevalidationAfterTimeoutIsNoRetry) {
  LookUp();
  simulator_.RunFor(1s);
  EXPECT_EQ(LookUp().node, kDirectory);
}

TEST_F(DirectoryNodesTest, UnconfirmedMoveIsAttemptedAgain) {
  LookUp();
  nodes_.RecordRequest(kThread, fs::kRootInode, /*is_path_walk=*/false);
  EXPECT_TRUE(LookUp().is_attempt);
}

TEST_F(DirectoryNodesTest, NodeWithPendingLookupIsNotMoved) {
  replies_.RecordReply(kOtherThread, {.inode = kDirectory, .is_directory = true});
  EXPECT_NE(LookUp().node, kDirectory);
}

TEST_F(DirectoryNodesTest, RenameOfDirectoryWithAliasConfirmsNoNode) {
  LookUp();
  LookUp();
  nodes_.RecordRename(kDirectory, kNewParent, kOldParent);
  EXPECT_TRUE(LookUp(kDirectory, kOldParent, kOtherThread).is_attempt);
}

TEST_F(DirectoryNodesTest, StalledRetryGetsAlias) {
  LookUp();
  nodes_.RecordRequest(kThread, fs::kRootInode, /*is_path_walk=*/true);
  simulator_.RunFor(20s);
  LookUp(kOldParent, fs::kRootInode, kOtherThread);
  nodes_.RecordReply(kThread);
  EXPECT_NE(LookUp().node, kDirectory);
}

TEST_F(DirectoryNodesTest, AncestorAndInvisibleCallerGetAliasAtOnce) {
  EXPECT_NE(LookUp(kOldParent, kDirectory).node, kOldParent);
  EXPECT_NE(LookUp(kDirectory, kNewParent, /*thread_id=*/0).node, kDirectory);
}

TEST_F(DirectoryNodesTest, LocalRenameNeedsNoAttempt) {
  nodes_.RecordRename(kDirectory, kOldParent, kNewParent);
  EXPECT_FALSE(LookUp().is_attempt);
  EXPECT_EQ(LookUp().node, kDirectory);
}

}  // namespace
}  // namespace wutong::fuse
