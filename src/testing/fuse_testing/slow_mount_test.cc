// A mounted node that is demoted, and so releases its locks before it answers the kernel.
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

TEST(SlowMountTest, CachedAbsenceEndsBeforePeerSeesRename) {
  ScriptedFarm farm(SystemCall::kRename, {true, true}, /*node_count=*/6);
  farm.ShareDirectory("/a", kMountedNode, kPeer);
  farm.GetMachine(kMountedNode).GetNetwork().SetExtraLatency(100ms);
  const NodeId node = farm.GetMembership(kMountedNode).GetNodeId();
  ASSERT_TRUE(farm.WaitUntil([&] { return farm.GetLatestMap().nodes.at(node).slowness.IsSlow(); }));
  farm.RunFor(5s);
  farm.Call(kMountedNode, &PathClient::WriteFile, "/a/old", "frame");
  const FuseNodeId directory{farm.LookUpName("a").value().nodeid};
  ASSERT_TRUE(farm.RequestAttributes(directory));
  ASSERT_TRUE(farm.LookUpName("old", directory));
  ASSERT_TRUE(farm.LookUpName("new", directory));
  ASSERT_GT(farm.LookUpName("new", directory).value().entry_valid, 0);

  const std::string arguments =
      EncodeArguments(fuse_rename_in{std::to_underlying(directory)}) + "old" + '\0' + "new" + '\0';
  const auto rename = farm.StartTask(
      kMountedNode,
      farm.GetKernel().SendRequest(farm.GetThread(), FUSE_RENAME, directory, arguments));
  while (!farm.RunTask(kPeer, PathClient(farm.GetFileSystem(kPeer)).GetAttributes("/a/new"))) {
    farm.RunFor(10ms);
  }
  ASSERT_FALSE(rename->has_value());
  const auto entry = farm.GetMount().GetState().policy.entries.FindEntry({directory, "new"});
  const EntryList suspect_entries =
      farm.GetMount().GetState().policy.entries.ListSuspectEntries(directory);
  EXPECT_TRUE(entry == nullptr || entry->has_ended ||
              std::ranges::count(suspect_entries, entry) == 1);
  EXPECT_TRUE(farm.WaitForCall(rename));
}

}  // namespace
}  // namespace wutong::fuse
