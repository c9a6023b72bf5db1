// Bounds the remote calls and the flushes of one publish with its remote open, in the steady state
// of a large cluster. Each test prints its counts, with the remote calls of each method.
#include <fcntl.h>

#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

constexpr size_t kNodeCount = 64;
constexpr size_t kThreadCount = 4;  // For each node.
constexpr size_t kDirectoryCount = 8;
constexpr size_t kFrameSize = 12 * kKiB;  // Too large for the inode.
constexpr Duration kRoundTrip = 10ms;
// The mean time between two publishes of a thread.
constexpr Duration kPublishInterval = 200ms;
constexpr Duration kWarmUpDuration = 3s;
constexpr Duration kMeasuredDuration = 2s;

struct NamingStyle {
  const char* label;
  // The name at the create, from the final `name`, a `random` string and the `pid`.
  const char* create_format;
  uint32_t create_flags;
  double max_remote_call_count;
  double max_flush_count;
};

constexpr NamingStyle kNamingStyles[] = {
    {"Part", "{name}.part", O_EXCL, 8.0, 7.1},
    {"Mkstemp", "tmp{random}", O_EXCL, 8.0, 7.1},
    {"OtherDirectory", "temporary/{name}", O_EXCL, 9.4, 7.1},
    {"HiddenRandom", ".{name}.{random}", O_EXCL, 8.0, 7.1},
    {"TmpPid", "{name}.tmp.{pid}", 0, 7.0, 5.1},
    {"NoRename", "{name}", 0, 6.3, 3.6},
};

void PrintTo(const NamingStyle& style, std::ostream* stream) { *stream << style.label; }

class PublishCostTest : public testing::TestWithParam<NamingStyle>, public sim::FaultTestFarm {
 protected:
  using Counts = std::map<std::string, double>;

  PublishCostTest()
      : FaultTestFarm({.node_count = kNodeCount,
                       .disk_size = 128 * kMiB,
                       .node = {.connects_in_advance = true}}) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      auto& mount = GetMachine(index).Adopt(std::make_unique<ScriptedMount>(
          GetMachine(index), GetFileSystem(index), KernelFeatures{true, true}));
      kernels_.push_back(&mount.GetKernel());
      mount.GetKernel().DisableDelaysAndEvictions();
    }
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      const std::string path = fmt::format("/{}", index);
      for (const std::string& directory : {path, path + "/temporary"}) {
        Call(index, &PathClient::MakeDirectory, directory);
        ShareDirectory(directory, index, index + 1);
      }
    }
    RunFor(10s);  // Opens the connections.
    auto& network = GetSimulator().GetNetwork().GetOptions();
    network.min_latency = network.max_latency = kRoundTrip / 2;
  }

  static Task<Result<>> VerifyFrame(ModelProcess& process, std::string path) {
    const auto file = CO_TRY(co_await process.OpenFile(path, O_RDONLY));
    for (uint64_t offset = 0; offset < kFrameSize; offset += Buffer::kPageSize) {
      EXPECT_EQ(CO_TRY(co_await process.ReadPage(file, offset)),
                std::string(Buffer::kPageSize, 'x'));
    }
    co_await process.CloseFile(file);
    co_return {};
  }

  // Publishes frames until `is_stopping_`. The next node reads each one at once.
  Task<Result<>> RunPublisher(size_t index) {
    EventLoop& loop = GetMachine(index);
    const size_t reader_index = (index + 1) % kNodeCount;
    ModelProcess writer(*kernels_[index], /*uid=*/0);
    ModelProcess reader(*kernels_[reader_index], /*uid=*/0);
    for (TimePoint start_time = loop.GetTime(); !is_stopping_; ++publish_count_) {
      start_time += Duration(loop.GenerateRandom() % (2 * kPublishInterval).count());
      if (start_time > loop.GetTime()) co_await Sleep(start_time - loop.GetTime());
      const std::string directory = fmt::format("{}/", loop.GenerateRandom() % kDirectoryCount);
      const std::string name = fmt::format("beauty.{:06}.exr", ++frame_count_);
      const std::string create_name =
          fmt::format(fmt::runtime(GetParam().create_format), fmt::arg("name", name),
                      fmt::arg("random", fmt::format("{:08x}", loop.GenerateRandom() >> 32)),
                      fmt::arg("pid", writer.GetPid()));
      const auto file =
          CO_TRY(co_await writer.CreateFile(directory + create_name, GetParam().create_flags));
      CO_TRY(co_await writer.AppendBytes(file, std::string(kFrameSize, 'x')));
      co_await writer.CloseFile(file);
      if (create_name != name) {
        CO_TRY(co_await writer.RenamePath(directory + create_name, directory + name));
      }
      const auto read = StartTask(reader_index, VerifyFrame(reader, directory + name));
      while (!read->has_value()) co_await Sleep(kRoundTrip / 2);
      CO_TRY(**read);
    }
    co_return {};
  }

  Counts SumCounts() {
    constexpr int kMethodLimit = 256;
    Counts counts{{"remote calls", SumMetric("rpc_remote_calls_total")},
                  {"records", SumMetric("wal_records_total")},
                  {"checkpoints", SumMetric("wal_checkpoints_total")},
                  {"flushes", SumMetric("store_flushes_total")}};
    for (int method = 0; method < kMethodLimit; ++method) {
      counts[fmt::format("method {:3}", method)] =
          SumMetric(fmt::format("rpc_method_{}_requests_total", method));
    }
    return counts;
  }

  Counts MeasureCountsPerPublish() {
    const Counts initial_counts = SumCounts();
    publish_count_ = 0;
    RunFor(kMeasuredDuration);
    Counts counts = SumCounts();
    for (auto& [name, count] : counts) count = (count - initial_counts.at(name)) / publish_count_;
    return counts;
  }

  std::vector<ModelKernel*> kernels_;
  int64_t frame_count_ = 0;
  int64_t publish_count_ = 0;
  bool is_stopping_ = false;
};

TEST_P(PublishCostTest, SteadyState) {
  std::vector<sim::PendingCall<void>> publishers;
  publishers.reserve(kNodeCount * kThreadCount);
  for (size_t count = 0; count < kNodeCount * kThreadCount; ++count) {
    publishers.push_back(StartTask(count % kNodeCount, RunPublisher(count % kNodeCount)));
  }
  RunFor(kWarmUpDuration);
  const Counts counts = MeasureCountsPerPublish();
  fmt::print("For each of {} publishes:\n", publish_count_);
  for (const auto& [name, count] : counts) {
    if (count >= 0.005) fmt::print("  {:<12} {:6.2f}\n", name, count);
  }
  EXPECT_LE(counts.at("remote calls"), GetParam().max_remote_call_count);
  EXPECT_LE(counts.at("flushes"), GetParam().max_flush_count);
  is_stopping_ = true;
  for (const auto& publisher : publishers) EXPECT_EQ(GetErrno(WaitForCall(publisher)), 0);
}

INSTANTIATE_TEST_SUITE_P(NamingStyles, PublishCostTest, testing::ValuesIn(kNamingStyles),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace wutong::fuse
