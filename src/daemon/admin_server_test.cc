#include "daemon/admin_server.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <csignal>
#include <numeric>
#include <thread>

#include "cluster/map_change.h"
#include "daemon/json_codec.h"

namespace wutong {
namespace {

// The server runs on its own thread, and the test's thread is the client.
class AdminServerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  Result<Json> CallHandler(std::function<Task<Result<Json>>(Json)> handler, Json arguments) {
    RealEventLoop loop;
    const auto server =
        TRY(AdminServer::Start(loop, directory_, {{"test", {.handler = std::move(handler)}}}));
    const std::jthread server_thread([&loop] { loop.Run(); });
    Result<Json> result = CallNode(directory_, "test", std::move(arguments));
    loop.Stop();
    return result;
  }

  std::string directory_ = testing::TempDir() + "wutong-admin-XXXXXX";
};

Task<Result<Json>> CountLostGroups(Json request) {
  const auto change = CO_TRY(DecodeFromJson<OperatorChange>(request));
  co_return Json(std::get<DeclareGroupsLost>(change).groups.size());
}

TEST_F(AdminServerTest, AcceptsChangeThatNamesEveryGroup) {
  DeclareGroupsLost change{std::vector<GroupId>(kMaxGroupCount)};
  std::iota(change.groups.begin(), change.groups.end(), 0);
  const Result<Json> result = CallHandler(CountLostGroups, EncodeAsJson(OperatorChange(change)));
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_EQ(*result, kMaxGroupCount);
}

TEST_F(AdminServerTest, ReturnsErrorCodeOfHandler) {
  const Result<Json> result = CallHandler(CountLostGroups, {{"value", "not Base64!"}});
  EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
}

Task<Result<Json>> SignalThread(pthread_t thread, Json /*request*/) {
  for (int i = 0; i < 20; ++i) {
    pthread_kill(thread, SIGUSR1);
    co_await Sleep(5ms);
  }
  co_return Json(true);
}

TEST_F(AdminServerTest, ClientKeepsWaitingAfterSignal) {
  std::signal(SIGUSR1, [](int /*signal_number*/) {});
  const Result<Json> result =
      CallHandler(std::bind_front(SignalThread, pthread_self()), Json::object());
  EXPECT_TRUE(result) << result.error().message;
}

}  // namespace
}  // namespace wutong
