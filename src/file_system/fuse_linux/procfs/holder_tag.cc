#include "fuse_linux/procfs/holder_tag.h"

#include <sys/resource.h>
#include <unistd.h>

#include <ctime>

#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"

namespace wutong::fuse {
namespace {

// A tag has kTagPrefix, a time at which the holder was running, and its process id. It outlives its
// process, so the time exposes a reused id. The next release reads tags, so this must not change.
constexpr int kProcessIdBitCount = 22;  // PID_MAX_LIMIT.
constexpr int kTimeBitCount = 38;
constexpr uint64_t kTagPrefix = 0x5;

bool IsTag(uint64_t limit) { return limit >> (kTimeBitCount + kProcessIdBitCount) == kTagPrefix; }

// In the clock and unit of ThreadStat::start_ticks.
uint64_t ReadBootTicks() {
  constexpr uint64_t kNanosecondsPerSecond = 1'000'000'000;
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  const uint64_t tick_rate = sysconf(_SC_CLK_TCK);
  return time.tv_sec * tick_rate + time.tv_nsec * tick_rate / kNanosecondsPerSecond;
}

std::optional<rlimit> ReadLockLimit(ThreadId process_id) {
  rlimit limit{};
  // For prlimit(2), the id 0 is the caller.
  if (process_id == ThreadId::kInvisible ||
      prlimit(static_cast<pid_t>(process_id), RLIMIT_LOCKS, nullptr, &limit) != 0) {
    return std::nullopt;
  }
  return limit;
}

}  // namespace

void TagLockHolder(ThreadId process_id) {
  std::optional<rlimit> limit = ReadLockLimit(process_id);
  if (!limit || (limit->rlim_cur != RLIM_INFINITY && !IsTag(limit->rlim_cur))) return;
  limit->rlim_cur = (kTagPrefix << kTimeBitCount | ReadBootTicks()) << kProcessIdBitCount |
                    std::to_underlying(process_id);
  prlimit(static_cast<pid_t>(process_id), RLIMIT_LOCKS, &*limit, nullptr);
}

std::optional<ThreadId> FindTaggedHolder(ThreadId process_id) {
  const std::optional<rlimit> limit = ReadLockLimit(process_id);
  if (!limit || !IsTag(limit->rlim_cur)) return std::nullopt;
  const auto holder_id = static_cast<ThreadId>(limit->rlim_cur % (1 << kProcessIdBitCount));
  const uint64_t ticks = (limit->rlim_cur >> kProcessIdBitCount) % (uint64_t{1} << kTimeBitCount);
  const std::optional<ThreadStat> holder = ParseThreadStat(ReadThreadFile(holder_id, "stat"));
  if (!holder || holder->start_ticks > ticks) return std::nullopt;
  return holder_id;
}

}  // namespace wutong::fuse
