#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

// The holder of X on a directory creates a name. While it gives up X, it requests the name's bucket
// for a second create. The master reads the bucket before the first create is staged, and in some
// rounds a delay spike holds the grant back until that create is home.
bool RejectsEverySecondCreate() {
  constexpr size_t kCreator = 3;
  constexpr size_t kPeer = 2;
  constexpr int kRoundCount = 300;
  FaultTestFarm farm({.diskless_node_count = 1});
  fs::FileSystem& file_system = farm.GetFileSystem(kCreator);
  sim_runtime::SimulatedNetworkOptions& network = farm.GetSimulator().GetNetwork().GetOptions();
  for (size_t index = 0; index < kCreator; ++index) {
    farm.GetMachine(index).GetDisk().GetOptions().max_latency = 20ms;
    // Both open a connection at once. On a single one, the home write cannot overtake the grant.
    rpc::RpcEndpoint& creator = farm.GetNode(kCreator)->GetRpcEndpoint();
    rpc::RpcEndpoint& master = farm.GetNode(index)->GetRpcEndpoint();
    creator.Disconnect(master.GetAddress());
    master.Disconnect(creator.GetAddress());
    creator.PrepareConnection(master.GetAddress());
    master.PrepareConnection(creator.GetAddress());
  }
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string path = fmt::format("/{}", round);
    farm.Call(kCreator, &PathClient::MakeDirectory, path);
    const fs::InodeNumber directory = farm.Call(kCreator, &PathClient::GetAttributes, path).inode;
    farm.ShareDirectory(path, kCreator, kPeer);
    EXPECT_TRUE(farm.RunTask(kCreator, file_system.SetAttributes(directory, {.mode = 0777})));
    const auto create = [&](fs::FileSystem& creator, const char* name) {
      return creator.MakeInode(directory, name, {S_IFIFO});
    };

    const fs::HandleId handle =
        farm.RunTask(kCreator, file_system.Create(directory, "name", {S_IFREG})).value().handle;
    const auto peer_create = farm.StartTask(kPeer, create(farm.GetFileSystem(kPeer), "other"));
    farm.RunFor(1ms);
    network.spike_probability = 0.2;
    const auto second_create = farm.StartTask(kCreator, create(file_system, "name"));
    farm.RunFor(1ms);
    network.spike_probability = 0;
    if (GetErrno(farm.WaitForCall(second_create)) != EEXIST) return false;
    EXPECT_TRUE(farm.WaitForCall(peer_create));
    farm.RunTask(kCreator, file_system.Close(handle));
  }
  return true;
}

TEST(BucketCacheTest, DelayedGrantDoesNotHideOwnCreate) {
  ExpectRuleIsNeeded("outdated_bucket_grants", RejectsEverySecondCreate);
}

}  // namespace
}  // namespace wutong::sim
