#include "real_runtime/priority_governor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <array>
#include <charconv>
#include <future>
#include <ranges>

#include "base/log.h"

namespace wutong::real_runtime {
namespace {

constexpr int kLoopPriority = 1;
constexpr int kGovernorPriority = 2;
// The kernel counts a wait for a CPU at its end, which for one of normal priority is the promotion.
constexpr Duration kPromotionDelay = 1ms;
constexpr size_t kMaxCpuLineSize = 256;

// Returns whether the kernel has accepted the change.
bool SetRealTime(pid_t thread_id, bool is_real_time) {
  const sched_param parameters{is_real_time ? kLoopPriority : 0};
  const auto set_policy = [&](int policy) {
    return sched_setscheduler(thread_id, policy, &parameters) == 0;
  };
  if (is_real_time) return set_policy(SCHED_RR | SCHED_RESET_ON_FORK);
  // The flag resets the nice value of new threads too, but clearing it needs CAP_SYS_NICE.
  return set_policy(SCHED_OTHER) || set_policy(SCHED_OTHER | SCHED_RESET_ON_FORK);
}

// Parses the first numbers of `text`, which spaces separate.
template <size_t kCount>
std::array<int64_t, kCount> ParseNumbers(std::string_view text) {
  std::array<int64_t, kCount> numbers{};
  for (int64_t& number : numbers) {
    text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
    text.remove_prefix(std::from_chars(text.begin(), text.end(), number).ptr - text.begin());
  }
  return numbers;
}

std::string_view ReadText(const OwnedDescriptor& file, std::span<char> buffer) {
  const ssize_t size = pread(file.Get(), buffer.data(), buffer.size(), 0);
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

}  // namespace

int CountAllowedCpus() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : get_nprocs();
}

void InheritNiceValue(pid_t process_id) {
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, process_id));
}

void FollowLoopPriority(bool is_real_time) {
  thread_local std::optional<bool> was_real_time;
  if (!was_real_time) InheritNiceValue();
  if (std::exchange(was_real_time, is_real_time).value_or(false) != is_real_time) {
    SetRealTime(0, is_real_time);
  }
}

Result<std::unique_ptr<PriorityGovernor>> PriorityGovernor::Start() {
  std::unique_ptr<PriorityGovernor> governor(new PriorityGovernor());
  if (!governor->thread_statistics_ || !governor->machine_statistics_) {
    return MakeErrnoError(ErrorCode::kIo, "cannot open /proc/stat and /proc/thread-self/schedstat");
  }
  // The thread promotes nothing until it has its own priority.
  std::promise<int> started;
  std::future<int> outcome = started.get_future();
  governor->thread_ = std::jthread(
      [started = std::move(started), &self = *governor](const std::stop_token& stop) mutable {
        pthread_setname_np(pthread_self(), "wutong-priority");
        const sched_param parameters{kGovernorPriority};
        const int error_number = pthread_setschedparam(pthread_self(), SCHED_FIFO, &parameters);
        started.set_value(error_number);
        if (error_number == 0) self.Run(stop);
      });
  if (const int error_number = outcome.get(); error_number != 0) {
    return MakeErrnoError(ErrorCode::kIo, "real-time priority is refused", error_number);
  }
  return governor;
}

PriorityGovernor::PriorityGovernor()
    : thread_statistics_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      machine_statistics_(open("/proc/stat", O_RDONLY | O_CLOEXEC)),
      text_((get_nprocs_conf() + 1) * kMaxCpuLineSize, '\0') {
  CHECK(pthread_getcpuclockid(pthread_self(), &cpu_clock_) == 0);
}

PriorityGovernor::~PriorityGovernor() = default;

void PriorityGovernor::Run(const std::stop_token& stop) {
  PriorityPolicy policy(CountAllowedCpus());
  // A condition variable would spin while the process's clock lags the kernel's, as with
  // libfaketime, and this thread has no bound on its CPU time. The timeout of poll(2) is relative.
  const OwnedDescriptor stop_event(eventfd(0, EFD_CLOEXEC));
  const std::stop_callback on_stop(stop, [&stop_event] { eventfd_write(stop_event.Get(), 1); });
  for (pollfd stopped{.fd = stop_event.Get(), .events = POLLIN}; !stop.stop_requested();
       poll(&stopped, 1,
            static_cast<int>(
                std::chrono::ceil<std::chrono::milliseconds>(policy.GetInterval()).count()))) {
    policy.RecordThreadTimes(std::chrono::steady_clock::now(), ReadThreadTimes(IsRealTime()));
    if (policy.NeedsCpuTicks()) policy.RecordCpuTicks(ReadCpuTicks());
    if (policy.IsRealTime() == IsRealTime()) continue;
    // A refused change is repeated after the next interval.
    if (SetRealTime(thread_id_, policy.IsRealTime())) is_real_time_ = policy.IsRealTime();
    if (!IsRealTime()) continue;
    std::this_thread::sleep_for(kPromotionDelay);
    policy.RecordPromotion(ReadThreadTimes(/*includes_run_queue=*/true).run_queue_time);
  }
  if (is_real_time_.exchange(false)) SetRealTime(thread_id_, false);
}

// The CPU time of "schedstat" omits the thread's current tick.
ThreadTimes PriorityGovernor::ReadThreadTimes(bool includes_run_queue) const {
  ThreadTimes times{ReadClock(cpu_clock_)};
  if (std::array<char, 64> buffer{}; includes_run_queue) {
    times.run_queue_time = Duration(ParseNumbers<2>(ReadText(thread_statistics_, buffer))[1]);
  }
  return times;
}

CpuTicks PriorityGovernor::ReadCpuTicks() {
  constexpr std::string_view kPrefix = "cpu";
  cpu_set_t cpus;
  CpuTicks ticks;
  if (sched_getaffinity(thread_id_, sizeof(cpus), &cpus) != 0) return ticks;
  const std::string_view text = ReadText(machine_statistics_, text_);
  // The first line has the sums.
  for (const auto range : std::views::split(text, '\n') | std::views::drop(1)) {
    const std::string_view line(range);
    if (!line.starts_with(kPrefix)) break;
    const auto [cpu, user, nice, system, idle, io_wait, interrupts, soft_interrupts] =
        ParseNumbers<8>(line.substr(kPrefix.size()));
    if (!CPU_ISSET(cpu, &cpus)) continue;
    ticks.idle_count += idle + io_wait;
    ticks.total_count += user + nice + system + idle + io_wait + interrupts + soft_interrupts;
  }
  return ticks;
}

}  // namespace wutong::real_runtime
