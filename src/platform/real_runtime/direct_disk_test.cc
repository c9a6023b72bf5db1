#include "real_runtime/direct_disk.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace wutong::real_runtime {
namespace {

constexpr size_t kPageSize = Buffer::kPageSize;
constexpr uint64_t kDiskSize = 64 * kMiB;

Buffer MakePage(char value) {
  Buffer page = Buffer::AllocateAligned(kPageSize);
  std::memset(page.GetMutableData(), value, kPageSize);
  return page;
}

class DirectDiskTest : public ::testing::Test {
 protected:
  ~DirectDiskTest() override { std::filesystem::remove(path_); }

  void Reopen() {
    disk_.reset();
    disk_ = OpenDirectDisk(loop_, path_, 2 * kDiskSize).value();
  }
  void ExpectNumberedPages(int page_count) {
    const Buffer pages = loop_.RunTask(disk_->Read(0, page_count * kPageSize)).value();
    for (int i = 0; i < page_count; ++i) {
      ASSERT_TRUE(pages.Slice(i * kPageSize, kPageSize) == MakePage(i % 251)) << "page " << i;
    }
  }

  // Not in /tmp, which is often a tmpfs without direct I/O.
  const std::filesystem::path path_ = fmt::format("/var/tmp/wutong-disk-test-{}", getpid());
  RealEventLoop loop_;
  std::unique_ptr<Disk> disk_ = OpenDirectDisk(loop_, path_, kDiskSize).value();
};

TEST_F(DirectDiskTest, NewFileIsSparseAndKeepsItsSize) {
  struct stat status{};
  ASSERT_EQ(stat(path_.c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * 512, kMiB);
  Reopen();
  EXPECT_EQ(disk_->GetSize(), kDiskSize);
  EXPECT_TRUE(loop_.RunTask(disk_->Read(kDiskSize - kPageSize, kPageSize)).value() == MakePage(0));
}

TEST_F(DirectDiskTest, RefusesSecondOpenerAndMissingFile) {
  EXPECT_EQ(OpenDirectDisk(loop_, path_).error().code, ErrorCode::kConflict);
  EXPECT_EQ(OpenDirectDisk(loop_, path_.string() + ".missing").error().code, ErrorCode::kNotFound);
}

TEST_F(DirectDiskTest, RefusesInvalidRanges) {
  EXPECT_EQ(loop_.RunTask(disk_->Read(1, kPageSize)).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(loop_.RunTask(disk_->Write(kDiskSize, {MakePage(1)}, true)).error().code,
            ErrorCode::kInvalidArgument);
}

TEST_F(DirectDiskTest, ReportsShortRead) {
  std::filesystem::resize_file(path_, kPageSize);
  EXPECT_EQ(loop_.RunTask(disk_->Read(0, 2 * kPageSize)).error().code, ErrorCode::kIo);
}

TEST_F(DirectDiskTest, RunsMoreWritesThanTheRingHolds) {
  std::vector<Task<Result<>>> writes;
  writes.reserve(2000);
  for (int i = 0; i < 2000; ++i) {
    writes.push_back(disk_->Write(i * kPageSize, {MakePage(i % 251)}, /*is_durable=*/i % 3 == 0));
  }
  ASSERT_TRUE(loop_.RunTask(WhenAllSucceed(std::move(writes))));
  ASSERT_TRUE(loop_.RunTask(disk_->Flush()));
  Reopen();
  ExpectNumberedPages(2000);
}

TEST_F(DirectDiskTest, WritesMoreSegmentsThanIovMax) {
  std::vector<Buffer> pages(2500);
  for (int i = 0; i < 2500; ++i) pages[i] = MakePage(i % 251);
  ASSERT_TRUE(loop_.RunTask(disk_->Write(0, std::move(pages), /*is_durable=*/true)));
  ExpectNumberedPages(2500);
}

Task<> DiscardResult(auto task) { std::ignore = co_await task; }

TEST_F(DirectDiskTest, CancelledCallsKeepTheirBuffersAndFinishBeforeClose) {
  TaskScope scope(loop_);
  for (int i = 0; i < 100; ++i) {
    scope.Spawn(DiscardResult(disk_->Write(i * kPageSize, {MakePage(i)}, /*is_durable=*/true)));
    scope.Spawn(DiscardResult(disk_->Read(kMiB, kPageSize)));
  }
  scope.Close();
  Reopen();
  ExpectNumberedPages(100);
}

}  // namespace
}  // namespace wutong::real_runtime
