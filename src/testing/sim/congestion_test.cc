// Links that bulk traffic saturates. Both tests show open bugs; see docs/known-issues.md.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr uint64_t kLinkBytesPerSecond = 8'000'000;  // The least that a link needs.

// Overwrites a file of its own without a pause.
Task<Result<>> WriteRepeatedly(fs::FileSystem& file_system, size_t index) {
  const PathClient client(file_system);
  const std::string contents = GenerateBytes(index, 8 * kMiB);
  while (true) CO_TRY(co_await client.WriteFile(fmt::format("/{}", index), contents));
}

bool IsReceiverFenced(uint64_t seed) {
  constexpr size_t kStorageNodeCount = 4;
  constexpr size_t kReceiver = 3;
  constexpr size_t kWriterCount = 60;
  FaultTestFarm farm({.seed = seed,
                      .node_count = kStorageNodeCount + kWriterCount,
                      .diskless_node_count = kWriterCount});
  const Incarnation incarnation = farm.GetMembership(kReceiver).GetIncarnation();
  // The queue is as long as that of 600 writers at the full rate.
  farm.GetMachine(kReceiver).GetNetwork().SetBandwidth(0, kLinkBytesPerSecond / 10);
  for (size_t index = kStorageNodeCount; index < farm.GetNodeCount(); ++index) {
    farm.StartCall(index, &PathClient::WriteFile, fmt::format("/{}", index),
                   GenerateBytes(index, 4 * kMiB));
  }
  return farm.WaitUntil([&] { return !farm.GetLatestMap().IsLive(incarnation); }, 15s);
}

// Five seeds in six fence it.
TEST(CongestionTest, ManyWritersFenceNoReceiver) {
  const bool is_fenced = std::ranges::any_of(std::views::iota(1, 31), IsReceiverFenced);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_fenced), "is_fenced");
}

bool IsHealthyNodeDemoted(uint64_t seed) {
  FaultTestFarm farm({.seed = seed, .node_count = 8});
  for (size_t index = 0; index < farm.GetNodeCount(); ++index) {
    farm.GetMachine(index).GetNetwork().SetBandwidth(kLinkBytesPerSecond, kLinkBytesPerSecond);
    farm.StartTask(index, WriteRepeatedly(farm.GetFileSystem(index), index));
  }
  farm.GetSimulator().GetNetwork().GetOptions().has_single_send_queue = true;
  const auto has_slow_node = [&farm] {
    return std::ranges::any_of(farm.GetLatestMap().nodes,
                               [](const auto& entry) { return entry.second.slowness.IsSlow(); });
  };
  return farm.WaitUntil(has_slow_node, 4s);
}

// About one seed in eight demotes a node.
TEST(CongestionTest, SaturationOfEveryLinkDemotesNoNode) {
  const bool is_demoted = std::ranges::any_of(std::views::iota(1, 151), IsHealthyNodeDemoted);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_demoted), "is_demoted");
}

}  // namespace
}  // namespace wutong::sim
