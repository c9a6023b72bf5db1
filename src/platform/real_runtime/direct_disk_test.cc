#include "real_runtime/direct_disk.h"

#include <gtest/gtest.h>
#include <seccomp.h>
#include <sys/stat.h>

#include <future>

namespace wutong::real_runtime {
namespace {

constexpr size_t kPageSize = Buffer::kPageSize;
constexpr uint64_t kDiskSize = 64 * kMiB;

Buffer MakePage(char value) {
  Buffer page = Buffer::AllocateAligned(kPageSize);
  std::memset(page.GetMutableData(), value, kPageSize);
  return page;
}

enum class Backend { kIoUring, kThreadPool };

class DirectDiskTest : public ::testing::TestWithParam<Backend> {
 protected:
  // A seccomp filter lasts as long as its thread.
  std::unique_ptr<Disk> OpenDisk(uint64_t size_if_new) {
    return std::async(std::launch::async,
                      [&] {
                        if (GetParam() == Backend::kThreadPool) {
                          const std::unique_ptr<void, decltype(&seccomp_release)> filter(
                              seccomp_init(SCMP_ACT_ALLOW), seccomp_release);
                          seccomp_rule_add(filter.get(), SCMP_ACT_ERRNO(EPERM),
                                           SCMP_SYS(io_uring_setup), 0);
                          EXPECT_EQ(seccomp_load(filter.get()), 0);
                        }
                        return OpenDirectDisk(loop_, path_, size_if_new).value();
                      })
        .get();
  }
  ~DirectDiskTest() override { std::filesystem::remove(path_); }

  void Reopen() {
    disk_.reset();
    disk_ = OpenDisk(2 * kDiskSize);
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
  std::unique_ptr<Disk> disk_ = OpenDisk(kDiskSize);
};

INSTANTIATE_TEST_SUITE_P(Backends, DirectDiskTest,
                         ::testing::Values(Backend::kIoUring, Backend::kThreadPool));

TEST_P(DirectDiskTest, NewFileIsSparseAndKeepsItsSize) {
  struct stat status{};
  ASSERT_EQ(stat(path_.c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * 512, kMiB);
  Reopen();
  EXPECT_EQ(disk_->GetSize(), kDiskSize);
  EXPECT_TRUE(loop_.RunTask(disk_->Read(kDiskSize - kPageSize, kPageSize)).value() == MakePage(0));
}

TEST_P(DirectDiskTest, RefusesSecondOpenerAndMissingFile) {
  EXPECT_EQ(OpenDirectDisk(loop_, path_).error().code, ErrorCode::kConflict);
  EXPECT_EQ(OpenDirectDisk(loop_, path_.string() + ".missing").error().code, ErrorCode::kNotFound);
}

TEST_P(DirectDiskTest, RefusesInvalidRanges) {
  EXPECT_EQ(loop_.RunTask(disk_->Read(1, kPageSize)).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(loop_.RunTask(disk_->Write(kDiskSize, {MakePage(1)}, true)).error().code,
            ErrorCode::kInvalidArgument);
}

TEST_P(DirectDiskTest, ReportsShortRead) {
  std::filesystem::resize_file(path_, kPageSize);
  EXPECT_EQ(loop_.RunTask(disk_->Read(0, 2 * kPageSize)).error().code, ErrorCode::kIo);
}

TEST_P(DirectDiskTest, RunsMoreWritesThanTheRingHolds) {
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

TEST_P(DirectDiskTest, WritesMoreSegmentsThanIovMax) {
  std::vector<Buffer> pages(2500);
  for (int i = 0; i < 2500; ++i) pages[i] = MakePage(i % 251);
  ASSERT_TRUE(loop_.RunTask(disk_->Write(0, std::move(pages), /*is_durable=*/true)));
  ExpectNumberedPages(2500);
}

Task<> DiscardResult(auto task) { std::ignore = co_await task; }

TEST_P(DirectDiskTest, CancelledCallsKeepTheirBuffersAndFinishBeforeClose) {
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
