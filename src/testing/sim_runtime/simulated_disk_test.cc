#include "sim_runtime/simulated_disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "sim_runtime/simulator.h"

namespace wutong::sim_runtime {
namespace {

constexpr size_t kPageSize = Buffer::kPageSize;

struct DiskFixture {
  explicit DiskFixture(uint64_t seed = 1) : simulator(seed) {}

  // Fills each page with one character of `values`.
  Task<Result<>> StartWrite(uint64_t page_index, std::string_view values, bool is_durable) {
    Buffer pages = Buffer::AllocateAligned(values.size() * kPageSize);
    for (size_t i = 0; i < values.size(); ++i) {
      std::memset(pages.GetMutableData() + i * kPageSize, values[i], kPageSize);
    }
    return disk.Write(page_index * kPageSize, {pages}, is_durable);
  }
  Result<> Write(uint64_t page_index, std::string_view values, bool is_durable = false) {
    return simulator.RunTask(machine, StartWrite(page_index, values, is_durable));
  }
  // Returns the first byte of each page.
  std::string Read(size_t page_count) {
    const Buffer pages = simulator.RunTask(machine, disk.Read(0, page_count * kPageSize)).value();
    std::string values;
    for (size_t i = 0; i < page_count; ++i) values += pages.data()[i * kPageSize];
    return values;
  }

  Simulator simulator;
  SimulatedMachine& machine = simulator.AddMachine();
  SimulatedDisk& disk = machine.AddDisk(kGiB);
};

TEST(SimulatedDiskTest, PowerLossKeepsFlushedPagesAndEverySubsetOfTheOthers) {
  std::set<std::string> outcomes;
  for (int seed = 0; seed < 500; ++seed) {
    DiskFixture fixture(seed);
    ASSERT_TRUE(fixture.Write(0, "aa"));
    ASSERT_TRUE(fixture.Write(2, "a", /*is_durable=*/true));
    ASSERT_TRUE(fixture.Write(1, "b"));
    ASSERT_FALSE(
        fixture.simulator.TryRunTask(fixture.machine, fixture.StartWrite(1, "cc", true), 10us));
    fixture.machine.LosePower();
    outcomes.insert(fixture.Read(3));
  }
  EXPECT_THAT(outcomes, ::testing::ElementsAre("aaa", "aac", "aba", "abc", "aca", "acc"));
}

TEST(SimulatedDiskTest, KillKeepsUnflushedPagesVolatileUntilFlush) {
  std::set<std::string> outcomes;
  for (int seed = 0; seed < 100; ++seed) {
    DiskFixture fixture(seed);
    ASSERT_TRUE(fixture.Write(0, "aa"));
    ASSERT_TRUE(fixture.simulator.RunTask(fixture.machine, fixture.disk.Flush()));
    ASSERT_TRUE(fixture.Write(1, "b"));
    fixture.machine.Kill();
    EXPECT_EQ(fixture.Read(2), "ab");
    fixture.machine.LosePower();
    outcomes.insert(fixture.Read(2));
  }
  EXPECT_THAT(outcomes, ::testing::ElementsAre("aa", "ab"));
}

TEST(SimulatedDiskTest, HungDiskCompletesCancelledWriteLater) {
  DiskFixture fixture;
  fixture.disk.SetHung(true);
  EXPECT_FALSE(fixture.simulator.TryRunTask(fixture.machine, fixture.StartWrite(0, "a", true), 1h));
  fixture.disk.SetHung(false);
  fixture.simulator.RunFor(1s);
  EXPECT_EQ(fixture.Read(1), "a");
}

TEST(SimulatedDiskTest, AppliesBandwidthLimitFailuresAndBounds) {
  DiskFixture fixture;
  fixture.disk.GetOptions().bytes_per_second = kPageSize;
  ASSERT_TRUE(fixture.Write(0, "abc"));
  EXPECT_EQ(fixture.simulator.GetTime() / 1s, 3);
  EXPECT_EQ(fixture.Write(kGiB / kPageSize, "a").error().code, ErrorCode::kInvalidArgument);
  fixture.disk.SetFailing(true);
  EXPECT_EQ(fixture.Write(0, "a").error().code, ErrorCode::kIo);
}

TEST(SimulatedDiskTest, WriteRemapsOnlyATemporarilyUnreadableSector) {
  DiskFixture fixture;
  const auto is_readable = [&](uint64_t page_index, size_t page_count) {
    return fixture.simulator
        .RunTask(fixture.machine, fixture.disk.Read(page_index * kPageSize, page_count * kPageSize))
        .has_value();
  };
  fixture.disk.SetUnreadable(kPageSize + 5);
  fixture.disk.SetUnreadable(3 * kPageSize, 512, SectorFault::kPermanent);
  EXPECT_TRUE(is_readable(0, 1) && !is_readable(0, 2) && is_readable(2, 1));
  ASSERT_TRUE(fixture.Write(0, "abcd"));
  EXPECT_TRUE(is_readable(0, 3) && !is_readable(3, 1));
}

TEST(SimulatedDiskTest, FullHostStopsAWriteAtItsFirstNewPage) {
  DiskFixture fixture;
  ASSERT_TRUE(fixture.Write(0, "a"));
  fixture.disk.SetHostFull(true);
  EXPECT_EQ(fixture.Write(0, "xy").error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(fixture.Read(2), std::string("x\0", 2));
}

TEST(SimulatedDiskTest, ImageIsUnaffectedByLaterChanges) {
  DiskFixture fixture;
  ASSERT_TRUE(fixture.Write(0, "ab"));
  const SimulatedDisk::Image image = fixture.disk.CopyImage();
  fixture.disk.FlipBit(kPageSize);
  ASSERT_TRUE(fixture.Write(0, "x"));
  EXPECT_EQ(fixture.Read(2), "xc");
  fixture.disk.RestoreImage(image);
  EXPECT_EQ(fixture.Read(2), "ab");
  EXPECT_THAT(fixture.disk.ListPageOffsets(), ::testing::ElementsAre(0, kPageSize));
}

}  // namespace
}  // namespace wutong::sim_runtime
