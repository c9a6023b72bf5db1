// A modification time that a call has set on a shared directory.
#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr int64_t kExplicitSeconds = 1000;
constexpr fs::AttributeChanges kTimeChange{.modify_time = fs::Timestamp{kExplicitSeconds}};

class ExplicitTimeTest : public testing::Test, public FaultTestFarm {
 protected:
  ExplicitTimeTest() : FaultTestFarm({.seed = 1, .node_count = 4}) {
    Call(0, &PathClient::MakeDirectory, "/shot");
    ShareDirectory("/shot", 0, 1);
    directory_ = Call(0, &PathClient::GetAttributes, "/shot").inode;
    EXPECT_TRUE(RunTask(0, GetFileSystem(0).SetAttributes(directory_, kTimeChange)));
  }

  int64_t GetModifySeconds(size_t index) {
    return Call(index, &PathClient::GetAttributes, "/shot").status.modify_time.seconds;
  }
  // Takes X, and changes nothing.
  void RemoveAbsentAttribute() {
    EXPECT_EQ(GetErrno(RunTask(0, GetFileSystem(0).SetExtendedAttribute(directory_, "user.absent",
                                                                        std::nullopt, 0))),
              ENODATA);
  }

 private:
  fs::InodeNumber directory_ = 0;
};

TEST_F(ExplicitTimeTest, LastsUntilAnEntryChanges) {
  RemoveAbsentAttribute();
  EXPECT_EQ(GetModifySeconds(1), kExplicitSeconds);
  EXPECT_EQ(GetErrno(WaitForCall(StartCall(2, &PathClient::Unlink, "/shot/absent"))), ENOENT);
  for (const size_t index : {0, 1, 2}) EXPECT_EQ(GetModifySeconds(index), kExplicitSeconds);

  Call(2, &PathClient::MakeDirectory, "/shot/layer");
  for (const size_t index : {0, 1, 2}) EXPECT_NE(GetModifySeconds(index), kExplicitSeconds);
}

TEST_F(ExplicitTimeTest, SurvivesFenceOfReader) {
  RemoveAbsentAttribute();
  for (const size_t index : {1, 3}) GetModifySeconds(index);
  KillAndRecover(3, 0);
  Call(1, &PathClient::ListDirectory, "/shot");
  RunFor(30s);
  EXPECT_EQ(GetModifySeconds(2), kExplicitSeconds);
}

}  // namespace
}  // namespace wutong::sim
