// How much stored data one commit rewrites, and for how long.
#include <fcntl.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kWriter = 3;
constexpr uint64_t kFileSize = 64 * kMiB;

class CompactionTest : public testing::Test {
 protected:
  void SetUp() override {
    WriteToEachWindow(0, std::string(fs::kWindowSize, 'x'));
    FlushFile();
  }
  void WriteToEachWindow(uint64_t offset, const std::string& data) {
    for (; offset < kFileSize; offset += fs::kWindowSize) {
      farm_.Call(kWriter, &PathClient::Write, handle_, offset, data);
    }
  }
  void FlushFile() {
    ASSERT_TRUE(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Flush(handle_)));
  }
  int64_t GetRewrittenBytes() { return farm_.GetMetric(kWriter, "fs_rewritten_bytes_total"); }

  FaultTestFarm farm_{{.diskless_node_count = 1}};
  fs::HandleId handle_ = farm_.Call(kWriter, &PathClient::Open, "/table", O_WRONLY | O_CREAT);
};

TEST_F(CompactionTest, WindowsThatAreWrittenAlikeAreRewrittenInDifferentCommits) {
  for (uint64_t pass_index = 0; pass_index < 130; ++pass_index) {
    const int64_t previous_bytes = GetRewrittenBytes();
    WriteToEachWindow(pass_index, "y");
    FlushFile();
    ASSERT_LE(GetRewrittenBytes() - previous_bytes, kFileSize / 8) << "pass_index=" << pass_index;
  }
  EXPECT_GE(GetRewrittenBytes(), kFileSize);
}

// A commit with one write per window has a lower limit of extents than one with many.
TEST_F(CompactionTest, WritesAreDurableInFiveSecondsIfEveryWindowExceedsItsLimit) {
  for (uint64_t offset = 10; offset < 190; offset += 2) WriteToEachWindow(offset, "y");
  FlushFile();
  for (size_t index = 0; index < kWriter; ++index) {
    farm_.GetMachine(index).GetDisk().GetOptions().bytes_per_second = 10 * kMiB;
  }
  for (uint64_t offset = 190; offset < 280; offset += 2) WriteToEachWindow(offset, "y");
  FlushFile();
  WriteToEachWindow(0, "z");
  farm_.RunFor(5s);
  farm_.KillAndRecover(kWriter, 0);
  EXPECT_EQ(std::ranges::count(farm_.Call(0, &PathClient::ReadFile, "/table"), 'z'),
            kFileSize / fs::kWindowSize);
}

}  // namespace
}  // namespace wutong::sim
