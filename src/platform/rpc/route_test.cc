#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/safety_rules.h"
#include "rpc/handshake.h"
#include "rpc/relay_service.h"
#include "rpc/rpc_endpoint.h"
#include "sim_runtime/simulator.h"

namespace wutong::rpc {
namespace {

using sim_runtime::ConnectFilter;
using ::testing::IsEmpty;

struct NumberRequest {
  static constexpr MethodId kMethod = 200;
  using Response = Buffer;  // `payload`.
  int number = 0;
  Duration delay{};
  Buffer payload;
};

struct FixedRelaySource final : RelaySource {
  const RelayDirectory& GetDirectory() override { return directory; }
  RelayDirectory directory;
};

// The parameter is the seed. Machine 0 calls machine 1, and the last one is the fallback relay.
class RouteTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kMachineCount = 12;
  static constexpr size_t kFallbackIndex = kMachineCount - 1;

  RouteTest() {
    for (size_t index = 0; index < kMachineCount; ++index) {
      sim_runtime::SimulatedMachine& machine = simulator_.AddMachine();
      RelayDirectory& directory = source_->directory;
      directory.members.insert(machine.GetAddress());
      (index == kFallbackIndex ? directory.fallback_relays : directory.relays)
          .push_back(machine.GetAddress());
      RpcEndpoint& endpoint = machine.Adopt(
          CreateRpcEndpoint(machine, machine.GetNetwork(), machine.GetAddress(), "", nullptr)
              .value());
      endpoint.SetRelaySource(source_);
      registrations_.push_back(endpoint.Serve<NumberRequest>(
          machine.GetScope(),
          [this](CallHeader, NumberRequest request) -> ResponseTask<NumberRequest> {
            numbers_.push_back(request.number);
            if (request.delay > 0s) co_await Sleep(request.delay);
            co_return request.payload;
          }));
      endpoints_.push_back(&endpoint);
    }
  }

  sim_runtime::SimulatedMachine& GetMachine(size_t index) { return simulator_.GetMachine(index); }
  int64_t GetMetric(size_t index, const char* name) {
    return GetMachine(index).GetMetrics().GetValue(name);
  }
  int64_t SumMetric(const char* name) {
    int64_t sum = 0;
    for (size_t index = 0; index < kMachineCount; ++index) sum += GetMetric(index, name);
    return sum;
  }
  void Partition(size_t first, size_t second) {
    simulator_.Partition(GetMachine(first), GetMachine(second));
  }
  size_t GetRelayIndex() {
    const Address relay = endpoints_[0]->ListRoutes().at(0).relay;
    size_t index = 0;
    while (GetMachine(index).GetAddress() != relay) ++index;
    return index;
  }

  Task<Result<Buffer>> Call(size_t caller, size_t peer, NumberRequest request = {},
                            Channel channel = Channel::kForeground) {
    const Address address = GetMachine(peer).GetAddress();
    co_return co_await endpoints_[caller]->Call(address, {}, std::move(request), {channel});
  }
  Task<> CallUntilAnswered(size_t caller, size_t peer, NumberRequest request = {},
                           Channel channel = Channel::kForeground) {
    while (!co_await Call(caller, peer, request, channel)) co_await Sleep(10ms);
  }
  bool IsAnsweredWithin(Duration timeout, NumberRequest request = {},
                        Channel channel = Channel::kForeground) {
    return simulator_
        .TryRunTask(GetMachine(0), CallUntilAnswered(0, 1, std::move(request), channel), timeout)
        .has_value();
  }
  Task<> CallRepeatedly(size_t caller, size_t peer, NumberRequest request = {}) {
    for (;; co_await Sleep(10ms)) std::ignore = co_await Call(caller, peer, request);
  }

  std::vector<int> numbers_;  // Of the requests that have started.
  sim_runtime::Simulator simulator_{GetParam()};
  std::shared_ptr<FixedRelaySource> source_ = std::make_shared<FixedRelaySource>();
  std::vector<RpcEndpoint*> endpoints_;
  std::vector<std::shared_ptr<void>> registrations_;
};

NumberRequest MakeLargeRequest(size_t size) {
  return {.payload = Buffer::CopyFrom(std::string(size, 'x'))};
}

TEST_P(RouteTest, WorkingLinkGetsNoProbe) {
  GetMachine(0).GetScope().Spawn(CallRepeatedly(0, 1, {.delay = 200ms}));
  simulator_.RunFor(1min);
  EXPECT_EQ(SumMetric("rpc_route_probes_total"), 0);
}

TEST_P(RouteTest, LongCallStartsNoSearch) {
  EXPECT_TRUE(IsAnsweredWithin(21s, {.delay = 20s}));
  EXPECT_EQ(SumMetric("rpc_route_searches_total"), 0);
}

TEST_P(RouteTest, RelaysEveryChannelInBothDirectionsUntilLinkWorks) {
  ASSERT_TRUE(IsAnsweredWithin(10ms));
  const size_t source = GetParam() % 2;
  simulator_.PartitionOneWay(GetMachine(source), GetMachine(1 - source));
  EXPECT_TRUE(IsAnsweredWithin(700ms));
  EXPECT_TRUE(IsAnsweredWithin(10ms, MakeLargeRequest(kMaxMessageSize - kKiB), Channel::kBulk));
  EXPECT_TRUE(simulator_.RunTask(GetMachine(1), Call(1, 0, {}, Channel::kBulk), 10ms));

  GetMachine(0).GetScope().Spawn(CallRepeatedly(0, 1, {.delay = 1h}));
  GetMachine(1).GetScope().Spawn(CallRepeatedly(1, 0));
  simulator_.RunFor(1min);
  EXPECT_EQ(SumMetric("rpc_route_changes_total"), 2);
  simulator_.GetNetwork().Heal();
  simulator_.RunFor(10s);
  EXPECT_EQ(SumMetric("rpc_relayed_peers") + SumMetric("rpc_tunnels"), 0);
  EXPECT_EQ(SumMetric("rpc_route_changes_total"), 2);
}

TEST_P(RouteTest, BothEndsSearchAtOnce) {
  Partition(0, 1);
  GetMachine(1).GetScope().Spawn(CallRepeatedly(1, 0));
  EXPECT_TRUE(IsAnsweredWithin(700ms));
  GetMachine(0).GetScope().Spawn(CallRepeatedly(0, 1));
  simulator_.RunFor(1min);
  EXPECT_EQ(SumMetric("rpc_route_changes_total"), 2);
}

TEST_P(RouteTest, RelayedRequestsStartOnceAndInOrder) {
  Partition(0, 1);
  ASSERT_TRUE(IsAnsweredWithin(700ms));
  simulator_.GetNetwork().GetOptions().max_latency = 20ms;
  numbers_.clear();
  std::vector<Task<Result<Buffer>>> calls;
  std::vector<int> expected(200);
  std::iota(expected.begin(), expected.end(), 0);
  for (const int number : expected) {
    NumberRequest request = MakeLargeRequest(number % 10 == 0 ? kMiB : 1);
    request.number = number;
    calls.push_back(Call(0, 1, std::move(request)));
  }
  EXPECT_TRUE(simulator_.RunTask(GetMachine(0), WhenAllSucceed(std::move(calls))));
  EXPECT_EQ(numbers_, expected);
}

TEST_P(RouteTest, RelaysAroundPathThatDropsLargePackets) {
  simulator_.GetNetwork().LimitFrameSize(GetMachine(1).GetNetwork(), GetMachine(0).GetNetwork(),
                                         1400);
  EXPECT_TRUE(IsAnsweredWithin(1500ms, MakeLargeRequest(kMiB), Channel::kBulk));
  simulator_.RunFor(1min);
  EXPECT_EQ(endpoints_[0]->ListRoutes().size(), 1);
}

TEST_P(RouteTest, ReplacesRelayThatFails) {
  Partition(0, 1);
  ASSERT_TRUE(IsAnsweredWithin(700ms));
  GetMachine(GetRelayIndex()).Kill();
  ASSERT_TRUE(IsAnsweredWithin(1s));
  GetMachine(GetRelayIndex()).Pause();
  ASSERT_TRUE(IsAnsweredWithin(1s));
  GetMachine(GetRelayIndex()).LosePower();
  ASSERT_TRUE(IsAnsweredWithin(1500ms));
  Partition(GetRelayIndex(), 1);
  ASSERT_TRUE(IsAnsweredWithin(1500ms));
}

TEST_P(RouteTest, LeavesOnlyRelayThatPausesAfterLinkHasRecovered) {
  source_->directory.relays.clear();
  Partition(0, 1);
  GetMachine(0).GetScope().Spawn(CallRepeatedly(0, 1, {.delay = 1h}));
  ASSERT_TRUE(IsAnsweredWithin(700ms));
  simulator_.GetNetwork().Heal();
  simulator_.RunFor(GetParam() * 400ms);
  GetMachine(kFallbackIndex).Pause();
  EXPECT_TRUE(IsAnsweredWithin(2600ms));
}

TEST_P(RouteTest, UsesFallbackRelayIfNoOtherReachesPeer) {
  for (size_t index = 0; index < kFallbackIndex; ++index) Partition(index, 1);
  EXPECT_TRUE(IsAnsweredWithin(1s));
  EXPECT_EQ(GetRelayIndex(), kFallbackIndex);
}

TEST_P(RouteTest, KeepsConnectionsOfPeerThatAcceptsNoNewOne) {
  for (size_t index = 0; index < kMachineCount; ++index) {
    ASSERT_TRUE(simulator_.RunTask(GetMachine(index), Call(index, 1)));
  }
  GetMachine(1).GetNetwork().SetConnectFilters(ConnectFilter::kDrop, ConnectFilter::kAccept);
  EXPECT_FALSE(IsAnsweredWithin(10s, {}, Channel::kBulk));
  EXPECT_TRUE(IsAnsweredWithin(10ms));
  EXPECT_THAT(endpoints_[0]->ListRoutes(), IsEmpty());
}

TEST_P(RouteTest, PausedPeerAndSlowLinksKeepTheirRoute) {
  GetMachine(1).Pause();
  simulator_.ScheduleAfter(GetParam() * 300ms, [this] { GetMachine(1).Resume(); });
  EXPECT_TRUE(simulator_.RunTask(GetMachine(0), Call(0, 1)));
  for (const size_t index : {0, 1}) {
    sim_runtime::SimulatedHost& host = GetMachine(index).GetNetwork();
    host.SetBandwidth(kMiB, kMiB);
    for (const Channel channel : {Channel::kForeground, Channel::kBulk}) {
      EXPECT_TRUE(
          simulator_.RunTask(GetMachine(0), Call(0, 1, MakeLargeRequest(8 * kMiB), channel)));
    }
    host.SetBandwidth(0, 0);
    host.SetExtraLatency(600ms);
    EXPECT_TRUE(simulator_.RunTask(GetMachine(0), Call(0, 1, {}, Channel::kBackground)));
    host.SetExtraLatency(0ms);
  }
  EXPECT_EQ(SumMetric("rpc_route_changes_total"), 0);
}

TEST_P(RouteTest, LimitsProbesOfSearchesThatFail) {
  const auto count_probes = [this] {
    const int64_t first_count = GetMetric(0, "rpc_relay_probes_total");
    simulator_.RunFor(1min);
    return GetMetric(0, "rpc_relay_probes_total") - first_count;
  };
  for (size_t index = 1; index < kFallbackIndex; ++index) {
    GetMachine(index).LosePower();
    GetMachine(0).GetScope().Spawn(CallRepeatedly(0, index));
  }
  EXPECT_LE(count_probes(), 40 + 20 * 60);
  const ScopedRuleRemoval removal("route_probes_are_limited");
  EXPECT_GT(count_probes(), 40 + 20 * 60);
}

TEST_P(RouteTest, RelayConnectsOnlyToMembersAndLimitsItsTunnels) {
  std::vector<PeerLink> links;
  const auto open_tunnel = [&](size_t destination) -> Task<> {
    PeerLink& link = links.emplace_back();
    link.tunnel.destination = GetMachine(destination).GetAddress();
    link.connection =
        (co_await GetMachine(0).GetNetwork().Connect(GetMachine(2).GetAddress())).value();
    EXPECT_TRUE(co_await RunClientHandshake(link));
  };
  source_->directory.members.erase(GetMachine(3).GetAddress());
  simulator_.RunTask(GetMachine(0), open_tunnel(3));
  for (int index = 0; index <= RelayService::kMaxTunnelCount; ++index) {
    simulator_.RunTask(GetMachine(0), open_tunnel(1));
  }
  simulator_.RunFor(10ms);
  EXPECT_EQ(GetMetric(3, kAcceptedConnectionsMetric), 0);
  EXPECT_EQ(GetMetric(1, kAcceptedConnectionsMetric), RelayService::kMaxTunnelCount);
  links.clear();
  simulator_.RunFor(10ms);
  EXPECT_EQ(GetMetric(2, "rpc_tunnels"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RouteTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace wutong::rpc
