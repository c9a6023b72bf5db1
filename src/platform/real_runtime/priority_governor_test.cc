#include "real_runtime/priority_governor.h"

#include <gtest/gtest.h>
#include <linux/capability.h>
#include <sys/syscall.h>

#include "real_runtime/direct_disk.h"

namespace wutong::real_runtime {
namespace {

int GetPolicy() { return sched_getscheduler(0) & ~SCHED_RESET_ON_FORK; }

bool SpinUntil(const std::function<bool()>& condition) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  return true;
}

// Runs `test` in a thread that has one CPU, which it can make busy by itself.
void RunOnOneCpu(const std::function<void(RealEventLoop&)>& test) {
  std::jthread([&] {
    cpu_set_t cpus{};
    CPU_SET(sched_getcpu(), &cpus);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    RealEventLoop loop;
    if (const Result<> result = loop.EnableRealTimePriority(); !result) {
      GTEST_SKIP() << result.error().message;
    }
    test(loop);
  }).join();
}

TEST(PriorityGovernorTest, DemotesSpinningThread) {
  RunOnOneCpu([](RealEventLoop&) {
    for (const int policy : {SCHED_RR, SCHED_OTHER, SCHED_RR, SCHED_OTHER}) {
      ASSERT_TRUE(SpinUntil([policy] { return GetPolicy() == policy; })) << "policy=" << policy;
    }
  });
}

// As for a node that has the priority through RLIMIT_RTPRIO.
TEST(PriorityGovernorTest, DemotesThreadWithoutCapabilities) {
  std::jthread([] {
    FollowLoopPriority(/*is_real_time=*/true);
    if (GetPolicy() != SCHED_RR) GTEST_SKIP() << "real-time priority is refused";
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
    ASSERT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
    FollowLoopPriority(/*is_real_time=*/false);
    EXPECT_EQ(GetPolicy(), SCHED_OTHER);
  }).join();
}

TEST(PriorityGovernorTest, OffloadedWorkHasNormalPriority) {
  RunOnOneCpu([](RealEventLoop& loop) {
    ASSERT_TRUE(SpinUntil([] { return GetPolicy() == SCHED_RR; }));
    EXPECT_EQ(loop.RunTask(RunBlocking(GetPolicy)), SCHED_OTHER);
  });
}

TEST(PriorityGovernorTest, DiskReadsWritesOfBothPriorities) {
  RunOnOneCpu([](RealEventLoop& loop) {
    const std::filesystem::path path = fmt::format("/var/tmp/wutong-priority-test-{}", getpid());
    const std::unique_ptr<Disk> disk = OpenDirectDisk(loop, path, kMiB).value();
    std::filesystem::remove(path);
    for (char value = 0; value < 4; ++value) {
      ASSERT_TRUE(SpinUntil([&] { return loop.IsRealTime() == (value % 2 == 0); }));
      Buffer page = Buffer::AllocateAligned(Buffer::kPageSize);
      std::fill_n(page.GetMutableData(), page.size(), value);
      ASSERT_TRUE(loop.RunTask(disk->Write(0, {page}, /*is_durable=*/true)));
      EXPECT_TRUE(loop.RunTask(disk->Read(0, page.size())).value() == page);
    }
  });
}

}  // namespace
}  // namespace wutong::real_runtime
