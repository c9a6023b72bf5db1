// A directory's lock is transferred while the nodes disagree about the masters of its stripes.
#include "cluster/member/operator_client.h"
#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kReader = 3;  // It is drained, and is the last to learn that.
constexpr size_t kWriter = 4;
constexpr int kFileCount = 200;

// Returns the number of names that the reader does not find.
int CountMissingNames(uint64_t seed) {
  FaultTestFarm farm({.seed = seed, .node_count = 5});
  farm.Call(kWriter, &PathClient::MakeDirectory, "/shot");
  const fs::InodeNumber directory = farm.Call(kWriter, &PathClient::GetAttributes, "/shot").inode;
  for (int index = 0; index < kFileCount; ++index) {
    CHECK(farm.RunTask(kWriter, farm.GetFileSystem(kWriter).MakeInode(
                                    directory, std::to_string(index), {S_IFIFO}))
              .has_value());
  }
  sim_runtime::SimulatedNetwork& network = farm.GetSimulator().GetNetwork();
  for (const size_t controller : {0, 1, 2}) {
    network.SetBlocked(farm.GetMachine(controller).GetNetwork(),
                       farm.GetMachine(kReader).GetNetwork(), true);
  }
  const Epoch epoch = farm.GetMembership(kWriter).GetMap().epoch;
  node::Node& node = *farm.GetNode(0);
  farm.StartTask(
      0, cluster::RequestOperatorChange(node.GetRpcEndpoint(), node.GetControllers(),
                                        cluster::DrainNode{farm.GetMachine(kReader).GetName()}));
  CHECK(farm.GetSimulator().RunUntil(
      [&] { return farm.GetMembership(kWriter).GetMap().epoch > epoch; }, 1s));

  std::vector<PendingCall<fs::Entry>> lookups(kFileCount);
  for (int index = 0; index < kFileCount; ++index) {
    lookups[index] = farm.StartTask(
        kReader, farm.GetFileSystem(kReader).Lookup(directory, std::to_string(index)));
  }
  farm.RunFor(100ms);
  network.Heal();
  return std::ranges::count_if(lookups, [&farm](const PendingCall<fs::Entry>& lookup) {
    return farm.WaitForCall(lookup).value().attributes.inode == 0;
  });
}

bool FindsAllNames() {
  int missing_count = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed) missing_count += CountMissingNames(seed);
  return missing_count == 0;
}

TEST(MasterChangeTest, FormerMasterServesNoOutdatedBucket) {
  ExpectRuleIsNeeded("staging_waits_for_master", FindsAllNames);
}

}  // namespace
}  // namespace wutong::sim
