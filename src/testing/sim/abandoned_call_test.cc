// A job stalls on a node that is isolated, is killed, and is rerun on another node.
#include <fcntl.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kIsolatedNode = 3;

struct CallArguments {
  fs::FileSystem& file_system;
  fs::InodeNumber inode = 0;
  fs::HandleId handle = 0;
  const fs::CallStatus* status = nullptr;
};

// Returns whether the rerun's output is intact after the node has rejoined.
template <typename StartChange>
bool KeepsOutputOfRerun(StartChange start_change) {
  fs::CallStatus status;
  FaultTestFarm farm;
  farm.Call(kIsolatedNode, &PathClient::WriteFile, "/temporary", "first run");
  farm.Call(kIsolatedNode, &PathClient::WriteFile, "/frame", "first run");
  const CallArguments arguments{
      farm.GetFileSystem(kIsolatedNode),
      farm.Call(kIsolatedNode, &PathClient::GetAttributes, "/frame").inode,
      farm.Call(kIsolatedNode, &PathClient::Open, "/frame", O_WRONLY), &status};
  farm.Call(0, &PathClient::ReadFile, "/frame");

  const Incarnation incarnation = farm.GetMembership(kIsolatedNode).GetIncarnation();
  farm.SetIsolated(kIsolatedNode, true);
  const auto call = farm.StartTask(kIsolatedNode, start_change(arguments));
  farm.WaitForRecovery(incarnation, 0);
  EXPECT_FALSE(call->has_value());
  status.is_abandoned = true;
  farm.Call(0, &PathClient::WriteFile, "/frame", "second run");
  const Tree tree = farm.ReadTree(0);
  const fs::Timestamp change_time =
      farm.Call(0, &PathClient::GetAttributes, "/frame").status.change_time;

  farm.SetIsolated(kIsolatedNode, false);
  const int error = GetErrno(farm.WaitForCall(call));
  EXPECT_EQ(error, IsRuleEnabled("abandoned_calls") ? EINTR : 0);
  return farm.TryCall(1, &PathClient::ReadFile, "/frame").value_or("") == "second run" &&
         farm.ReadTree(1) == tree &&
         farm.Call(1, &PathClient::GetAttributes, "/frame").status.change_time == change_time;
}

template <typename StartChange>
void ExpectOutputOfRerunIsKept(StartChange start_change) {
  EXPECT_TRUE(KeepsOutputOfRerun(start_change));
  const ScopedRuleRemoval removal("abandoned_calls");
  EXPECT_FALSE(KeepsOutputOfRerun(start_change));
}

TEST(AbandonedCallTest, OpenDoesNotTruncate) {
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.Open(call.inode, {.is_writable = true, .truncates = true}, call.status);
  });
}

TEST(AbandonedCallTest, TruncationHasNoEffect) {
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.SetAttributes(call.inode, {.size = 1}, call.status);
  });
}

TEST(AbandonedCallTest, UnlinkHasNoEffect) {
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.Unlink(fs::kRootInode, "frame", call.status);
  });
}

TEST(AbandonedCallTest, RenameHasNoEffect) {
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.Rename({fs::kRootInode, "temporary", fs::kRootInode, "frame"},
                                   call.status);
  });
}

TEST(AbandonedCallTest, WriteHasNoEffect) {
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.Write({call.handle, 0, Buffer::CopyFrom("first")}, call.status);
  });
}

TEST(AbandonedCallTest, HolePunchHasNoEffect) {
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.Allocate(call.handle, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4,
                                     false, call.status);
  });
}

TEST(AbandonedCallTest, CreateMakeInodeAndLinkAddNoName) {
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.Create(fs::kRootInode, "new", {S_IFREG}, call.status);
  });
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.MakeInode(fs::kRootInode, "new", {S_IFDIR}, call.status);
  });
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.Link(call.inode, fs::kRootInode, "new", call.status);
  });
}

TEST(AbandonedCallTest, AttributeChangesHaveNoEffect) {
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.SetAttributes(call.inode, {.mode = 0}, call.status);
  });
  ExpectOutputOfRerunIsKept([](const CallArguments& call) {
    return call.file_system.SetExtendedAttribute(call.inode, "user.run", "first", 0, call.status);
  });
}

}  // namespace
}  // namespace wutong::sim
