#include "sim/cold_read_scenario.h"

#include <fcntl.h>

#include <random>

#include "sim/path_client.h"

namespace wutong::sim {
namespace {

constexpr size_t kMaxStorageNodeCount = 17;
constexpr const char* kSharedFilePath = "/scene";

FarmOptions MakeFarmOptions(const ColdReadOptions& options) {
  const size_t node_count = options.reader_count + 1;
  return {.seed = options.seed,
          .node_count = node_count,
          .diskless_node_count = node_count - std::min(node_count, kMaxStorageNodeCount),
          .disk_size = kGiB + (8 * options.file_size),
          .node = {.memory_budget_bytes = options.memory_budget_bytes,
                   .file_system = {.uses_cooperative_cache = options.uses_cooperative_cache}}};
}

}  // namespace

ColdReadScenario::ColdReadScenario(const ColdReadOptions& options)
    : options_(options),
      contents_(options.file_size, '\0'),
      reading_flags_(options.reader_count + 1),
      farm_(MakeFarmOptions(options)) {
  std::ranges::generate(contents_, std::minstd_rand(options.seed));
  CHECK(farm_.RunTask(0, WriteSharedFile(), 1h).has_value());
  for (size_t i = 0; i < farm_.GetNodeCount(); ++i) {
    farm_.GetMachine(i).GetNetwork().SetBandwidth(options.link_bytes_per_second,
                                                  options.link_bytes_per_second);
  }
}

Task<Result<>> ColdReadScenario::WriteSharedFile() {
  const PathClient client(farm_.GetFileSystem(0));
  const fs::HandleId handle = CO_TRY(co_await client.Open(kSharedFilePath, O_WRONLY | O_CREAT));
  for (size_t offset = 0; offset < contents_.size(); offset += kMiB) {
    CO_TRY(co_await client.Write(handle, offset, contents_.substr(offset, kMiB)));
  }
  co_return co_await client.Close(handle);
}

Task<Result<>> ColdReadScenario::VerifySharedFile(size_t index) {
  const PathClient client(farm_.GetFileSystem(index));
  const fs::HandleId handle = CO_TRY(co_await client.Open(kSharedFilePath, O_RDONLY));
  for (size_t offset = 0; offset < contents_.size();) {
    const size_t begin = offset;
    for (const Buffer& piece : CO_TRY(co_await client.GetFileSystem().Read(handle, offset, kMiB))) {
      if (piece.GetView() != std::string_view(contents_).substr(offset, piece.size())) {
        co_return MakeError(ErrorCode::kCorrupt, "node {} read wrong bytes at {}", index, offset);
      }
      offset += piece.size();
    }
    if (offset == begin) co_return MakeError(ErrorCode::kCorrupt, "the file ends at {}", offset);
  }
  co_return co_await client.Close(handle);
}

Task<> ColdReadScenario::RunReader(size_t index, Duration delay) {
  co_await Sleep(delay);
  if (Result<> result = co_await VerifySharedFile(index); !result) status_ = std::move(result);
  reading_flags_[index] = false;
}

void ColdReadScenario::StartReader(size_t index, Duration delay) {
  reading_flags_[index] = true;
  farm_.GetMachine(index).GetScope().Spawn(RunReader(index, delay));
}

void ColdReadScenario::StartAllReaders(Duration start_spread) {
  for (size_t i = 1; i < farm_.GetNodeCount(); ++i) {
    StartReader(i, start_spread * (i - 1) / options_.reader_count);
  }
}

Result<Duration> ColdReadScenario::WaitForReaders() {
  sim_runtime::Simulator& simulator = farm_.GetSimulator();
  const Duration start_time = simulator.GetTime();
  for (size_t i = 0; i < reading_flags_.size(); ++i) {
    if (!simulator.RunUntil([&] { return !reading_flags_[i] || !farm_.GetNode(i); }, 1h)) {
      return MakeError(ErrorCode::kTimeout, "the reader on node {} stalled", i);
    }
  }
  TRY(status_);
  return simulator.GetTime() - start_time;
}

Result<Duration> ColdReadScenario::MeasureOneReader() {
  const size_t index = options_.reader_count;
  StartReader(index);
  const Duration elapsed = TRY(WaitForReaders());
  farm_.KillNode(index);
  farm_.StartNode(index);
  farm_.GetSimulator().RunFor(10s);
  if (!farm_.WaitUntilHealthy()) return MakeError(ErrorCode::kTimeout, "the farm stays degraded");
  return elapsed;
}

}  // namespace wutong::sim
