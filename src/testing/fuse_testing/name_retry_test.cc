// Scripted requests of calls that the kernel repeats after ESTALE, which it does only once.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

TEST(NameRetryTest, RetryThatWaitsForKernelLockGetsNoSecondEstale) {
  ScriptedFarm farm(SystemCall::kRename);
  ASSERT_TRUE(farm.LookUpName("a"));
  farm.ExchangeOnPeer();
  ASSERT_EQ(GetErrno(farm.LookUpName("b")), ESTALE);

  ASSERT_TRUE(farm.RequestAttributes());
  farm.BlockThread();
  farm.RunFor(20s);
  ASSERT_TRUE(farm.LookUpName("a"));
  farm.ExchangeOnPeer();
  EXPECT_EQ(GetErrno(farm.LookUpName("b")), 0);
  EXPECT_EQ(farm.RenameEntry("a", "b"), 0);
}

TEST(NameRetryTest, RetryFindsFreedDirectoryEmpty) {
  ScriptedFarm farm(SystemCall::kNameChange);
  const FuseNodeId directory{farm.LookUpName("a").value().nodeid};
  farm.RenameOnPeer("/b", "/a");
  farm.RunFor(10s);
  ASSERT_EQ(GetErrno(farm.RequestAttributes(directory)), ESTALE);

  EXPECT_EQ(GetErrno(farm.RequestAttributes(directory)), 0);
  const Result<fuse_entry_out> entry = farm.LookUpName("frame", directory);
  ASSERT_TRUE(entry);
  EXPECT_EQ(entry->nodeid, 0);
  const std::string arguments = EncodeArguments(fuse_mkdir_in{}) + "frame" + '\0';
  EXPECT_EQ(GetErrno(farm.SendRequest(FUSE_MKDIR, arguments, directory)), ENOENT);
}

TEST(NameRetryTest, RenameMovesNoValidEntryOfAnotherDirectory) {
  ScriptedFarm farm(SystemCall::kRename);
  ASSERT_TRUE(farm.LookUpName("a"));
  ASSERT_GT(farm.LookUpName("a").value().entry_valid, 0);
  farm.ExchangeOnPeer();
  ASSERT_EQ(farm.RenameEntry("a", "c"), ESTALE);

  ASSERT_TRUE(farm.RequestAttributes());
  ASSERT_TRUE(farm.LookUpName("a"));
  EXPECT_EQ(farm.LookUpName("a").value().entry_valid, 0);
  farm.ExchangeOnPeer();
  EXPECT_EQ(farm.RenameEntry("a", "c"), 0);
}

TEST(NameRetryTest, LastRemovalSucceedsOnlyIfLookedUpDirectoryIsRemoved) {
  for (const fs::RenameMode mode : {fs::RenameMode::kExchange, fs::RenameMode::kReplace}) {
    ScriptedFarm farm(SystemCall::kNameChange);
    ASSERT_TRUE(farm.LookUpName("a"));
    farm.ExchangeOnPeer();
    ASSERT_EQ(farm.RemoveDirectory("a"), ESTALE);

    ASSERT_TRUE(farm.RequestAttributes());
    farm.GetKernel().AddWorkingDirectory(FuseNodeId{farm.LookUpName("a").value().nodeid});
    farm.RenameOnPeer("/b", "/a", mode);
    EXPECT_EQ(farm.RemoveDirectory("a"), mode == fs::RenameMode::kExchange ? EBUSY : 0);
  }
}

TEST(NameRetryTest, LastRemovalSucceedsUnlessLookedUpDirectoryIsOpen) {
  for (const bool is_open : {false, true}) {
    ScriptedFarm farm(SystemCall::kNameChange);
    ASSERT_TRUE(farm.LookUpName("a"));
    farm.ExchangeOnPeer();
    ASSERT_EQ(farm.RemoveDirectory("a"), ESTALE);

    ASSERT_TRUE(farm.RequestAttributes());
    const FuseNodeId node{farm.LookUpName("a").value().nodeid};
    const auto open_directory = [&] {
      ModelKernel& kernel = farm.GetKernel();
      return GetErrno(
          farm.RunTask(kMountedNode, kernel.SendRequest(kernel.AddThread(0), FUSE_OPENDIR, node,
                                                        EncodeArguments(fuse_open_in{}))));
    };
    ASSERT_TRUE(!is_open || open_directory() == 0);
    farm.ExchangeOnPeer();
    EXPECT_EQ(farm.RemoveDirectory("a"), is_open ? EBUSY : 0);
    EXPECT_EQ(open_directory(), is_open ? 0 : ESTALE);
  }
}

TEST(NameRetryTest, RetriedRemovalGetsPrivateAliasUnlessProcessWorksThere) {
  for (const bool is_working_directory : {false, true}) {
    ScriptedFarm farm(SystemCall::kNameChange);
    farm.GetThread().removed_name = "a";
    const FuseNodeId open_node{farm.LookUpName("b").value().nodeid};
    ASSERT_TRUE(farm.SendRequest(FUSE_OPENDIR, EncodeArguments(fuse_open_in{}), open_node));
    if (is_working_directory) farm.GetKernel().AddWorkingDirectory(open_node);
    ASSERT_TRUE(farm.LookUpName("a"));
    farm.ExchangeOnPeer();
    ASSERT_EQ(farm.RemoveDirectory("a"), ESTALE);

    ASSERT_TRUE(farm.RequestAttributes());
    EXPECT_EQ(FuseNodeId{farm.LookUpName("a").value().nodeid} == open_node, is_working_directory);
    farm.ExchangeOnPeer();
    const int posix_errno = farm.RemoveDirectory("a");
    if (is_working_directory) {
      EXPECT_NONFATAL_FAILURE(EXPECT_NE(posix_errno, EBUSY), "posix_errno");  // A known issue.
    } else {
      EXPECT_EQ(posix_errno, 0);
    }
    EXPECT_EQ(FuseNodeId{farm.LookUpName("b").value().nodeid}, open_node);
  }
}

TEST(NameRetryTest, RetriedRemovalGetsPrivateAliasOnlyForLastComponent) {
  for (const char* parent_path : {"a/a", "/mnt/a/a", "./a//./a/"}) {
    SCOPED_TRACE(parent_path);
    ScriptedFarm farm(SystemCall::kNameChange);
    for (const char* path : {"/a/a", "/a/a/a"}) farm.Call(kPeer, &PathClient::MakeDirectory, path);
    const auto walk_path = [&farm] {
      std::vector<FuseNodeId> nodes{FuseNodeId::kRoot};
      while (nodes.size() < 4) {
        EXPECT_TRUE(farm.RequestAttributes(nodes.back()));
        nodes.push_back(FuseNodeId{farm.LookUpName("a", nodes.back()).value().nodeid});
      }
      return nodes;
    };
    farm.GetThread().removed_parent_path = parent_path;
    farm.GetThread().removed_name = "a";
    const std::vector<FuseNodeId> first_nodes = walk_path();
    farm.RenameOnPeer("/b", "/a/a/a", fs::RenameMode::kExchange);
    ASSERT_EQ(GetErrno(farm.SendRequest(FUSE_RMDIR, {'a', '\0'}, first_nodes[2])), ESTALE);

    const std::vector<FuseNodeId> retried_nodes = walk_path();
    EXPECT_EQ(retried_nodes[1], first_nodes[1]);
    EXPECT_EQ(retried_nodes[2], first_nodes[2]);
    EXPECT_TRUE(NodeIdTable::IsAlias(retried_nodes[3]));
  }
}

// A peer renames the source's parent to the target's parent, between the two path walks. With an
// alias for the latter, the kernel would require write permission on the moved directory.
TEST(NameRetryTest, RepeatedWalkKeepsNodeOfParentUnlessItHasMovedAgain) {
  for (const bool moves_again : {false, true}) {
    ScriptedFarm farm(SystemCall::kRename);
    ASSERT_TRUE(farm.LookUpName("a"));
    const uint64_t source_parent = farm.LookUpName("a").value().nodeid;
    farm.RenameOnPeer("/a", "/c");
    ASSERT_EQ(GetErrno(farm.LookUpName("c")), ESTALE);

    ASSERT_TRUE(farm.RequestAttributes());
    if (moves_again) {
      farm.RenameOnPeer("/c", "/a");
      farm.RenameOnPeer("/a", "/c");
    }
    EXPECT_EQ(farm.LookUpName("c").value().nodeid == source_parent, !moves_again);
  }
}

// An expected failure: the alias drops the entry of an open directory, so getcwd(2) fails there.
TEST(NameRetryTest, FailedRetryOfRemovalKeepsEntryOfOpenDirectory) {
  ScriptedFarm farm(SystemCall::kNameChange);
  farm.GetThread().removed_name = "a";
  const uint64_t open_node = farm.LookUpName("b").value().nodeid;
  ASSERT_TRUE(
      farm.SendRequest(FUSE_OPENDIR, EncodeArguments(fuse_open_in{}), FuseNodeId{open_node}));
  ASSERT_TRUE(farm.LookUpName("a"));
  farm.ExchangeOnPeer();
  ASSERT_EQ(farm.RemoveDirectory("a"), ESTALE);
  farm.Call(kPeer, &PathClient::MakeDirectory, "/a/c");

  ASSERT_TRUE(farm.RequestAttributes());
  const uint64_t retried_node = farm.LookUpName("a").value().nodeid;
  ASSERT_EQ(farm.RemoveDirectory("a"), ENOTEMPTY);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(retried_node, open_node), "retried_node");
}

// After a lookup that moves an entry, the node cannot tell whether that call has used its retry.
TEST(NameRetryTest, RemovalOfEntryFromEarlierCallIsRetried) {
  ScriptedFarm farm(SystemCall::kPathWalk);
  farm.Call(kPeer, &PathClient::MakeDirectory, "/b/c");
  ASSERT_TRUE(farm.LookUpName("c", FuseNodeId{farm.LookUpName("b").value().nodeid}));
  farm.RenameOnPeer("/b/c", "/a");
  farm.GetKernel().AddWorkingDirectory(FuseNodeId{farm.LookUpName("a").value().nodeid});
  farm.GetThread().system_call = SystemCall::kNameChange;
  farm.ExchangeOnPeer();
  EXPECT_EQ(farm.RemoveDirectory("a"), ESTALE);
}

TEST(NameRetryTest, RepeatedTargetOfExchangeIsNotItsSource) {
  ScriptedFarm farm(SystemCall::kExchange);
  ASSERT_TRUE(farm.LookUpName("a"));
  farm.ExchangeOnPeer();
  ASSERT_EQ(GetErrno(farm.LookUpName("b")), ESTALE);

  ASSERT_TRUE(farm.RequestAttributes());
  const uint64_t source = farm.LookUpName("a").value().nodeid;
  farm.ExchangeOnPeer();
  farm.ExchangeOnPeer();
  ASSERT_NE(farm.LookUpName("b").value().nodeid, source);
  farm.ExchangeOnPeer();
  EXPECT_NE(farm.LookUpName("b").value().nodeid, source);
}

TEST(NameRetryTest, RenameChecksNoModeFromAfterMoveOfItsSource) {
  ScriptedFarm farm(SystemCall::kRename);
  farm.SetUser(1000);
  const fs::InodeNumber source = farm.LookUpName("a").value().nodeid;
  ASSERT_EQ(farm.LookUpName("c").value().nodeid, 0);
  farm.RenameOnPeer("/a", "/b/a");
  ASSERT_TRUE(farm.RunTask(kPeer, farm.GetFileSystem(kPeer).SetAttributes(source, {.mode = 0555})));
  EXPECT_EQ(GetErrno(farm.RequestAttributes(FuseNodeId{source})), ESTALE);
}

TEST(NameRetryTest, RepeatedOpenCreatesItsFileInLookup) {
  ScriptedFarm farm(SystemCall::kOpen);
  fs::FileSystem& peer = farm.GetFileSystem(kPeer);
  ASSERT_EQ(farm.LookUpName("c").value().nodeid, 0);
  ASSERT_TRUE(farm.RunTask(kPeer, peer.MakeInode(fs::kRootInode, "c", {S_IFIFO})));
  const std::string arguments =
      EncodeArguments(fuse_create_in{O_WRONLY | O_CREAT, S_IFREG | 0644}) + "c" + '\0';
  ASSERT_EQ(GetErrno(farm.SendRequest(FUSE_CREATE, arguments)), ESTALE);
  ASSERT_TRUE(farm.RunTask(kPeer, peer.Unlink(fs::kRootInode, "c")));
  EXPECT_EQ(farm.LookUpName("c").value().attr.mode, S_IFREG | 0644);
}

TEST(NameRetryTest, NewNameGetsNoTimeoutUntilReplyForOldNameIsApplied) {
  ScriptedFarm farm(SystemCall::kPathWalk);
  ModelKernel& kernel = farm.GetKernel();
  ModelKernel::Thread& late_thread = kernel.AddThread(0);
  const auto reply = farm.RunTask(
      kMountedNode, kernel.SendRequest(late_thread, FUSE_LOOKUP, FuseNodeId::kRoot, {'a', '\0'}));
  const auto entry = DecodeReply<fuse_entry_out>(reply.value());
  farm.GetMount().PinInode(kernel.AcquireInode(FuseNodeId{entry.nodeid}, entry.attr));
  farm.RenameOnPeer("/a", "/c");
  EXPECT_EQ(farm.LookUpName("c").value().entry_valid, 0U);
  late_thread.state = {};
  farm.RunFor(200ms);
  EXPECT_GT(farm.LookUpName("c").value().entry_valid, 0U);
}

// The kernel would apply that timeout to the entry, which now has the name "c".
TEST(NameRetryTest, LateRevalidationOfFormerNameGetsNoTimeout) {
  for (const bool is_local_move : {false, true}) {
    ScriptedFarm farm(SystemCall::kPathWalk);
    ASSERT_TRUE(farm.LookUpName("a"));
    if (is_local_move) {
      ASSERT_EQ(farm.RenameEntry("a", "c"), 0);
    } else {
      farm.RenameOnPeer("/a", "/c");
      ASSERT_TRUE(farm.LookUpName("c"));
    }
    farm.RenameOnPeer("/c", "/a");
    farm.RunFor(200ms);
    EXPECT_EQ(farm.LookUpName("a").value().entry_valid, 0U) << is_local_move;
    farm.RunFor(2s);
    EXPECT_GT(farm.LookUpName("a").value().entry_valid, 0U) << is_local_move;
  }
}

TEST(NameRetryTest, MovedDirectoryGetsAliasIfKernelReadsNamesLate) {
  ScriptedFarm farm(SystemCall::kPathWalk, {.reads_lookup_names_late = true});
  const fuse_entry_out before = farm.LookUpName("a").value();
  farm.RenameOnPeer("/a", "/c");
  const fuse_entry_out after = farm.LookUpName("c").value();
  EXPECT_EQ(after.attr.ino, before.attr.ino);
  EXPECT_NE(after.nodeid, before.nodeid);
  EXPECT_EQ(farm.LookUpName("c").value().nodeid, after.nodeid);
}

TEST(NameRetryTest, WorkingDirectoryMovesButNoPendingRevalidationSucceeds) {
  ScriptedFarm farm(SystemCall::kPathWalk, {.reads_lookup_names_late = true});
  ModelKernel& kernel = farm.GetKernel();
  const uint64_t node = farm.LookUpName("a").value().nodeid;
  kernel.AddWorkingDirectory(FuseNodeId{node});
  farm.RenameOnPeer("/a", "/c");
  ASSERT_EQ(farm.LookUpName("c").value().nodeid, node);
  farm.BlockThread();

  const auto look_up_node = [&](ModelKernel::Thread& thread) {
    const auto reply = farm.RunTask(
        kMountedNode, kernel.SendRequest(thread, FUSE_LOOKUP, FuseNodeId::kRoot, {'c', '\0'}));
    thread.state = {};
    return DecodeReply<fuse_entry_out>(reply.value()).nodeid;
  };
  ModelKernel::Thread& early_thread = kernel.AddThread(0);
  EXPECT_NE(look_up_node(early_thread), node);
  EXPECT_EQ(look_up_node(early_thread), node);
  farm.RunFor(1s);
  EXPECT_EQ(look_up_node(kernel.AddThread(0)), node);
}

TEST(NameRetryTest, WorkingDirectoryFollowsTwoQuickMoves) {
  ScriptedFarm farm(SystemCall::kPathWalk, {.reads_lookup_names_late = true});
  ModelKernel& kernel = farm.GetKernel();
  const uint64_t node = farm.LookUpName("a").value().nodeid;
  kernel.AddWorkingDirectory(FuseNodeId{node});
  farm.RenameOnPeer("/a", "/c");
  ASSERT_EQ(farm.LookUpName("c").value().nodeid, node);
  farm.RenameOnPeer("/c", "/d");
  ModelKernel::Thread& other_thread = kernel.AddThread(0);
  other_thread.system_call = SystemCall::kPathWalk;
  const auto reply = farm.RunTask(
      kMountedNode, kernel.SendRequest(other_thread, FUSE_LOOKUP, FuseNodeId::kRoot, {'d', '\0'}));
  EXPECT_EQ(DecodeReply<fuse_entry_out>(reply.value()).nodeid, node);
}

// The next four show known issues.
TEST(NameRetryTest, RetriedExchangeSeesNamesOfOneMoment) {
  ScriptedFarm farm(SystemCall::kExchange);
  ASSERT_TRUE(farm.LookUpName("a"));
  farm.ExchangeOnPeer();
  ASSERT_EQ(GetErrno(farm.LookUpName("b")), ESTALE);

  ASSERT_TRUE(farm.RequestAttributes());
  const uint64_t source_inode = farm.LookUpName("a").value().attr.ino;
  farm.ExchangeOnPeer();
  const uint64_t target_inode = farm.LookUpName("b").value().attr.ino;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(source_inode, target_inode), "source_inode");
}

TEST(NameRetryTest, RevalidationFromBeforeMoveFailsAfterLongPreemption) {
  ScriptedFarm farm(SystemCall::kPathWalk, {.reads_lookup_names_late = true});
  ModelKernel& kernel = farm.GetKernel();
  const uint64_t moved_node = farm.LookUpName("a").value().nodeid;
  kernel.AddWorkingDirectory(FuseNodeId{moved_node});
  ModelKernel::Thread& preempted_thread = kernel.AddThread(0);  // It has found the entry of "a".
  preempted_thread.state.is_runnable = true;
  farm.RenameOnPeer("/a", "/c");
  ASSERT_EQ(farm.LookUpName("c").value().nodeid, moved_node);
  farm.BlockThread();
  farm.RunFor(1s);
  const auto reply = farm.RunTask(kMountedNode, kernel.SendRequest(preempted_thread, FUSE_LOOKUP,
                                                                   FuseNodeId::kRoot, {'c', '\0'}));
  const uint64_t node = DecodeReply<fuse_entry_out>(reply.value()).nodeid;
  EXPECT_NE(node, moved_node);
}

TEST(NameRetryTest, ParentThatMovesBetweenWalksOfRenameKeepsItsNode) {
  ScriptedFarm farm(SystemCall::kRename);
  const FuseNodeId source_parent{farm.LookUpName("a").value().nodeid};
  ASSERT_TRUE(farm.RequestAttributes(source_parent));
  const FuseNodeId ancestor{farm.LookUpName("b").value().nodeid};
  ASSERT_TRUE(farm.RequestAttributes(ancestor));
  farm.RenameOnPeer("/a", "/b/a");
  const FuseNodeId target_parent{farm.LookUpName("a", ancestor).value().nodeid};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(target_parent, source_parent), "target_parent");
}

TEST(NameRetryTest, RenameBetweenTwoNodesOfOneParentIsRepeated) {
  ScriptedFarm farm(SystemCall::kRename);
  farm.SetUser(1000);
  farm.Call(kPeer, &PathClient::MakeDirectory, "/a/source");
  const FuseNodeId source_parent{farm.LookUpName("a").value().nodeid};
  ASSERT_TRUE(farm.RequestAttributes(source_parent));
  const FuseNodeId ancestor{farm.LookUpName("b").value().nodeid};
  ASSERT_TRUE(farm.RequestAttributes(ancestor));
  farm.RenameOnPeer("/a", "/b/a");
  const FuseNodeId target_parent{farm.LookUpName("a", ancestor).value().nodeid};
  ASSERT_NE(target_parent, source_parent);
  ASSERT_TRUE(farm.RequestAttributes(target_parent));
  const FuseNodeId source{farm.LookUpName("source", source_parent).value().nodeid};
  ASSERT_EQ(farm.LookUpName("target", target_parent).value().nodeid, 0);

  EXPECT_EQ(GetErrno(farm.RequestAttributes(source)), ESTALE);  // The check of write permission.
  EXPECT_EQ(GetErrno(farm.RequestAttributes(source)), 0);
}

// An expected failure: the kernel gives EACCES for an owner that the source's name never had.
TEST(NameRetryTest, RepeatedRenameChecksOwnerFromBeforeMove) {
  ScriptedFarm farm(SystemCall::kRename);
  farm.SetUser(1000);
  ASSERT_TRUE(farm.LookUpName("a"));
  farm.ExchangeOnPeer();
  ASSERT_EQ(GetErrno(farm.LookUpName("b")), ESTALE);

  ASSERT_TRUE(farm.RequestAttributes());
  const fuse_entry_out source = farm.LookUpName("a").value();
  fs::FileSystem& peer = farm.GetFileSystem(kPeer);
  farm.RenameOnPeer("/a", "/c");
  const fs::Entry moved = farm.RunTask(kPeer, peer.Lookup(fs::kRootInode, "c")).value();
  ASSERT_TRUE(farm.RunTask(kPeer, peer.SetAttributes(moved.attributes.inode, {.uid = 2000})));
  const std::string reply = farm.RequestAttributes(FuseNodeId{source.nodeid}).value();
  const uint32_t checked_uid = DecodeReply<fuse_attr_out>(reply).attr.uid;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(checked_uid, source.attr.uid), "checked_uid");
}

TEST(NameRetryTest, ExclusiveCreateOfFreedFileIsNotRepeated) {
  ScriptedFarm farm(SystemCall::kOpen);
  const std::string arguments =
      EncodeArguments(fuse_create_in{O_WRONLY | O_CREAT | O_EXCL, S_IFREG | 0644}) + "c" + '\0';
  const FuseNodeId node{
      DecodeReply<fuse_entry_out>(farm.SendRequest(FUSE_CREATE, arguments).value()).nodeid};
  farm.BlockThread();
  farm.RunFor(100ms);  // The record becomes durable.
  farm.SetIsolated(kMountedNode, true);
  farm.Call(kPeer, &PathClient::Unlink, "/c");
  farm.RunFor(20s);
  farm.SetIsolated(kMountedNode, false);
  farm.RunFor(20s);

  EXPECT_EQ(GetErrno(farm.RequestAttributes(node)), EIO);  // The permission check of the open.
  EXPECT_EQ(GetErrno(farm.RequestAttributes(node)), ESTALE);
}

TEST(NameRetryTest, InvisibleThreadGetsNoTimeoutAndCannotCreate) {
  ScriptedFarm farm(SystemCall::kUnknown);
  farm.GetThread().pid = std::to_underlying(ThreadId::kInvisible);
  fs::FileSystem& peer = farm.GetFileSystem(kPeer);
  const std::string arguments =
      EncodeArguments(fuse_create_in{O_WRONLY | O_CREAT, S_IFREG | 0644}) + "c" + '\0';
  EXPECT_EQ(GetErrno(farm.SendRequest(FUSE_CREATE, arguments)), EACCES);
  ASSERT_TRUE(farm.RunTask(kPeer, peer.MakeInode(fs::kRootInode, "c", {S_IFDIR})));
  for (int count = 0; count < 2; ++count) {
    const fuse_entry_out entry = farm.LookUpName("c").value();
    EXPECT_NE(entry.nodeid, 0U);
    EXPECT_EQ(entry.entry_valid + entry.entry_valid_nsec, 0U);
    EXPECT_EQ(entry.attr_valid + entry.attr_valid_nsec, 0U);
  }
}

}  // namespace
}  // namespace wutong::fuse
