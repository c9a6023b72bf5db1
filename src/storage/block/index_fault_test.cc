// A disk whose index hangs goes offline, and one whose index is slow does not.
#include <gtest/gtest.h>

#include "block_testing/block_scenario.h"

namespace wutong::block {
namespace {

enum class IndexCall : uint8_t { kRead, kWrite, kProbe };

// Has no cache, and calls `on_call` in each blocking call.
class InterceptedIndex final : public store::Index {
 public:
  InterceptedIndex(std::shared_ptr<store::Index> index, std::function<void(IndexCall)> on_call)
      : index_(std::move(index)), on_call_(std::move(on_call)) {}

  std::optional<Buffer> GetIfCached(store::IndexKey /*key*/) override { return std::nullopt; }
  Result<Buffer> Get(store::IndexKey key) override { return RecordCall(IndexCall::kRead).Get(key); }
  Result<store::IndexPage> Scan(store::IndexKey first, store::IndexKey last,
                                size_t max_row_count) override {
    return RecordCall(IndexCall::kRead).Scan(first, last, max_row_count);
  }
  Result<> Apply(const store::IndexChanges& changes) override { return index_->Apply(changes); }
  Result<> Sync() override { return RecordCall(IndexCall::kWrite).Sync(); }
  void ProbeDevice() override { RecordCall(IndexCall::kProbe).ProbeDevice(); }

 private:
  store::Index& RecordCall(IndexCall call) {
    on_call_(call);
    return *index_;
  }

  std::shared_ptr<store::Index> index_;
  std::function<void(IndexCall)> on_call_;
};

// The index of node 0 has the fault. The times are simulated.
class IndexFaultTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.wrap_index = [this](size_t node_index, std::shared_ptr<store::Index> index) {
      return std::make_shared<InterceptedIndex>(
          std::move(index), [this, node_index](IndexCall call) {
            if (node_index == 0) cluster_.GetMachine(0).DelayCompletion(get_delay_(call));
          });
    };
    cluster_.StartHealthy();
    cluster_.GetSimulator().RunFor(20s);
    incarnation_ = cluster_.GetMembership(0).GetIncarnation();
  }

  void StartRead() {
    const auto read = [](store::BlockStore& store, BlockNumber number) -> Task<> {
      EXPECT_TRUE(co_await store.Read({number}));
    };
    cluster_.GetMachine(0).GetScope().Spawn(read(cluster_.GetStore(0), cluster_.GetNumber(1)));
  }

  Task<> StartReadsPeriodically() {
    for (;; co_await Sleep(100ms)) StartRead();
  }

  void StartSync() {
    const auto sync = [](store::BlockStore& store) -> Task<> {
      EXPECT_TRUE(co_await store.RaiseWriteCounter(store.GetWriteCounter() + 1));
    };
    cluster_.GetMachine(0).GetScope().Spawn(sync(cluster_.GetStore(0)));
  }

  bool WaitUntilDetached(Duration timeout) {
    return cluster_.WaitUntil(
               [this] { return !cluster_.GetLatestMap().IsOnline(cluster_.GetDiskId(0)); },
               timeout) &&
           cluster_.GetLatestMap().IsLive(incarnation_);
  }

  bool WaitUntilStalled(Duration timeout) {
    return cluster_.WaitUntil([this] { return !cluster_.GetStore(0).IsMakingProgress(); }, timeout);
  }

  std::function<Duration(IndexCall)> get_delay_ = [](IndexCall) { return 0s; };
  BlockScenario cluster_;
  Incarnation incarnation_ = 0;
};

TEST_F(IndexFaultTest, DetachesDiskUntilItsHungDeviceRecovers) {
  const Duration recovery_time = cluster_.GetSimulator().GetTime() + 1min;
  get_delay_ = [this, recovery_time](IndexCall) {
    return std::max(0ns, recovery_time - cluster_.GetSimulator().GetTime());
  };
  StartRead();
  ASSERT_TRUE(WaitUntilDetached(5500ms));
  cluster_.GetSimulator().RunFor(50s);
  EXPECT_FALSE(cluster_.GetLatestMap().IsOnline(cluster_.GetDiskId(0)));
  EXPECT_TRUE(cluster_.WaitUntilHealthy());
}

TEST_F(IndexFaultTest, DetachesDiskWhoseDeviceHangsWhilePageCacheServesReads) {
  get_delay_ = [](IndexCall call) { return call == IndexCall::kRead ? 0h : 1h; };
  cluster_.GetMachine(0).GetScope().Spawn(StartReadsPeriodically());
  StartSync();
  EXPECT_TRUE(WaitUntilDetached(9s));
}

TEST_F(IndexFaultTest, DetachesDiskWhoseReadHangsOnWorkingDevice) {
  get_delay_ = [](IndexCall call) { return call == IndexCall::kProbe ? 0h : 1h; };
  StartRead();
  EXPECT_FALSE(WaitUntilStalled(29s));
  EXPECT_TRUE(WaitUntilDetached(5s));
}

TEST_F(IndexFaultTest, KeepsNodeWithSlowFlushOnSlowDevice) {
  get_delay_ = [](IndexCall call) { return call == IndexCall::kWrite ? 25s : 1s; };
  StartSync();
  EXPECT_FALSE(WaitUntilStalled(1min));
}

TEST_F(IndexFaultTest, KeepsNodeWhoseProbeWaitsInLongQueue) {
  // One thread runs all calls, in order.
  get_delay_ = [this, idle_time = 0ns](IndexCall) mutable {
    const Duration now = cluster_.GetSimulator().GetTime();
    idle_time = std::max(idle_time, now) + 100ms;
    return idle_time - now;
  };
  for (int i = 0; i < 200; ++i) StartRead();
  EXPECT_FALSE(WaitUntilStalled(1min));
}

}  // namespace
}  // namespace wutong::block
