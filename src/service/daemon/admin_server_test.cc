#include "daemon/admin_server.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>

#include <csignal>
#include <numeric>
#include <thread>

#include "cluster/map/map_change.h"
#include "daemon/async_admin_client.h"
#include "daemon/json_codec.h"
#include "runtime/combinators.h"

namespace wutong::daemon {
namespace {

// The server runs on its own thread, and the test's thread is the client.
class AdminServerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  Result<monitor::Json> CallHandler(
      std::function<Task<Result<monitor::Json>>(monitor::Json)> handler, monitor::Json arguments) {
    real_runtime::RealEventLoop loop;
    const auto server =
        TRY(AdminServer::Start(loop, directory_, {{"test", {.handler = std::move(handler)}}}));
    const std::jthread server_thread([&loop] { loop.Run(); });
    Result<monitor::Json> result = CallNode(directory_, "test", std::move(arguments));
    loop.Stop();
    return result;
  }

  std::string directory_ = testing::TempDir() + "wutong-admin-XXXXXX";
};

Task<Result<monitor::Json>> CountLostGroups(monitor::Json request) {
  const auto change = CO_TRY(DecodeFromJson<cluster::OperatorChange>(request));
  co_return monitor::Json(std::get<cluster::DeclareGroupsLost>(change).groups.size());
}

TEST_F(AdminServerTest, AcceptsChangeThatNamesEveryGroup) {
  cluster::DeclareGroupsLost change{std::vector<GroupId>(kMaxGroupCount)};
  std::iota(change.groups.begin(), change.groups.end(), 0);
  const Result<monitor::Json> result =
      CallHandler(CountLostGroups, EncodeAsJson(cluster::OperatorChange(change)));
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_EQ(*result, kMaxGroupCount);
}

TEST_F(AdminServerTest, ReturnsErrorCodeOfHandler) {
  const Result<monitor::Json> result = CallHandler(CountLostGroups, {{"value", "not Base64!"}});
  EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
}

Task<Result<monitor::Json>> ReturnBytes(monitor::Json /*request*/) {
  co_return monitor::Json::binary({0, '{', 0xff});
}

TEST_F(AdminServerTest, PassesBinaryResult) {
  EXPECT_EQ(CallHandler(ReturnBytes, monitor::Json::object()).value(),
            monitor::Json::binary({0, '{', 0xff}));
}

Task<Result<monitor::Json>> SignalThread(pthread_t thread, monitor::Json /*request*/) {
  for (int i = 0; i < 20; ++i) {
    pthread_kill(thread, SIGUSR1);
    co_await Sleep(5ms);
  }
  co_return monitor::Json(true);
}

TEST_F(AdminServerTest, ClientKeepsWaitingAfterSignal) {
  std::signal(SIGUSR1, [](int /*signal_number*/) {});
  const Result<monitor::Json> result =
      CallHandler(std::bind_front(SignalThread, pthread_self()), monitor::Json::object());
  EXPECT_TRUE(result) << result.error().message;
}

Task<Result<monitor::Json>> StallIfAsked(int& stalled_count, monitor::Json request) {
  if (!request.contains("stalls")) co_return monitor::Json(true);
  ++stalled_count;
  const absl::Cleanup decrement_count = [&stalled_count] { --stalled_count; };
  co_await Sleep(24h);
  co_return monitor::Json(false);
}

Task<> WaitForCount(const int& count, int expected_count) {
  while (count != expected_count) co_await Sleep(1ms);
}

Task<> StartStalledCall(AsyncAdminClient& client) {
  monitor::Json arguments{{"stalls", "yes"}};
  std::ignore = co_await client.CallCommand("read", std::move(arguments));
  ADD_FAILURE() << "a stalled call has returned";
}

TEST_F(AdminServerTest, StalledCallsBlockNoOtherCallAndEndWithTheirClient) {
  constexpr int kCallCount = 100;
  int stalled_count = 0;
  real_runtime::RealEventLoop loop;
  const AdminCommands commands{
      {"read",
       {.handler = std::bind_front(StallIfAsked, std::ref(stalled_count)), .may_stall = true}},
      {"status", {.handler = ReturnBytes}}};
  const auto server = AdminServer::Start(loop, directory_, commands).value();
  AsyncAdminClient client(directory_);
  TaskScope stalled_calls(loop);
  for (int index = 0; index < kCallCount; ++index) stalled_calls.Spawn(StartStalledCall(client));
  ASSERT_TRUE(loop.RunTask(RunWithTimeout(WaitForCount(stalled_count, kCallCount), 1min)));
  for (const char* command : {"read", "status"}) {
    EXPECT_TRUE(loop.RunTask(client.CallCommand(command, monitor::Json::object()))) << command;
  }
  stalled_calls.Close();
  EXPECT_TRUE(loop.RunTask(RunWithTimeout(WaitForCount(stalled_count, 0), 1min)));
}

// An expected failure: each call has its own connection, so their number is limited.
TEST_F(AdminServerTest, MaxStalledCallsBlockNoOtherCall) {
  rlimit descriptor_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &descriptor_limit), 0);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &descriptor_limit), 0);
  int stalled_count = 0;
  real_runtime::RealEventLoop loop;
  const AdminCommands commands{
      {"read",
       {.handler = std::bind_front(StallIfAsked, std::ref(stalled_count)), .may_stall = true}}};
  const auto server = AdminServer::Start(loop, directory_, commands).value();
  AsyncAdminClient client(directory_);
  TaskScope stalled_calls(loop);
  for (int index = 0; index < kMaxStalledCallCount; ++index) {
    stalled_calls.Spawn(StartStalledCall(client));
  }
  ASSERT_TRUE(
      loop.RunTask(RunWithTimeout(WaitForCount(stalled_count, kMaxStalledCallCount), 5min)));
  const bool is_answered =
      loop.RunTask(RunWithTimeout(client.CallCommand("read", monitor::Json::object()), 1s))
          .has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered), "is_answered");
}

}  // namespace
}  // namespace wutong::daemon
