// Bounds the serial round trips of creates in shared directories of a large cluster.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

constexpr size_t kNodeCount = 48;
constexpr size_t kFirstWriter = 8;  // The controllers come first.
constexpr size_t kWriterCount = 16;
constexpr Duration kRoundTrip = 10ms;

class CreateCostFarm : public sim::FaultTestFarm {
 public:
  using Program = std::function<Task<Result<>>(ModelProcess&, size_t index)>;

  explicit CreateCostFarm(uint64_t seed = 1)
      : FaultTestFarm({.seed = seed,
                       .node_count = kNodeCount,
                       .disk_size = 128 * kMiB,
                       .node = {.connects_in_advance = true}}) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      auto& mount = GetMachine(index).Adopt(std::make_unique<ScriptedMount>(
          GetMachine(index), GetFileSystem(index), KernelFeatures{true, true}));
      kernels_.push_back(&mount.GetKernel());
      mount.GetKernel().DisableDelaysAndEvictions();
    }
    for (const char* path : {"/warm", "/shared", "/new"}) Call(0, &PathClient::MakeDirectory, path);
    ShareDirectory("/warm", 0, 1);
    RunFor(10s);  // Opens the connections.
    RunOnWriters(1, [&](ModelProcess& process, size_t) { return PublishFile(process, "warm"); });
    RunFor(30s);  // The footprints become bounded.
    auto& network = GetSimulator().GetNetwork().GetOptions();
    network.min_latency = network.max_latency = kRoundTrip / 2;
    RunOnWriters(1, [&](ModelProcess& process, size_t) { return PublishFile(process, "warm"); });
    create_round_trips_.clear();
  }

  void RunOnWriters(size_t thread_count, const Program& program) {
    const auto run_process = [&](size_t index) -> Task<Result<>> {
      ModelProcess process(*kernels_[index], /*uid=*/0);
      co_return co_await program(process, index - kFirstWriter);
    };
    std::vector<sim::PendingCall<void>> calls;
    for (size_t count = 0; count < kWriterCount * thread_count; ++count) {
      const size_t index = kFirstWriter + (count % kWriterCount);
      calls.push_back(StartTask(index, run_process(index)));
    }
    for (const auto& call : calls) EXPECT_EQ(GetErrno(WaitForCall(call)), 0);
  }

  double CountRoundTripsSince(Duration start_time) {
    return std::chrono::duration<double>(GetSimulator().GetTime() - start_time) / kRoundTrip;
  }

  Task<Result<>> PublishFile(ModelProcess& process, std::string directory,
                             uint32_t flags = O_EXCL) {
    const Duration start_time = GetSimulator().GetTime();
    const auto file =
        CO_TRY(co_await process.CreateFile(fmt::format("{}/{}", directory, ++file_count_), flags));
    create_round_trips_.push_back(CountRoundTripsSince(start_time));
    CO_TRY(co_await process.AppendBytes(file, "frame"));
    co_await process.CloseFile(file);
    co_return {};
  }

  double GetMedianCreateRoundTrips() {
    std::ranges::sort(create_round_trips_);
    const double median = create_round_trips_.at(create_round_trips_.size() / 2);
    fmt::print("Round trips of a create: median {:.1f}, maximum {:.1f}\n", median,
               create_round_trips_.back());
    return median;
  }

  // Returns the round trips for each file of a thread.
  double RunBurst(size_t thread_count, uint32_t flags) {
    constexpr int kFileCount = 12;
    const Duration start_time = GetSimulator().GetTime();
    const int64_t call_count = SumMetric("rpc_remote_calls_total");
    RunOnWriters(thread_count, [&](ModelProcess& process, size_t) -> Task<Result<>> {
      for (int count = 0; count < kFileCount; ++count) {
        co_await process.RunUserCode(kRoundTrip / 10);
        CO_TRY(co_await PublishFile(process, "warm", flags));
      }
      co_return {};
    });
    const double round_trip_count = CountRoundTripsSince(start_time) / kFileCount;
    fmt::print("{} threads, flags {:#o}: {:.1f} round trips and {:.1f} calls for each file\n",
               thread_count, flags, round_trip_count,
               static_cast<double>(SumMetric("rpc_remote_calls_total") - call_count) /
                   static_cast<double>(kFileCount * thread_count * kWriterCount));
    RunFor(5s);
    return round_trip_count;
  }

 protected:
  std::vector<ModelKernel*> kernels_;
  std::vector<double> create_round_trips_;
  int64_t file_count_ = 0;
};

class CreateCostTest : public testing::Test, public CreateCostFarm {};

// One thread needs a round trip each for the bucket, the record of O_EXCL and the close.
TEST_F(CreateCostTest, ThreadsOfOneNodeOverlapTheirRoundTrips) {
  EXPECT_LE(RunBurst(1, O_EXCL), 3.5);
  EXPECT_LE(RunBurst(4, O_EXCL), 4.1);
  EXPECT_LE(RunBurst(4, 0), 3.3);
  EXPECT_LE(RunBurst(32, O_EXCL), 14);
}

// Each rename holds the kernel's lock for its record, so the wait exceeds the time for which an
// idle bucket is kept.
TEST_F(CreateCostTest, LongQueueHoldsDirectoryLockOnlyForRenames) {
  constexpr size_t kThreadCount = 96;
  constexpr int kFileCount = 4;
  const Duration start_time = GetSimulator().GetTime();
  RunOnWriters(kThreadCount, [&](ModelProcess& process, size_t index) -> Task<Result<>> {
    for (int count = 0; index == 0 && count < kFileCount; ++count) {
      co_await process.RunUserCode(10 * kRoundTrip);
      const std::string path = fmt::format("warm/{}", ++file_count_);
      co_await process.CloseFile(CO_TRY(co_await process.CreateFile(path + ".part", O_EXCL)));
      CO_TRY(co_await process.RenamePath(path + ".part", path));
    }
    co_return {};
  });
  const double round_trip_count = CountRoundTripsSince(start_time) / kThreadCount / kFileCount;
  fmt::print("{:.2f} round trips under the lock for each file\n", round_trip_count);
  EXPECT_LE(round_trip_count, 2.5);
}

// The threads use different names, so none needs to wait for another.
TEST_F(CreateCostTest, PublishesOfOneMountOverlapTheirRenames) {
  const auto measure_publishes = [this](size_t thread_count) {
    const Duration start_time = GetSimulator().GetTime();
    RunOnWriters(thread_count, [&](ModelProcess& process, size_t index) -> Task<Result<>> {
      if (index != 0) co_return {};
      const std::string path = fmt::format("warm/{}", ++file_count_);
      co_await process.CloseFile(CO_TRY(co_await process.CreateFile(path + ".part", O_EXCL)));
      co_return co_await process.RenamePath(path + ".part", path);
    });
    return CountRoundTripsSince(start_time);
  };
  const double single_round_trips = measure_publishes(1);
  const double slowdown = measure_publishes(32) / single_round_trips;
  // An open bug; see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(slowdown, 3), "slowdown");
}

TEST_F(CreateCostTest, FirstCreateInSharedDirectory) {
  ShareDirectory("/shared", 0, 1);
  const int64_t declaration_count = SumMetric("footprint_declarations_total");
  RunOnWriters(1, [&](ModelProcess& process, size_t index) -> Task<Result<>> {
    co_await Sleep(static_cast<int64_t>(index) * 5 * kRoundTrip);
    co_return co_await PublishFile(process, "shared");
  });
  EXPECT_LE(GetMedianCreateRoundTrips(), 4.5);
  EXPECT_LE(SumMetric("footprint_declarations_total") - declaration_count, 2 * kWriterCount);
}

// The seed decides the order of the racing writers, and with it whether they need 9.6, 11 or 12.
TEST(CreateRaceCostTest, FirstCreateInNewDirectory) {
  constexpr uint64_t kSeedCount = 24;
  double sum = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    CreateCostFarm farm(seed);
    farm.RunOnWriters(
        1, [&](ModelProcess& process, size_t) { return farm.PublishFile(process, "new"); });
    const double count = farm.GetMedianCreateRoundTrips();
    EXPECT_LE(count, 12.5) << "seed=" << seed;
    sum += count;
  }
  EXPECT_LE(sum / kSeedCount, 11.95);
}

}  // namespace
}  // namespace wutong::fuse
