#include "real_runtime/bulk_pool.h"

#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "real_runtime/tcp_network.h"
#include "tls/encrypted_connection.h"

namespace wutong::real_runtime {
namespace {

class BulkPoolTest : public ::testing::Test {
 protected:
  void ConnectPeers(const std::string& receive_secret = "a") {
    const auto listener = network_->Listen("127.0.0.1:0").value();
    const Address address = FormatAddress({"127.0.0.1", listener->GetPort()});
    sender_ = std::make_unique<tls::EncryptedConnection>(
        loop_.RunTask(network_->Connect(address)).value(), tls::TrafficSecrets{"a", "b"});
    receiver_ = std::make_unique<tls::EncryptedConnection>(
        loop_.RunTask(listener->Accept()), tls::TrafficSecrets{"b", receive_secret});
  }
  Buffer SendRandomFrame(size_t size) {
    const Buffer frame = Buffer::CopyFrom(random_.GenerateBytes(size));
    Encoder body;
    body.AppendBytes(frame);
    sender_->Send(Encoder(), body);
    return frame;
  }
  Result<Buffer> ReceiveFrame() { return loop_.RunTask(receiver_->Receive(16 * kMiB)); }

  RealEventLoop loop_;
  BulkPool pool_{loop_, /*thread_count=*/3};
  Random random_{1};
  std::unique_ptr<Network> network_ = CreateTcpNetwork(loop_);
  std::unique_ptr<Connection> sender_;
  std::unique_ptr<Connection> receiver_;
};

TEST(BulkThreadCountTest, LoopWithOneCpuRunsWorkItself) {
  std::jthread([] {
    cpu_set_t cpus{};
    CPU_SET(sched_getcpu(), &cpus);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    RealEventLoop loop;
    const BulkPool pool(loop, ChooseBulkThreadCount());
    const auto get_thread = [] { return std::this_thread::get_id(); };
    EXPECT_EQ(loop.RunTask(RunBulkWork(kMinBulkBytes, get_thread)), get_thread());
  }).join();
}

TEST_F(BulkPoolTest, OffloadsOnlyLargeWork) {
  const auto get_thread = [] { return std::this_thread::get_id(); };
  EXPECT_EQ(loop_.RunTask(RunBulkWork(kMinBulkBytes - 1, get_thread)), get_thread());
  EXPECT_NE(loop_.RunTask(RunBulkWork(kMinBulkBytes, get_thread)), get_thread());
}

TEST_F(BulkPoolTest, KeepsOrderOfLargeAndSmallFrames) {
  ConnectPeers();
  std::deque<Buffer> expected_frames;
  for (int round = 0; round < 30; ++round) {
    for (uint64_t count = random_.GenerateIndex(12); count > 0; --count) {
      const size_t max_size = random_.GenerateIndex(2) == 0 ? kKiB : 2 * kMiB;
      expected_frames.push_back(SendRandomFrame(1 + random_.GenerateIndex(max_size)));
    }
    for (const size_t kept_count = round % 2 == 0 ? 3 : 0; expected_frames.size() > kept_count;
         expected_frames.pop_front()) {
      ASSERT_TRUE(ReceiveFrame().value() == expected_frames.front()) << "round " << round;
    }
  }
}

TEST_F(BulkPoolTest, RejectsLargeFrameWithWrongKey) {
  ConnectPeers("other secret");
  SendRandomFrame(kMiB);
  EXPECT_EQ(ReceiveFrame().error().code, ErrorCode::kUnauthenticated);
}

TEST_F(BulkPoolTest, DeliversPrefixIfSenderClosesDuringTransfer) {
  for (int round = 0; round < 8; ++round) {
    ConnectPeers();
    std::vector<Buffer> frames(12);
    std::ranges::generate(frames, [this] { return SendRandomFrame(kMiB); });
    for (int index = 0;; ++index) {
      if (index == round) sender_.reset();
      const Result<Buffer> frame = ReceiveFrame();
      if (!frame) {
        EXPECT_EQ(frame.error().code, ErrorCode::kUnavailable);
        EXPECT_GE(index, round);
        break;
      }
      ASSERT_TRUE(*frame == frames.at(index));
    }
  }
}

}  // namespace
}  // namespace wutong::real_runtime
