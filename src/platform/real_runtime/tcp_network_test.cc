#include "real_runtime/tcp_network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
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
    connection_.emplace(loop_, OwnedDescriptor(sockets[0]), "peer");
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

}  // namespace
}  // namespace wutong::real_runtime
