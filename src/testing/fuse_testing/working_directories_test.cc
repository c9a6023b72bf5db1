// The kernel's entry of a working directory follows a move by a peer, without any local call.
#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

TEST(WorkingDirectoriesTest, OnlyEntryOfWorkingDirectoryFollowsMoves) {
  ScriptedFarm farm(SystemCall::kPathWalk);
  ModelProcess process(farm.GetKernel(), /*uid=*/0);
  const auto working_entry = farm.RunTask(kMountedNode, process.ResolvePath("a")).value();
  const auto other_entry = farm.RunTask(kMountedNode, process.ResolvePath("b")).value();
  farm.GetKernel().AddWorkingDirectory(working_entry->inode->node);

  farm.RenameOnPeer("/a", "/first");
  farm.RenameOnPeer("/b", "/other");
  EXPECT_TRUE(farm.WaitUntil([&] { return working_entry->name == "first"; }));
  farm.RenameOnPeer("/first", "/second");
  EXPECT_TRUE(farm.WaitUntil([&] { return working_entry->name == "second"; }));
  EXPECT_EQ(other_entry->name, "b");
}

TEST(WorkingDirectoriesTest, EntryHasMovedWhenRenameOnPeerReturns) {
  ScriptedFarm farm(SystemCall::kPathWalk);
  ModelProcess process(farm.GetKernel(), /*uid=*/0);
  const auto entry = farm.RunTask(kMountedNode, process.ResolvePath("a")).value();
  for (const std::string name : {"first", "second"}) {
    farm.Call(kPeer, &PathClient::Rename, "/" + entry->name, "/" + name, fs::RenameMode::kReplace);
    EXPECT_EQ(entry->name, name);
  }
}

}  // namespace
}  // namespace wutong::fuse
