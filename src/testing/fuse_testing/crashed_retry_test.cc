// Calls that have used the kernel's only retry after ESTALE when their node crashes.
#include "fuse/handover/crash_recovery.h"
#include "fuse_testing/model_lock_holder_store.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

// Returns the threads that the watchdog recovers after a rename's ESTALE and `continue_call`.
std::vector<SavedThread> CrashDuringRetry(const std::function<void(ScriptedFarm&)>& continue_call) {
  const std::shared_ptr<CrashMemory> memory(
      static_cast<CrashMemory*>(std::calloc(1, sizeof(CrashMemory))), std::free);
  ScriptedFarm farm(SystemCall::kRename);
  farm.GetMount().GetState().crash_state = CrashState::Create(memory);
  EXPECT_TRUE(farm.LookUpName("a"));
  farm.ExchangeOnPeer();
  EXPECT_EQ(GetErrno(farm.LookUpName("b")), ESTALE);
  continue_call(farm);
  return RecoverHandlers(*memory, {}).threads;
}

// Its thread has the same id as that of CrashDuringRetry.
class CrashedRetryTest : public testing::Test {
 protected:
  void RecoverThreads(std::vector<SavedThread> threads) {
    RequestDispatcher& dispatcher = farm_.GetMount().GetDispatcher();
    const auto recover_state = [&]() -> Task<bool> {
      dispatcher.RecoverState({.threads = std::move(threads)},
                              std::make_unique<ModelLockHolderStore>(records_), /*device=*/1);
      co_await dispatcher.WaitForUnknownGrants();
      co_return true;
    };
    farm_.RunTask(kMountedNode, recover_state());
  }

  ModelLockHolderStore::Records records_;
  std::vector<SavedThread> retrying_threads_ = CrashDuringRetry([](ScriptedFarm&) {});
  ScriptedFarm farm_{SystemCall::kRename};
};

TEST_F(CrashedRetryTest, RetryGetsNoSecondEstale) {
  RecoverThreads(retrying_threads_);
  ASSERT_TRUE(farm_.RequestAttributes());
  ASSERT_TRUE(farm_.LookUpName("a"));
  farm_.ExchangeOnPeer();
  EXPECT_EQ(GetErrno(farm_.LookUpName("b")), 0);
  EXPECT_EQ(farm_.RenameEntry("a", "b"), 0);
}

TEST_F(CrashedRetryTest, RetryWithUnknownSourceIsAborted) {
  RecoverThreads(retrying_threads_);
  EXPECT_EQ(GetErrno(farm_.LookUpName("c")), 0);
  EXPECT_EQ(farm_.RenameEntry("a", "c"), ECONNABORTED);

  ASSERT_TRUE(farm_.RequestAttributes());
  ASSERT_TRUE(farm_.LookUpName("a"));
  EXPECT_EQ(farm_.RenameEntry("a", "c"), 0);
}

TEST_F(CrashedRetryTest, FirstAttemptWithUnknownSourceIsRepeated) {
  RecoverThreads({});
  EXPECT_EQ(farm_.RenameEntry("a", "c"), ESTALE);
}

TEST(RetryRecordTest, EndsWithIdleThread) {
  EXPECT_TRUE(CrashDuringRetry([](ScriptedFarm& farm) {
                farm.GetThread().state = {};
                farm.RunFor(20s);
              }).empty());
}

}  // namespace
}  // namespace wutong::fuse
