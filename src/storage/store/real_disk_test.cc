// Tests a store on a real file.
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

#include "real_runtime/direct_disk.h"
#include "store/open_store.h"

namespace wutong::store {
namespace {

class RealDiskTest : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  // Opens the store, runs `body`, and closes the store without a checkpoint.
  Result<> RunWithStore(Task<Result<>> (*body)(BlockStore&)) const {
    real_runtime::RealEventLoop loop;
    const auto disk = TRY(real_runtime::OpenDirectDisk(loop, directory_ + "/disk", 256 * kMiB));
    const auto store = TRY(loop.RunTask(OpenBlockStore(loop, *disk, {.journal_bytes = 4 * kMiB})));
    return loop.RunTask(body(*store));
  }

  // Not in /tmp, which may be a tmpfs without direct I/O.
  std::string directory_ = "/var/tmp/wutong_store_test_XXXXXX";
};

constexpr BlockNumber kBlockCount = 3000;
constexpr BlockRange kDiscarded{100, 900};

Block MakeNumberedBlock(BlockNumber number) {
  const size_t size = number % 100 == 0 ? kMiB - number : 1 + number * 7 % 9000;
  return MakeBlock(number, 1, Buffer::CopyFrom(std::string(size, static_cast<char>(number))));
}

Task<Result<>> WriteBlocks(BlockStore& store) {
  for (BlockNumber number = 0; number < kBlockCount; ++number) {
    CO_TRY(co_await store.Write({MakeNumberedBlock(number)}, {Durability::kVisible}));
  }
  co_return co_await store.Write({MakeTombstone(kDiscarded, 2)}, {});
}

Task<Result<>> CheckBlocks(BlockStore& store) {
  uint64_t scanned_count = 0;
  for (ScanRequest request{{0, kBlockCount}}; request.range.count > 0;) {
    const ScanPage page = CO_TRY(co_await store.Scan(request));
    scanned_count += page.blocks.size();
    request.range = page.remainder;
  }
  EXPECT_EQ(scanned_count, kBlockCount - kDiscarded.count);
  for (BlockNumber number = 0; number < kBlockCount; ++number) {
    const Block block = CO_TRY(co_await store.Read({number}));
    EXPECT_TRUE(block.data ==
                (kDiscarded.Contains(number) ? Buffer() : MakeNumberedBlock(number).data))
        << "number=" << number;
  }
  co_return {};
}

TEST_F(RealDiskTest, KeepsBlocksAcrossRestartsInOneFile) {
  ASSERT_TRUE(RunWithStore(WriteBlocks));
  ASSERT_TRUE(RunWithStore(CheckBlocks));
  ASSERT_TRUE(RunWithStore(CheckBlocks));
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory_)), 1);
}

}  // namespace
}  // namespace wutong::store
