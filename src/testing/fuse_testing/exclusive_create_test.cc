// An open with O_EXCL waits for its record in the GETATTR that follows its CREATE.
#include <fcntl.h>

#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

constexpr Duration kRoundTrip = 10ms;
constexpr int kExclusiveFlags = O_WRONLY | O_CREAT | O_EXCL;

class ExclusiveCreateFarm : public ScriptedFarm {
 public:
  explicit ExclusiveCreateFarm(bool is_shared) : ScriptedFarm(SystemCall::kOpen) {
    GetKernel().DisableDelaysAndEvictions();
    if (is_shared) ShareDirectory("/", kMountedNode, kPeer);
    Call(kMountedNode, &PathClient::WriteFile, "/first", "");
    auto& network = GetSimulator().GetNetwork().GetOptions();
    network.min_latency = network.max_latency = kRoundTrip / 2;
  }

  sim::PendingCall<void> StartOpen() { return StartTask(kMountedNode, OpenAndClose()); }
  bool HasOpenReturned() const { return has_open_returned_; }

  // Returns at once if the reply does not wait for the record.
  sim::PendingCall<std::string> StartCreateRequest() {
    const fuse_create_in arguments{kExclusiveFlags, S_IFREG | 0644};
    return StartTask(kMountedNode,
                     GetKernel().SendRequest(GetThread(), FUSE_CREATE, FuseNodeId::kRoot,
                                             EncodeArguments(arguments) + "lock" + '\0'));
  }

  bool CreateOnPeer() {
    const auto handle = TryCall(kPeer, &PathClient::Open, "/lock", kExclusiveFlags);
    if (handle) Call(kPeer, &PathClient::Close, *handle);
    EXPECT_TRUE(handle || GetErrno(handle) == EEXIST);
    return handle.has_value();
  }

  void FenceMountedNode() {
    const Incarnation incarnation = GetMembership(kMountedNode).GetIncarnation();
    SetIsolated(kMountedNode, true);
    WaitForRecovery(incarnation, kPeer);
  }

 private:
  Task<Result<>> OpenAndClose() {
    ModelProcess process(GetKernel(), /*uid=*/0);
    const auto file = CO_TRY(co_await process.CreateFile("lock", O_EXCL));
    has_open_returned_ = true;
    co_await process.CloseFile(file);
    co_return {};
  }

  bool has_open_returned_ = false;
};

// The parameter is whether the directory is shared.
class ExclusiveCreateTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr Duration kFaultStep = kRoundTrip / 4;
  static constexpr Duration kMaxFaultDelay = 4 * kRoundTrip;
};

TEST_P(ExclusiveCreateTest, HasOneWinnerAfterFenceAtEachStep) {
  std::set<bool> peer_outcomes;
  for (Duration delay = 1ms; delay < kMaxFaultDelay; delay += kFaultStep) {
    SCOPED_TRACE(fmt::format("delay_us={}", delay / 1us));
    ExclusiveCreateFarm farm(GetParam());
    const auto open = farm.StartOpen();
    farm.RunFor(delay);
    farm.FenceMountedNode();
    const bool has_peer_won = farm.CreateOnPeer();
    peer_outcomes.insert(has_peer_won);
    farm.SetIsolated(kMountedNode, false);
    EXPECT_EQ(GetErrno(farm.WaitForCall(open)), has_peer_won ? EEXIST : 0);
    farm.RunFor(5s);
    farm.ExpectClean();
  }
  EXPECT_EQ(peer_outcomes.size(), 2U);
}

TEST_P(ExclusiveCreateTest, ReturnedOpenSurvivesCrashAtEachStep) {
  std::set<bool> open_outcomes;
  for (Duration delay = 1ms; delay < kMaxFaultDelay; delay += kFaultStep) {
    SCOPED_TRACE(fmt::format("delay_us={}", delay / 1us));
    ExclusiveCreateFarm farm(GetParam());
    farm.StartOpen();
    farm.RunFor(delay);
    farm.SetIsolated(kMountedNode, true);
    open_outcomes.insert(farm.HasOpenReturned());
    farm.KillAndRecover(kMountedNode, kPeer);
    EXPECT_FALSE(farm.CreateOnPeer() && farm.HasOpenReturned());
    farm.ExpectClean(kPeer);
  }
  EXPECT_EQ(open_outcomes.size(), 2U);
}

TEST_P(ExclusiveCreateTest, RolledBackCreateIsRepeatedAndLeavesNoTrace) {
  ExclusiveCreateFarm farm(GetParam());
  ASSERT_EQ(farm.LookUpName("lock").value().nodeid, 0U);
  farm.SetIsolated(kMountedNode, true);
  const auto open = farm.StartOpen();
  farm.FenceMountedNode();
  EXPECT_FALSE(farm.HasOpenReturned());
  farm.SetIsolated(kMountedNode, false);
  EXPECT_EQ(GetErrno(farm.WaitForCall(open)), 0);
  EXPECT_EQ(farm.GetMetric(kMountedNode, "fuse_create_requests_total"), 2);
  EXPECT_FALSE(farm.CreateOnPeer());
  farm.RunFor(10s);
  fs::NodeFileSystem& file_system = farm.GetFileSystem(kMountedNode);
  EXPECT_TRUE(farm.RunTask(kMountedNode, file_system.SyncAllFiles()));
  EXPECT_TRUE(farm.RunTask(kMountedNode, file_system.ListInterruptedWrites({}))->records.empty());
  farm.ExpectClean();
}

TEST_P(ExclusiveCreateTest, OtherThreadDoesNotSeeCreateThatIsRolledBack) {
  ExclusiveCreateFarm farm(GetParam());
  ASSERT_EQ(farm.LookUpName("lock").value().nodeid, 0U);
  farm.SetIsolated(kMountedNode, true);
  ASSERT_TRUE(farm.WaitForCall(farm.StartCreateRequest()));
  ModelProcess observer(farm.GetKernel(), /*uid=*/0);
  const auto status = farm.StartTask(kMountedNode, observer.GetPathStatus("lock"));
  farm.FenceMountedNode();
  farm.SetIsolated(kMountedNode, false);
  EXPECT_EQ(GetErrno(farm.WaitForCall(status)), ENOENT);
}

INSTANTIATE_TEST_SUITE_P(Directories, ExclusiveCreateTest, testing::Bool());

enum class CallerKind : uint8_t { kProgram, kKernelThread, kRepeatedCall };

bool IsCreateAnsweredBeforeRecord(CallerKind caller) {
  ExclusiveCreateFarm farm(/*is_shared=*/true);
  farm.GetThread().is_kernel_thread = caller == CallerKind::kKernelThread;
  if (caller == CallerKind::kRepeatedCall) {
    const FuseNodeId absent_node{farm.LookUpName("first").value().nodeid + 1};
    EXPECT_EQ(GetErrno(farm.RequestAttributes(absent_node)), ESTALE);
  }
  EXPECT_EQ(farm.LookUpName("lock").value().nodeid, 0U);
  farm.SetIsolated(kMountedNode, true);
  const auto create = farm.StartCreateRequest();
  farm.RunFor(10 * kRoundTrip);
  return create->has_value();
}

TEST(DeferredCreateTest, NeedsCallerThatChecksFileAndCanRetry) {
  EXPECT_TRUE(IsCreateAnsweredBeforeRecord(CallerKind::kProgram));
  EXPECT_FALSE(IsCreateAnsweredBeforeRecord(CallerKind::kKernelThread));
  EXPECT_FALSE(IsCreateAnsweredBeforeRecord(CallerKind::kRepeatedCall));
}

}  // namespace
}  // namespace wutong::fuse
