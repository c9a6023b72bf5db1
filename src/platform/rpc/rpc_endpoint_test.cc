#include "rpc/rpc_endpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "rpc/handshake.h"
#include "rpc/refusal.h"
#include "rpc/wire_format.h"
#include "sim_runtime/simulator.h"

namespace wutong::rpc {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct EchoRequest {
  static constexpr MethodId kMethod = 200;
  using Response = std::vector<Buffer>;
  uint64_t sequence = 0;
  Duration delay{};
  std::vector<Buffer> payloads;
  uint32_t padding_size = 0;  // The size of a buffer to append to the response.
  bool should_fail = false;
};

Buffer MakePayload(size_t size, char value) { return Buffer::CopyFrom(std::string(size, value)); }

class RpcFixture {
 public:
  explicit RpcFixture(uint64_t seed = 1) : simulator(seed) { StartServer(); }

  void StartServer() {
    server = &server_machine.Adopt(
        CreateRpcEndpoint(server_machine, server_machine.GetNetwork(), address, "", nullptr)
            .value());
    handler_scope = &server_machine.Adopt(std::make_unique<TaskScope>(server_machine));
    registration = server->Serve<EchoRequest>(
        *handler_scope,
        [this](CallHeader header, EchoRequest request) -> ResponseTask<EchoRequest> {
          sequences.push_back(request.sequence);
          last_header = header;
          if (request.delay > 0ns) co_await Sleep(request.delay);
          ++completed_count;
          if (request.should_fail) co_return MakePosixError(ENOENT);
          if (request.padding_size) {
            request.payloads.push_back(MakePayload(request.padding_size, 0));
          }
          co_return request.payloads;
        });
  }

  Result<std::vector<Buffer>> Call(EchoRequest request, CallOptions options = {}) {
    return simulator.RunTask(client_machine,
                             client->Call(address, {1, 2, 3, 4}, std::move(request), options));
  }

  // Runs `fault` while the server's handler is suspended, and returns the error of the call.
  ErrorCode InterruptCall(std::move_only_function<void()> fault) {
    simulator.ScheduleAfter(100ms, std::move(fault));
    const auto result = Call({.delay = 1s});
    return result ? ErrorCode::kPosix : result.error().code;
  }

  std::unique_ptr<Connection> ConnectRaw() {
    return simulator.RunTask(client_machine, client_machine.GetNetwork().Connect(address)).value();
  }
  Result<Buffer> ReceiveRaw(Connection& connection) {
    return simulator.RunTask(client_machine, connection.Receive(kMaxFrameSize));
  }
  int64_t GetRejectionCount() {
    return server_machine.GetMetrics().GetValue("rpc_rejected_connections_total");
  }

  sim_runtime::Simulator simulator;
  sim_runtime::SimulatedMachine& server_machine = simulator.AddMachine();
  sim_runtime::SimulatedMachine& client_machine = simulator.AddMachine();
  Address address = server_machine.GetAddress();
  std::unique_ptr<RpcEndpoint> client =
      CreateRpcClient(client_machine, client_machine.GetNetwork(), nullptr);
  RpcEndpoint* server = nullptr;
  TaskScope* handler_scope = nullptr;
  std::shared_ptr<void> registration;
  std::vector<uint64_t> sequences;
  int completed_count = 0;
  CallHeader last_header;
};

class RpcTest : public ::testing::Test, public RpcFixture {};

TEST_F(RpcTest, CarriesHeaderPayloadsAndErrors) {
  const std::vector payloads = {MakePayload(kMiB, 'a'), MakePayload(5, 'b'), Buffer(),
                                MakePayload(kZeroCopyThreshold, 'c')};
  EXPECT_TRUE(Call({.payloads = payloads}).value() == payloads);
  EXPECT_EQ(last_header.receiver, 3);
  EXPECT_EQ(Call({.should_fail = true}).error().posix_errno, ENOENT);
  EXPECT_EQ(server_machine.GetMetrics().GetValue("rpc_method_200_requests_total"), 2);
}

Task<> SendPayload(RpcEndpoint& client, Address address, uint64_t sequence, size_t size) {
  std::ignore = co_await client.Call(
      address, {}, EchoRequest{.sequence = sequence, .payloads = {MakePayload(size, 'a')}});
}

TEST_F(RpcTest, LargeRequestsKeepOrderAndDoNotFillQueueOfLink) {
  constexpr uint64_t kRequestCount = 200;
  simulator.GetNetwork().GetOptions().has_single_send_queue = true;
  client_machine.GetNetwork().SetBandwidth(20 * kMiB, 0);
  for (uint64_t sequence = 0; sequence < kRequestCount; ++sequence) {
    client_machine.GetScope().Spawn(
        SendPayload(*client, address, sequence, sequence % 2 == 0 ? kMiB : 10));
  }
  simulator.RunFor(2s);
  EXPECT_TRUE(Call({.sequence = kRequestCount}, {Channel::kControl, /*timeout=*/1500ms}));
  simulator.RunFor(4s);
  std::erase(sequences, kRequestCount);
  EXPECT_EQ(sequences.size(), kRequestCount);
  EXPECT_TRUE(std::ranges::is_sorted(sequences));
}

TEST_F(RpcTest, QueuedRequestsOfCancelledCallsAreNotSent) {
  client_machine.GetNetwork().SetBandwidth(20 * kMiB, 0);
  TaskScope calls(client_machine);
  for (int count = 0; count < 100; ++count) calls.Spawn(SendPayload(*client, address, 0, kMiB));
  simulator.RunFor(100ms);
  calls.Close();
  EXPECT_TRUE(Call({.sequence = 1}, {.timeout = 1s}));
  EXPECT_LT(sequences.size(), 20);
}

TEST_F(RpcTest, PausedPeerDoesNotBlockLargeRequestsToOthers) {
  sim_runtime::SimulatedMachine& paused = simulator.AddMachine();
  paused.Adopt(
      CreateRpcEndpoint(paused, paused.GetNetwork(), paused.GetAddress(), "", nullptr).value());
  client->PrepareConnection(paused.GetAddress());
  simulator.RunFor(100ms);
  paused.Pause();
  for (int i = 0; i < 50; ++i) {
    client_machine.GetScope().Spawn(SendPayload(*client, paused.GetAddress(), 0, kMiB));
  }
  const Duration start_time = simulator.GetTime();
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(Call({.payloads = {MakePayload(kMiB, 'a')}}));
  EXPECT_LT(simulator.GetTime() - start_time, 1s);
}

TEST_F(RpcTest, OpensOneConnectionPerChannel) {
  for (const Channel channel : {Channel::kBulk, Channel::kControl, Channel::kBulk}) {
    ASSERT_TRUE(Call({}, {.channel = channel}));
  }
  EXPECT_EQ(client_machine.GetMetrics().GetValue("rpc_connection_attempts_total"), 2);
}

constexpr CallOptions kIsolatedRead{.channel = Channel::kBulk, .may_use_foreground = true};

TEST_F(RpcTest, OnlyRepeatedReadsOpenBulkConnection) {
  const int64_t& attempt_count =
      client_machine.GetMetrics().GetValue("rpc_connection_attempts_total");
  ASSERT_TRUE(Call({}));
  for (int i = 0; i < 3; ++i) {
    simulator.RunFor(20s);
    ASSERT_TRUE(Call({.padding_size = kMiB}, kIsolatedRead));
  }
  EXPECT_EQ(attempt_count, 1);
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(Call({.padding_size = kMiB}, kIsolatedRead));
  EXPECT_EQ(attempt_count, 2);
}

Task<> ReadPayload(RpcEndpoint& client, Address address, CallOptions options, bool& is_done) {
  is_done =
      (co_await client.Call(address, {}, EchoRequest{.padding_size = kMiB}, options)).has_value();
}

TEST_F(RpcTest, SmallRequestOvertakesResponseThatWaitsForSendWindow) {
  sim_runtime::SimulatedMachine& reader_machine = simulator.AddMachine();
  RpcEndpoint& reader =
      reader_machine.Adopt(CreateRpcEndpoint(reader_machine, reader_machine.GetNetwork(),
                                             reader_machine.GetAddress(), "", nullptr)
                               .value());
  const auto reader_registration = reader.Serve<EchoRequest>(
      reader_machine.GetScope(), [](CallHeader, EchoRequest request) -> ResponseTask<EchoRequest> {
        co_return request.payloads;
      });
  reader.PrepareConnection(address);
  server_machine.GetNetwork().SetBandwidth(20 * kMiB, 0);
  // Each of these endpoints waits for the server's window before `reader` does.
  std::array<bool, 100> are_other_reads_done{};
  for (bool& is_done : are_other_reads_done) {
    RpcEndpoint& other =
        client_machine.Adopt(CreateRpcClient(client_machine, client_machine.GetNetwork(), nullptr));
    client_machine.GetScope().Spawn(ReadPayload(other, address, {Channel::kBulk}, is_done));
  }
  simulator.RunFor(100ms);
  bool is_read_done = false;
  reader_machine.GetScope().Spawn(ReadPayload(reader, address, kIsolatedRead, is_read_done));
  simulator.RunFor(100ms);
  EXPECT_TRUE(
      simulator.RunTask(server_machine, server->Call(reader.GetAddress(), {}, EchoRequest{})));
  EXPECT_FALSE(is_read_done);
  simulator.RunFor(10s);
  EXPECT_TRUE(is_read_done);
  EXPECT_EQ(reader_machine.GetMetrics().GetValue("rpc_connection_attempts_total"), 1);
}

TEST_F(RpcTest, ForegroundConnectionCarriesCallsInBothDirections) {
  const Address peer_address = client_machine.GetAddress();
  client = CreateRpcEndpoint(client_machine, client_machine.GetNetwork(), peer_address, "", nullptr)
               .value();
  TaskScope scope(client_machine);
  const auto peer_registration = client->Serve<EchoRequest>(
      scope, [](CallHeader, EchoRequest request) -> ResponseTask<EchoRequest> {
        co_await Sleep(request.delay);
        co_return request.payloads;
      });
  const auto call_peer = [&](Duration delay) {
    return simulator.RunTask(server_machine,
                             server->Call(peer_address, {}, EchoRequest{.delay = delay}));
  };
  const int64_t& attempt_count =
      server_machine.GetMetrics().GetValue("rpc_connection_attempts_total");
  client->PrepareConnection(address);
  simulator.RunFor(100ms);
  EXPECT_TRUE(call_peer(40min));  // A running handler keeps the connection open.
  EXPECT_EQ(attempt_count, 0);
  simulator.ScheduleAfter(100ms, [&] { client->Disconnect(address); });
  EXPECT_EQ(call_peer(1s).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(call_peer(0s));
  EXPECT_EQ(attempt_count, 1);
}

TEST_F(RpcTest, ClosesIdleConnections) {
  const int64_t& connection_count = server_machine.GetMetrics().GetValue("rpc_connections");
  ASSERT_TRUE(Call({}));
  ASSERT_TRUE(Call({.delay = 1min}, {.channel = Channel::kBulk}));
  EXPECT_EQ(connection_count, 2);
  simulator.RunFor(1min);
  EXPECT_EQ(connection_count, 1);
  simulator.RunFor(1h);
  EXPECT_EQ(connection_count, 0);
  EXPECT_TRUE(Call({}));
}

TEST_F(RpcTest, LocalCallSendsNoFrameAndSharesLargeBuffers) {
  const std::vector payloads = {MakePayload(7, 'a'), MakePayload(kMiB, 'b'), MakePayload(9, 'c'),
                                MakePayload(kMiB, 'd')};
  const auto response = simulator.RunTask(
      server_machine, server->Call(address, {}, EchoRequest{.payloads = payloads}));
  ASSERT_TRUE(response.value() == payloads);
  EXPECT_TRUE((*response)[3].data() == payloads[3].data());
  EXPECT_EQ(simulator.GetNetwork().GetFrameCount(), 0);
}

Task<> CallAndDiscard(RpcEndpoint& endpoint, Address address, uint64_t sequence) {
  std::ignore = co_await endpoint.Call(address, {}, EchoRequest{.sequence = sequence});
}

TEST_F(RpcTest, LocalHandlersStartInOrderOffTheCallersStack) {
  server_machine.GetScope().Spawn(CallAndDiscard(*server, address, 1));
  TaskScope(server_machine).Spawn(CallAndDiscard(*server, address, 2));  // Cancelled at once.
  server_machine.GetScope().Spawn(CallAndDiscard(*server, address, 3));
  EXPECT_THAT(sequences, IsEmpty());
  simulator.RunFor(1ms);
  EXPECT_THAT(sequences, ElementsAre(1, 3));
}

TEST_F(RpcTest, TimeoutLeavesHandlerAndConnectionRunning) {
  EXPECT_EQ(Call({.delay = 1s}, {.timeout = 100ms}).error().code, ErrorCode::kTimeout);
  EXPECT_EQ(Call({.delay = 2s, .padding_size = 3}).value().size(), 1);
  EXPECT_EQ(completed_count, 2);
  EXPECT_EQ(client_machine.GetMetrics().GetValue("rpc_connection_attempts_total"), 1);
}

TEST_F(RpcTest, CancelledCallLeavesHandlerRunning) {
  EXPECT_FALSE(simulator.TryRunTask(client_machine,
                                    client->Call(address, {}, EchoRequest{.delay = 1s}), 10ms));
  simulator.RunFor(2s);
  EXPECT_EQ(completed_count, 1);
}

TEST_F(RpcTest, CancelledHandlerFailsCall) {
  EXPECT_EQ(InterruptCall([&] { handler_scope->Close(); }), ErrorCode::kUnavailable);
  EXPECT_EQ(Call({}).error().code, ErrorCode::kUnavailable);
}

TEST_F(RpcTest, HandlerOutlivesItsRegistration) {
  simulator.ScheduleAfter(100ms, [&] { registration.reset(); });
  EXPECT_TRUE(Call({.delay = 1s}));
  EXPECT_THAT(Call({}).error().message, HasSubstr("no handler"));
}

TEST_F(RpcTest, DisconnectFailsCall) {
  EXPECT_EQ(InterruptCall([&] { client->Disconnect(address); }), ErrorCode::kUnavailable);
  EXPECT_TRUE(Call({}));
}

TEST_F(RpcTest, DestroyedEndpointFailsCall) {
  EXPECT_EQ(InterruptCall([&] { client.reset(); }), ErrorCode::kUnavailable);
}

TEST_F(RpcTest, ReconnectsAfterServerRestart) {
  EXPECT_EQ(InterruptCall([&] { server_machine.Kill(); }), ErrorCode::kUnavailable);
  EXPECT_LT(simulator.GetTime(), 1s);
  EXPECT_THAT(Call({}).error().message, HasSubstr("refused"));
  StartServer();
  EXPECT_TRUE(Call({}));
}

TEST_F(RpcTest, NoticesPowerLossAfterDeadPeerTimeout) {
  EXPECT_EQ(InterruptCall([&] { server_machine.LosePower(); }), ErrorCode::kUnavailable);
  EXPECT_GE(simulator.GetTime(), kDeadPeerTimeout);
}

TEST_F(RpcTest, RefusesOversizedMessages) {
  EXPECT_EQ(Call({.payloads = {MakePayload(kMaxMessageSize, 0)}}).error().code,
            ErrorCode::kInvalidArgument);
  EXPECT_THAT(sequences, IsEmpty());
  EXPECT_EQ(Call({.padding_size = kMaxMessageSize}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_TRUE(Call({.padding_size = kMaxMessageSize - 16}));
}

// Answers the client's hello with `hello`.
Task<> RunMockServer(Listener& listener, HelloFrame hello) {
  const std::unique_ptr<Connection> connection = co_await listener.Accept();
  EXPECT_TRUE(co_await connection->Receive(kMaxFrameSize));
  SendFrame(*connection, hello);
  EXPECT_FALSE(co_await connection->Receive(kMaxFrameSize)) << "the client has continued";
}

TEST_F(RpcTest, ClientRejectsServerWithoutCommonVersion) {
  server_machine.Kill();
  Listener& listener = server_machine.Adopt(server_machine.GetNetwork().Listen(address).value());
  server_machine.GetScope().Spawn(RunMockServer(listener, {{.max = 99, .min = 98}}));
  const Error error = Call({}).error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_EQ(GetRefusal(error), Refusal::kNoCommonVersion);
  EXPECT_THAT(error.message, HasSubstr("wire versions 98 to 99"));
  simulator.RunFor(10ms);
}

TEST_F(RpcTest, ServerAcceptsOnlyOverlappingVersionRange) {
  const auto is_accepted = [&](const auto& hello) {
    const auto connection = ConnectRaw();
    SendFrame(*connection, hello);
    return !Decode<HelloFrame>(ReceiveRaw(*connection).value()).value().refusal;
  };
  const VersionRange own = SupportedVersions::wire_versions;
  EXPECT_TRUE(is_accepted(HelloFrame{{.max = own.max + 1, .min = own.max}}));
  EXPECT_TRUE(is_accepted(HelloFrame{{.max = own.min, .min = own.min - 1}}));
  EXPECT_FALSE(is_accepted(HelloFrame{{.max = own.max + 2, .min = own.max + 1}}));
  const std::tuple version_1_hello(1U, std::string(16, 'n'), std::string(), std::string());
  EXPECT_FALSE(is_accepted(version_1_hello));
}

TEST_F(RpcTest, RejectsInvalidFramesBeforeAuthentication) {
  SendFrame(*ConnectRaw(), HelloFrame{.authentication = std::string(kMaxHandshakeFrameSize, 'n')});
  SendFrame(*ConnectRaw(), SupportedVersions::wire_versions);
  SendFrame(*ConnectRaw(), HelloFrame{{.max = 99, .min = 99}});
  SendFrame(*ConnectRaw(),
            std::pair(CallPrefix(RequestPrefix{1, EchoRequest::kMethod}), EchoRequest{}));
  simulator.RunFor(10ms);
  EXPECT_EQ(GetRejectionCount(), 4);
  EXPECT_THAT(sequences, IsEmpty());
}

TEST_F(RpcTest, ClosesConnectionThatSendsNoHandshake) {
  const auto connection = ConnectRaw();
  EXPECT_FALSE(ReceiveRaw(*connection));
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(simulator.GetTime()), kHandshakeTimeout);
}

TEST_F(RpcTest, BoundsIdleConnectionsAndStillAdmitsPeer) {
  constexpr int kExcessCount = 100;
  std::vector<std::unique_ptr<Connection>> connections(kMaxPendingHandshakeCount + kExcessCount);
  for (auto& connection : connections) connection = ConnectRaw();
  EXPECT_TRUE(Call({}));
  ASSERT_LT(simulator.GetTime(), kHandshakeTimeout);
  EXPECT_EQ(GetRejectionCount(), kExcessCount + 1);
  EXPECT_FALSE(ReceiveRaw(*connections.front()));
  EXPECT_LT(simulator.GetTime(), kHandshakeTimeout);
}

TEST_F(RpcTest, MalformedBodyFailsCallAndMalformedPrefixClosesConnection) {
  PeerLink link{ConnectRaw()};
  ASSERT_TRUE(simulator.RunTask(client_machine, RunClientHandshake(link)));
  const std::unique_ptr<Connection>& connection = link.connection;
  SendFrame(*connection, CallPrefix(RequestPrefix{7, EchoRequest::kMethod}));
  const auto [prefix, error] =
      Decode<std::pair<CallPrefix, Error>>(ReceiveRaw(*connection).value()).value();
  EXPECT_EQ(std::get<ResponsePrefix>(prefix).call_id, 7);
  EXPECT_EQ(error.code, ErrorCode::kCorrupt);
  SendFrame(*connection, uint8_t{8});
  EXPECT_FALSE(ReceiveRaw(*connection));
  EXPECT_THAT(sequences, IsEmpty());
}

// Returns the trace hash.
uint64_t RunCallsUnderFaults(uint64_t seed) {
  RpcFixture fixture(seed);
  sim_runtime::Simulator& simulator = fixture.simulator;
  simulator.GetNetwork().GetOptions() = {.spike_probability = 0.02, .reset_probability = 0.01};
  TaskScope calls(fixture.client_machine);
  for (uint64_t sequence = 1; sequence <= 200; ++sequence) {
    calls.Spawn(CallAndDiscard(*fixture.client, fixture.address, sequence));
    if (sequence % 50 == 10) {
      simulator.PartitionOneWay(fixture.server_machine, fixture.client_machine);
    }
    if (sequence % 50 == 20) simulator.GetNetwork().Heal();
    simulator.RunFor(simulator.GetRandom().GenerateDuration(0ms, 20ms));
  }
  EXPECT_TRUE(simulator.RunUntil([&] { return calls.IsEmpty(); }, 1min)) << "seed=" << seed;
  EXPECT_FALSE(fixture.sequences.empty());
  EXPECT_EQ(std::ranges::adjacent_find(fixture.sequences, std::greater_equal()),
            fixture.sequences.end())
      << "seed=" << seed;
  return simulator.GetTraceHash();
}

TEST(RpcFaultTest, HandlersStartInOrderAtMostOnceAndTheSeedDeterminesTheTrace) {
  std::vector<uint64_t> hashes[2];
  {
    std::vector<std::jthread> threads;
    for (auto& thread_hashes : hashes) {
      threads.emplace_back([&thread_hashes] {
        for (int seed = 0; seed < 300; ++seed) thread_hashes.push_back(RunCallsUnderFaults(seed));
      });
    }
  }
  EXPECT_EQ(hashes[0], hashes[1]);
  EXPECT_NE(hashes[0][0], hashes[0][1]);
}

}  // namespace
}  // namespace wutong::rpc
