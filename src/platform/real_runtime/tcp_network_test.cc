#include "real_runtime/tcp_network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "real_runtime/tcp_connection.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::real_runtime {
namespace {

using ::testing::HasSubstr;

struct EchoRequest {
  static constexpr rpc::MethodId kMethod = 200;
  using Response = std::vector<Buffer>;
  std::vector<Buffer> payloads;
};

rpc::ResponseTask<EchoRequest> EchoPayloads(rpc::CallHeader /*header*/, EchoRequest request) {
  co_return request.payloads;
}

Buffer GeneratePayload(Random& random, size_t size) {
  return Buffer::CopyFrom(random.GenerateBytes(size));
}

class TcpRpcTest : public ::testing::Test {
 protected:
  void StartServer() {
    server_ = rpc::CreateRpcEndpoint(loop_, *network_, address_, "", nullptr).value();
    address_ = server_->GetAddress();
    registration_ = server_->Serve<EchoRequest>(scope_, EchoPayloads);
  }
  void SetUp() override { StartServer(); }
  Result<std::vector<Buffer>> Call(rpc::RpcEndpoint& client) {
    return loop_.RunTask(client.Call(address_, {}, EchoRequest{}));
  }

  RealEventLoop loop_;
  std::unique_ptr<Network> network_ = CreateTcpNetwork(loop_);
  Address address_ = "127.0.0.1:0";
  std::unique_ptr<rpc::RpcEndpoint> server_;
  std::unique_ptr<rpc::RpcEndpoint> client_ = rpc::CreateRpcClient(loop_, *network_, nullptr);
  std::shared_ptr<void> registration_;
  TaskScope scope_{loop_};
};

TEST_F(TcpRpcTest, EchoesConcurrentMessagesOfAllSizes) {
  Random random(1);
  std::vector<EchoRequest> requests(1000);
  for (EchoRequest& request : requests) {
    for (uint64_t count = random.GenerateIndex(4); count > 0; --count) {
      const size_t size = random.GenerateIndex(size_t{1} << random.GenerateIndex(19));
      request.payloads.push_back(GeneratePayload(random, size));
    }
  }
  requests[500].payloads = {GeneratePayload(random, rpc::kMaxMessageSize - 16)};
  requests[600].payloads.assign(500, GeneratePayload(random, kZeroCopyThreshold));
  std::vector<rpc::ResponseTask<EchoRequest>> calls;
  calls.reserve(requests.size());
  for (const EchoRequest& request : requests) calls.push_back(client_->Call(address_, {}, request));
  const auto responses = loop_.RunTask(WhenAllSucceed(std::move(calls)));
  ASSERT_TRUE(responses) << responses.error().message;
  for (size_t i = 0; i < requests.size(); ++i) {
    ASSERT_TRUE((*responses)[i] == requests[i].payloads) << "request " << i;
  }
}

TEST_F(TcpRpcTest, ReconnectsToRestartedServer) {
  ASSERT_TRUE(Call(*client_));
  server_.reset();
  EXPECT_EQ(Call(*client_).error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(Call(*client_).error().message, HasSubstr("refused"));
  StartServer();
  EXPECT_TRUE(Call(*client_));
}

TEST_F(TcpRpcTest, ResolvesHostName) {
  address_ = FormatAddress({"localhost", ParseAddress(address_)->port});
  EXPECT_TRUE(Call(*client_));
}

TEST_F(TcpRpcTest, RefusesInvalidListenAddresses) {
  EXPECT_THAT(network_->Listen(address_).error().message, HasSubstr("in use"));
  for (const char* address : {"", "127.0.0.1", ":80", "127.0.0.1:", "127.0.0.1:65536"}) {
    EXPECT_EQ(network_->Listen(address).error().code, ErrorCode::kInvalidArgument) << address;
  }
}

class TcpConnectionTest : public ::testing::Test {
 protected:
  void SetUp() override {
    int sockets[2];
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets), 0);
    connection_.emplace(loop_, ack_restorer_, OwnedDescriptor(sockets[0]), "peer");
    peer_ = OwnedDescriptor(sockets[1]);
  }
  Task<> WriteBytewise(std::string bytes) {
    for (const char byte : bytes) {
      EXPECT_EQ(write(peer_.Get(), &byte, 1), 1);
      co_await Sleep(1ms);
    }
    peer_ = OwnedDescriptor();
  }
  Result<Buffer> Receive() { return loop_.RunTask(connection_->Receive(100)); }

  RealEventLoop loop_;
  DelayedAckRestorer ack_restorer_{loop_};
  OwnedDescriptor peer_;
  std::optional<TcpConnection> connection_;
  TaskScope scope_{loop_};
};

TEST_F(TcpConnectionTest, ReassemblesFramesAndReportsTruncatedFrame) {
  using namespace std::string_literals;
  scope_.Spawn(WriteBytewise("\2\0\0\0xy\0\0\0\0\5\0\0\0z"s));
  EXPECT_EQ(Receive().value().GetView(), "xy");
  EXPECT_EQ(Receive().value().GetView(), "");
  EXPECT_EQ(Receive().error().code, ErrorCode::kUnavailable);
}

TEST_F(TcpConnectionTest, RefusesOversizedFrameFromItsSizeAlone) {
  scope_.Spawn(WriteBytewise("\xff\xff\xff\xff"));
  EXPECT_EQ(Receive().error().code, ErrorCode::kCorrupt);
}

TEST_F(TcpConnectionTest, ReceiveReportsSendFailure) {
  ASSERT_EQ(shutdown(peer_.Get(), SHUT_RD), 0);
  connection_->Send(Encoder(), Encoder());
  EXPECT_THAT(Receive().error().message, HasSubstr("send"));
}

TEST_F(TcpConnectionTest, FailsWhenOutputExceedsItsLimit) {
  Encoder body;
  body.Write(Buffer::CopyFrom(std::string(kMiB, 'x')));
  for (int count = 0; count < 600; ++count) connection_->Send(Encoder(), body);
  const auto result = loop_.RunTask(RunWithTimeout(connection_->Receive(100), 1min));
  ASSERT_TRUE(result);
  EXPECT_THAT(result->error().message, HasSubstr("No buffer space"));
}

class IdleConnectionTest : public TcpConnectionTest {
 protected:
  void SetUp() override {
    const OwnedDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    ASSERT_EQ(bind(listener.Get(), generic_address, size), 0);
    ASSERT_EQ(listen(listener.Get(), 1), 0);
    ASSERT_EQ(getsockname(listener.Get(), generic_address, &size), 0);
    peer_ = OwnedDescriptor(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(connect(peer_.Get(), generic_address, size), 0);
    connection_.emplace(loop_, ack_restorer_,
                        OwnedDescriptor(accept(listener.Get(), nullptr, nullptr)), "peer");
  }
  uint32_t CountSegmentsToPeer() const {
    tcp_info info{};
    socklen_t size = sizeof(info);
    EXPECT_EQ(getsockopt(peer_.Get(), IPPROTO_TCP, TCP_INFO, &info, &size), 0);
    return info.tcpi_segs_in;
  }
  Task<> ReceiveEmptyFrame() {
    const FrameSize size = 0;
    EXPECT_EQ(write(peer_.Get(), &size, sizeof(size)), sizeof(size));
    EXPECT_TRUE(co_await connection_->Receive(0));
  }
  // Returns the number of segments that answer a request which follows a response and an idle time.
  Task<uint32_t> CountSegmentsOfResponse() {
    co_await ReceiveEmptyFrame();
    co_await Sleep(500ms);
    const uint32_t initial_count = CountSegmentsToPeer();
    co_await ReceiveEmptyFrame();
    connection_->Send(Encoder(), Encoder());
    for (FrameSize size = 0; recv(peer_.Get(), &size, sizeof(size), MSG_DONTWAIT) < 0;) {
      co_await Sleep(1ms);
    }
    co_return CountSegmentsToPeer() - initial_count;
  }
};

TEST_F(IdleConnectionTest, ResponseCarriesAcknowledgementOfRequest) {
  // If this thread waits for a CPU for 40 ms, the delayed ACK precedes the response.
  constexpr int kMaxAttemptCount = 40;
  uint32_t segment_count = 0;
  for (int attempt = 0; attempt < kMaxAttemptCount && segment_count != 1; ++attempt) {
    segment_count = loop_.RunTask(CountSegmentsOfResponse());
  }
  EXPECT_EQ(segment_count, 1);
}

}  // namespace
}  // namespace wutong::real_runtime
