// Calls on the regions of Berkeley DB, while a peer creates or removes them.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

class RegionRenameTest : public testing::TestWithParam<std::string>, public ScriptedFarm {
 protected:
  RegionRenameTest() : ScriptedFarm(SystemCall::kNameChange) {}

  // The rename has looked for the regions by the time of the return, and waits for EndAppend.
  sim::PendingCall<std::string> StartStalledRename() {
    const fs::WriteRequest write{
        .handle = Call(kMountedNode, &PathClient::Open, "/source", O_WRONLY | O_CREAT),
        .data = Buffer::CopyFrom("source"),
        .may_be_continued = true};
    EXPECT_TRUE(RunTask(kMountedNode, GetFileSystem(kMountedNode).Write(write)));
    source_inode_ = Call(kMountedNode, &PathClient::GetAttributes, "/source").inode;
    const std::string arguments =
        EncodeArguments(fuse_rename_in{fs::kRootInode}) + "source" + '\0' + GetParam() + '\0';
    const auto rename =
        StartTask(kMountedNode,
                  GetKernel().SendRequest(GetThread(), FUSE_RENAME, FuseNodeId::kRoot, arguments));
    RunFor(100ms);
    return rename;
  }
  void EndAppend() { GetFileSystem(kMountedNode).EndAppend(source_inode_); }
  void CreateRegionsOnPeer() {
    for (const char* path : {"/__db.001", "/__db.002"}) {
      Call(kPeer, &PathClient::WriteFile, path, "region");
    }
  }
  std::string ReadTarget() { return Call(kPeer, &PathClient::ReadFile, "/" + GetParam()); }

 private:
  fs::InodeNumber source_inode_ = 0;
};

TEST_P(RegionRenameTest, KeepsRegionThatPeerUses) {
  const auto rename = StartStalledRename();
  CreateRegionsOnPeer();
  const fs::HandleId handle = Call(kPeer, &PathClient::Open, "/__db.001", O_RDWR);
  ASSERT_TRUE(RunTask(
      kPeer, GetFileSystem(kPeer).SetFileLock(SharedMemoryFiles::MakeHandleLock(handle), nullptr)));
  ASSERT_FALSE(rename->has_value());
  EndAppend();
  EXPECT_EQ(GetErrno(WaitForCall(rename)), ENOLCK);
  EXPECT_EQ(ReadTarget(), "region");
}

TEST_P(RegionRenameTest, ReplacesUnusedRegion) {
  const auto rename = StartStalledRename();
  CreateRegionsOnPeer();
  ASSERT_FALSE(rename->has_value());
  EndAppend();
  EXPECT_TRUE(WaitForCall(rename));
  EXPECT_EQ(ReadTarget(), "source");
}

INSTANTIATE_TEST_SUITE_P(Regions, RegionRenameTest, testing::Values("__db.001", "__db.002"));

// An expected failure; see docs/known-issues.md.
TEST(RegionOpenTest, RemovalByPeerGivesNoLockError) {
  constexpr Duration kLatency = 5ms;
  std::set<int> errnos;
  for (Duration delay = 0ms; delay <= 4 * kLatency; delay += kLatency) {
    ScriptedFarm farm(SystemCall::kOpen);
    farm.Call(kPeer, &PathClient::WriteFile, "/__db.001", "region");
    const FuseNodeId node{farm.LookUpName("__db.001").value().nodeid};
    auto& network = farm.GetSimulator().GetNetwork().GetOptions();
    network.min_latency = network.max_latency = kLatency;
    const auto open = farm.StartTask(
        kMountedNode, farm.GetKernel().SendRequest(farm.GetThread(), FUSE_OPEN, node,
                                                   EncodeArguments(fuse_open_in{O_RDWR})));
    farm.RunFor(delay);
    farm.Call(kPeer, &PathClient::Unlink, "/__db.001");
    errnos.insert(GetErrno(farm.WaitForCall(open)));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(errnos.contains(ENOLCK)), "errnos");
}

}  // namespace
}  // namespace wutong::fuse
