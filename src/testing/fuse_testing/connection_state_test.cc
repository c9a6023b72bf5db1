// The node ids and lookup counts of a connection outlive the dispatcher that has issued them.
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

TEST(ConnectionStateTest, NextDispatcherResolvesAliasUntilItsLastForget) {
  ScriptedFarm farm(SystemCall::kPathWalk, {true, true, /*reads_lookup_names_late=*/true});
  const uint64_t serial_number = farm.LookUpName("a").value().attr.ino;
  farm.RenameOnPeer("/a", "/moved");
  const FuseNodeId alias{farm.LookUpName("moved").value().nodeid};
  ASSERT_TRUE(NodeIdTable::IsAlias(alias));
  ASSERT_EQ(FuseNodeId{farm.LookUpName("moved").value().nodeid}, alias);

  farm.GetMount().ReplaceDispatcher();
  for (int lookup_count = 2; lookup_count > 0; --lookup_count) {
    const Result<std::string> reply = farm.RequestAttributes(alias);
    ASSERT_TRUE(reply) << "lookup_count=" << lookup_count;
    EXPECT_EQ(DecodeReply<fuse_attr_out>(*reply).attr.ino, serial_number);
    farm.GetKernel().QueueForget(alias, 1);
  }
  farm.RunFor(1s);
  EXPECT_EQ(farm.GetMount().GetState().policy.nodes.FindParent(alias), FuseNodeId::kNone);
}

}  // namespace
}  // namespace wutong::fuse
