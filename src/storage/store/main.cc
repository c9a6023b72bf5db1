// Measures one block store on a real disk.
// Usage: store_benchmark NEW_DIRECTORY [WORKLOAD_PREFIX [MEMORY_MIB]]
#include <algorithm>
#include <charconv>
#include <filesystem>
#include <span>

#include "real_runtime/direct_disk.h"
#include "store/open_store.h"

namespace wutong::store {
namespace {

constexpr Duration kRunDuration = 3s;
constexpr uint64_t kDiskSize = 8 * kGiB;
constexpr BlockNumber kFirstLogBlock = MakeBlockNumber(1, 0);
constexpr BlockNumber kFirstBucket = MakeBlockNumber(2, 0);
constexpr BlockNumber kFirstInode = MakeBlockNumber(3, 0);
constexpr BlockNumber kFirstDataBlock = MakeBlockNumber(4, 0);

// Each operation writes one block of each nonzero size, or reads an absent bucket if there is none.
struct Workload {
  std::string_view name;
  int client_count = 1;
  size_t log_size = 0;
  size_t data_size = 0;
  size_t bucket_size = 0;
  size_t inode_size = 0;
};

constexpr Workload kWorkloads[] = {
    {.name = "log_1KiB", .log_size = kKiB},
    {.name = "log_1KiB", .client_count = 64, .log_size = kKiB},
    {.name = "log_32KiB", .client_count = 16, .log_size = 32 * kKiB},
    {.name = "bucket_write", .client_count = 8192, .bucket_size = 60},
    {.name = "bucket_read_absent"},
    {.name = "inode_200B", .client_count = 8192, .inode_size = 200},
    {.name = "inode_3KiB", .client_count = 4096, .inode_size = 3 * kKiB},
    {.name = "data_64KiB", .log_size = kKiB, .data_size = 64 * kKiB},
    {.name = "data_64KiB", .client_count = 4, .log_size = kKiB, .data_size = 64 * kKiB},
    {.name = "data_64KiB", .client_count = 32, .log_size = kKiB, .data_size = 64 * kKiB},
    {.name = "data_1MiB", .data_size = kMiB},
    {.name = "data_1MiB", .client_count = 16, .data_size = kMiB},
};

class Benchmark {
 public:
  Benchmark(EventLoop& loop, BlockStore& store) : loop_(loop), store_(store) {}

  Task<Result<>> Run(Workload workload) {
    CO_TRY(co_await store_.RefreshDigests());
    co_return co_await MeasureWorkload(workload);
  }

  Task<Result<>> MeasureWorkload(Workload workload) {
    const Metrics before = loop_.GetMetrics();
    const TimePoint start_time = loop_.GetTime();
    latencies_.clear();
    std::vector<Task<Result<>>> tasks;
    tasks.push_back(DiscardOldBlocks(start_time + kRunDuration));
    for (int i = 0; i < workload.client_count; ++i) {
      tasks.push_back(RunClient(workload, start_time + kRunDuration));
    }
    CO_TRY(co_await WhenAllSucceed(std::move(tasks)));

    const double seconds = std::chrono::duration<double>(loop_.GetTime() - start_time).count();
    const auto get_rate = [&](const std::string& name) {
      return (loop_.GetMetrics().GetValue(name) - Metrics(before).GetValue(name)) / seconds;
    };
    std::ranges::sort(latencies_);
    fmt::print(
        "{:<18} clients={:<4} ops/s={:<7.0f} p50_us={:<7.1f} p99_us={:<7} max_ms={:<5} "
        "flushes/s={:<5.0f} "
        "disk_MiB/s={:<5.0f} indexed/s={:<6.0f} cache_misses/s={:.0f}\n",
        workload.name, workload.client_count, latencies_.size() / seconds,
        latencies_[latencies_.size() / 2] / 1.0us, latencies_[latencies_.size() * 99 / 100] / 1us,
        latencies_.back() / 1ms, get_rate("store_flushes_total"),
        get_rate("store_written_bytes_total") / kMiB, get_rate("store_checkpointed_entries_total"),
        get_rate("store_index_cache_misses_total"));
    co_return {};
  }

  // Discards kDiscardedRowCount rows with one tombstone, beside writes of log records.
  Task<Result<>> RunRangeDiscard() {
    constexpr uint64_t kDiscardedRowCount = 4'000'000;
    constexpr BlockRange kRange{MakeBlockNumber(5, 0), kDiscardedRowCount};
    for (BlockNumber number = kRange.first; number < kRange.GetEnd();) {
      std::vector<Block> blocks(1000);
      for (Block& block : blocks) block = MakeBlock(number++, ++version_, payload_.Slice(0, 60));
      CO_TRY(co_await store_.Write(std::move(blocks), {Durability::kVisible}));
    }
    CO_TRY(co_await store_.RefreshDigests());
    std::vector<Block> tombstone{MakeTombstone(kRange, ++version_)};
    CO_TRY(co_await store_.Write(std::move(tombstone), {}));
    const TimePoint start_time = loop_.GetTime();
    const Workload workload{.name = "range_discard", .client_count = 16, .log_size = 32 * kKiB};
    CO_TRY(co_await MeasureWorkload(workload));
    CO_TRY(co_await store_.RefreshDigests());
    fmt::print("range_discard      rows={} removed_after_ms={}\n", kDiscardedRowCount,
               (loop_.GetTime() - start_time) / 1ms);
    co_return {};
  }

 private:
  BlockNumber SelectRandomBucket() {
    return kFirstBucket + loop_.GenerateRandom() % (uint64_t{1} << 28);
  }

  // Trims the whole log and discards the file data, as a file system would.
  Task<Result<>> DiscardOldBlocks(TimePoint end_time) {
    while (loop_.GetTime() < end_time) {
      co_await Sleep(100ms);
      std::vector<Block> tombstones{MakeTombstone({kFirstLogBlock, count_ + 2}, ++version_),
                                    MakeTombstone({kFirstDataBlock, count_ + 2}, ++version_)};
      count_ += 2;
      CO_TRY(co_await store_.Write(std::move(tombstones), {Durability::kVisible}));
    }
    co_return {};
  }

  Task<Result<>> RunClient(Workload workload, TimePoint end_time) {
    // The data is not page-aligned, like that of a network message.
    std::vector<Block> prototypes;
    const auto add_prototype = [&](BlockNumber first, size_t size) {
      if (size > 0) prototypes.push_back(MakeBlock(first, 1, payload_.Slice(1, size)));
    };
    add_prototype(kFirstLogBlock, workload.log_size);
    add_prototype(kFirstDataBlock, workload.data_size);
    add_prototype(kFirstBucket, workload.bucket_size);
    add_prototype(kFirstInode, workload.inode_size);
    const bool is_metadata = workload.bucket_size + workload.inode_size > 0;
    const StoreWriteOptions options{is_metadata ? Durability::kDeferred : Durability::kImmediate,
                                    workload.data_size > 0};

    for (TimePoint time = loop_.GetTime(); time < end_time; time = loop_.GetTime()) {
      std::vector<Block> blocks = prototypes;
      for (Block& block : blocks) {
        block.range.first =
            workload.bucket_size > 0 ? SelectRandomBucket() : block.range.first + count_;
        block.version = ++version_;
      }
      ++count_;
      if (blocks.empty()) {
        std::ignore = CO_TRY(co_await store_.Read({SelectRandomBucket()}));
      } else {
        CO_TRY(co_await store_.Write(std::move(blocks), options));
      }
      latencies_.push_back(loop_.GetTime() - time);
    }
    co_return {};
  }

  EventLoop& loop_;
  BlockStore& store_;
  Buffer payload_ = Buffer::CopyFrom(std::string(kMaxBlockSize + 1, 'x'));
  uint64_t count_ = 0;
  Version version_ = 0;
  std::vector<Duration> latencies_;
};

Result<> RunWorkloads(const std::filesystem::path& directory, std::string_view prefix,
                      size_t memory_bytes) {
  real_runtime::RealEventLoop loop;
  const auto disk = TRY(real_runtime::OpenDirectDisk(loop, directory / "disk", kDiskSize));
  const StoreOptions options{.memory_budget_bytes = memory_bytes * 3 / 5,
                             .index_cache_bytes = memory_bytes * 2 / 5};
  const auto store = TRY(loop.RunTask(OpenBlockStore(loop, *disk, options)));
  Benchmark benchmark(loop, *store);
  for (const Workload& workload : kWorkloads) {
    if (workload.name.starts_with(prefix)) TRY(loop.RunTask(benchmark.Run(workload)));
  }
  if (std::string_view("range_discard").starts_with(prefix)) {
    TRY(loop.RunTask(benchmark.RunRangeDiscard()));
  }
  return {};
}

Result<> RunProgram(std::span<char*> arguments) {
  const std::string_view memory = arguments.size() > 3 ? arguments[3] : "20";
  uint16_t memory_mib = 0;
  if (arguments.size() < 2 || arguments.size() > 4 ||
      std::from_chars(memory.begin(), memory.end(), memory_mib).ptr != memory.end()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "usage: store_benchmark NEW_DIRECTORY [WORKLOAD_PREFIX [MEMORY_MIB]]");
  }
  std::error_code error;
  if (!std::filesystem::create_directory(arguments[1], error)) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot create directory {:?}: {}", arguments[1],
                     error ? error.message() : "it exists");
  }
  Result<> result =
      RunWorkloads(arguments[1], arguments.size() > 2 ? arguments[2] : "", memory_mib * kMiB);
  std::filesystem::remove_all(arguments[1], error);
  return result;
}

}  // namespace
}  // namespace wutong::store

int main(int argc, char** argv) {
  const wutong::Result<> result = wutong::store::RunProgram({argv, argv + argc});
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
