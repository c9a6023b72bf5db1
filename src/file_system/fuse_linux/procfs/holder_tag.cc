#include "fuse_linux/procfs/holder_tag.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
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

void SetSoftLimit(ThreadId process_id, rlimit limit, uint64_t value) {
  limit.rlim_cur = value;
  prlimit(static_cast<pid_t>(process_id), RLIMIT_LOCKS, &limit, nullptr);
}

ThreadId GetTaggedId(uint64_t tag) {
  return static_cast<ThreadId>(tag % (1 << kProcessIdBitCount));
}

// Unlike "stat", these files wait for no lock that a process can hold in a request.
void AppendChildren(ThreadId process_id, std::vector<ThreadId>& process_ids) {
  for (const ThreadId thread_id : ListThreads(process_id)) {
    const std::string text =
        ReadThreadFile(process_id, fmt::format("task/{}/children", std::to_underlying(thread_id)));
    for (const auto word : absl::StrSplit(text, ' ')) {
      if (uint32_t id = 0; absl::SimpleAtoi(word, &id)) process_ids.push_back(ThreadId{id});
    }
  }
}

// Gives `tag` to the descendants that have inherited `previous_value`. Each process gets it before
// its children are listed, so that a later child inherits it.
void TagDescendants(ThreadId process_id, uint64_t previous_value, uint64_t tag) {
  std::vector<ThreadId> pending_ids;
  AppendChildren(process_id, pending_ids);
  while (!pending_ids.empty()) {
    const ThreadId id = pending_ids.back();
    pending_ids.pop_back();
    const std::optional<rlimit> limit = ReadLockLimit(id);
    if (!limit || limit->rlim_cur != previous_value) continue;
    SetSoftLimit(id, *limit, tag);
    AppendChildren(id, pending_ids);
  }
}

}  // namespace

void TagLockHolder(ThreadId process_id) {
  const std::optional<rlimit> limit = ReadLockLimit(process_id);
  if (!limit || (limit->rlim_cur != RLIM_INFINITY && !IsTag(limit->rlim_cur))) return;
  const uint64_t tag = (kTagPrefix << kTimeBitCount | ReadBootTicks()) << kProcessIdBitCount |
                       std::to_underlying(process_id);
  SetSoftLimit(process_id, *limit, tag);
  if (!IsTag(limit->rlim_cur) || GetTaggedId(limit->rlim_cur) != process_id) {
    TagDescendants(process_id, limit->rlim_cur, tag);
  }
}

std::optional<ThreadId> FindTaggedHolder(ThreadId process_id) {
  const std::optional<rlimit> limit = ReadLockLimit(process_id);
  if (!limit || !IsTag(limit->rlim_cur)) return std::nullopt;
  const ThreadId holder_id = GetTaggedId(limit->rlim_cur);
  const uint64_t ticks = (limit->rlim_cur >> kProcessIdBitCount) % (uint64_t{1} << kTimeBitCount);
  const std::optional<ThreadStat> holder = ParseThreadStat(ReadThreadFile(holder_id, "stat"));
  if (!holder || holder->start_ticks > ticks) return std::nullopt;
  return holder_id;
}

}  // namespace wutong::fuse
