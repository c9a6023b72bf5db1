#include "sim_runtime/simulator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace wutong::sim_runtime {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(SimulatedMachineTest, TimersFollowTheDriftingClock) {
  Simulator simulator;
  SimulatedMachine& machine = simulator.AddMachine();
  machine.SetClockDrift(250'000);
  const TimePoint start = machine.GetTime();
  simulator.RunTask(machine, SleepFor(10s));
  EXPECT_EQ((machine.GetTime() - start) / 1ms, 10'000);
  EXPECT_EQ(simulator.GetTime() / 1ms, 8'000);
}

TEST(SimulatedMachineTest, PauseDefersTimersAndCompletions) {
  Simulator simulator;
  SimulatedMachine& machine = simulator.AddMachine();
  bool is_completed = false;
  machine.GetScope().Spawn(SleepFor(1s));
  machine.Offload([] {}, [&] { is_completed = true; });
  machine.Pause();
  simulator.RunFor(1min);
  EXPECT_FALSE(is_completed || machine.GetScope().IsEmpty());
  machine.Resume();
  simulator.RunFor(1ms);
  EXPECT_TRUE(is_completed && machine.GetScope().IsEmpty());
}

TEST(SimulatedMachineTest, KillDropsTasksObjectsAndCompletions) {
  Simulator simulator;
  SimulatedMachine& machine = simulator.AddMachine();
  const std::weak_ptr<int> object =
      machine.Adopt(std::make_unique<std::shared_ptr<int>>(std::make_shared<int>()));
  machine.Offload([] {}, [] { ADD_FAILURE() << "a completion ran after the kill"; });
  simulator.ScheduleAfter(5us, [&] { machine.Kill(); });
  EXPECT_FALSE(simulator.TryRunTask(machine, SleepFor(1s), 1min));
  EXPECT_TRUE(object.expired());
  EXPECT_TRUE(simulator.TryRunTask(machine, SleepFor(1s), 1min));
}

// One connection, whose client sends numbers that its server records.
struct LinkFixture {
  explicit LinkFixture(uint64_t seed) : simulator(seed) {
    server.GetScope().Spawn(RecordFrames(server.GetNetwork().Listen(server.GetAddress()).value()));
    connection = &client.Adopt(Connect().value());
  }
  ~LinkFixture() { server.Kill(); }

  Result<std::unique_ptr<Connection>> Connect() {
    return simulator.RunTask(client, client.GetNetwork().Connect(server.GetAddress()));
  }
  Task<> RecordFrames(std::unique_ptr<Listener> listener) {
    const std::unique_ptr<Connection> accepted = co_await listener->Accept();
    while (const Result<Buffer> frame = co_await accepted->Receive(100)) {
      received += std::to_string(Decode<int>(*frame).value());
    }
    received += " closed";
  }
  void SendNumbers() const {
    for (const int number : {1, 2, 3}) {
      Encoder body;
      body.Write(number);
      connection->Send(Encoder(), body);
    }
  }

  Simulator simulator;
  SimulatedMachine& server = simulator.AddMachine();
  SimulatedMachine& client = simulator.AddMachine();
  Connection* connection = nullptr;
  std::string received;
};

TEST(SimulatedMachineTest, TaskCostDelaysLaterTasksAndTheirFrames) {
  LinkFixture fixture(1);
  fixture.client.SetTaskCost(500us);
  const auto send_after_timer = [&]() -> Task<> {
    co_await Sleep(2ms);
    fixture.SendNumbers();
  };
  for (int index = 0; index < 103; ++index) fixture.client.GetScope().Spawn(SleepFor(1ms));
  fixture.client.GetScope().Spawn(send_after_timer());
  fixture.simulator.RunFor(1ms + 103 * 500us);
  EXPECT_EQ(fixture.received, "");
  fixture.simulator.RunFor(1ms);
  EXPECT_EQ(fixture.received, "123");
  EXPECT_EQ(fixture.client.GetCpuTime(), 104 * 500us);
}

// Returns what the server has received 1 s after `scenario`, over many seeds.
std::set<std::string> CollectOutcomes(const std::function<void(LinkFixture&)>& scenario) {
  std::set<std::string> outcomes;
  for (int seed = 0; seed < 200; ++seed) {
    LinkFixture fixture(seed);
    scenario(fixture);
    fixture.simulator.RunFor(1s);
    outcomes.insert(fixture.received);
  }
  return outcomes;
}

TEST(SimulatedNetworkTest, ReversePartitionAndDelaySpikesKeepOrder) {
  const auto outcomes = CollectOutcomes([](LinkFixture& fixture) {
    fixture.simulator.GetNetwork().GetOptions().spike_probability = 0.5;
    fixture.simulator.PartitionOneWay(fixture.server, fixture.client);
    fixture.SendNumbers();
    EXPECT_THAT(fixture.Connect().error().message, HasSubstr("timed out"));
  });
  EXPECT_THAT(outcomes, ElementsAre("123"));
}

TEST(SimulatedNetworkTest, PartitionStallsFramesThenDeliversOrResets) {
  const auto outcomes = CollectOutcomes([](LinkFixture& fixture) {
    fixture.simulator.Partition(fixture.client, fixture.server);
    fixture.SendNumbers();
    fixture.simulator.RunFor(kDeadPeerTimeout / 3);
    EXPECT_EQ(fixture.received, "");
    fixture.simulator.GetNetwork().Heal();
    fixture.simulator.RunFor(2 * kDeadPeerTimeout);
  });
  EXPECT_THAT(outcomes, ElementsAre(" closed", "123"));
}

TEST(SimulatedNetworkTest, LongIsolationEndsConnection) {
  const auto outcomes = CollectOutcomes([](LinkFixture& fixture) {
    fixture.simulator.GetNetwork().SetIsolated(fixture.server.GetNetwork(), true);
    fixture.SendNumbers();
    fixture.simulator.RunFor(kDeadPeerTimeout);
  });
  EXPECT_THAT(outcomes, ElementsAre(" closed"));
}

TEST(SimulatedNetworkTest, KillDeliversPrefixAndCloses) {
  const auto outcomes = CollectOutcomes([](LinkFixture& fixture) {
    fixture.SendNumbers();
    fixture.client.Kill();
  });
  EXPECT_THAT(outcomes, ElementsAre(" closed", "1 closed", "12 closed", "123 closed"));
}

TEST(SimulatedNetworkTest, PowerLossDeliversPrefixWithoutClosing) {
  const auto outcomes = CollectOutcomes([](LinkFixture& fixture) {
    fixture.SendNumbers();
    fixture.client.LosePower();
  });
  EXPECT_THAT(outcomes, ElementsAre("", "1", "12", "123"));
}

TEST(SimulatedNetworkTest, RestartedHostResetsOldConnection) {
  LinkFixture fixture(1);
  fixture.server.LosePower();
  ASSERT_TRUE(fixture.server.GetNetwork().Listen(fixture.server.GetAddress()));
  fixture.SendNumbers();
  EXPECT_FALSE(fixture.simulator.RunTask(fixture.client, fixture.connection->Receive(100), 1s));
}

}  // namespace
}  // namespace wutong::sim_runtime
