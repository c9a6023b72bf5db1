#include "real_runtime/poll_policy.h"

#include <fcntl.h>

#include <array>
#include <charconv>

#include "real_runtime/priority_governor.h"

namespace wutong::real_runtime {
namespace {

constexpr Duration kLoadCheckInterval = 5ms;
constexpr double kSampleWeight = 1.0 / 8;
constexpr double kMinShortPeriodFraction = 0.5;

}  // namespace

PollPolicy::PollPolicy(Duration max_poll_duration)
    : max_poll_duration_(max_poll_duration),
      load_average_file_(open("/proc/loadavg", O_RDONLY | O_CLOEXEC)),
      cpu_count_(CountAllowedCpus()) {}

Duration PollPolicy::ChoosePollDuration(TimePoint now) {
  if (short_period_fraction_ < kMinShortPeriodFraction) return 0ns;
  if (now >= next_load_check_time_) {
    next_load_check_time_ = now + kLoadCheckInterval;
    has_idle_cpu_ = HasIdleCpu();
  }
  return has_idle_cpu_ ? max_poll_duration_ : 0ns;
}

void PollPolicy::RecordIdlePeriod(Duration duration) {
  const double sample = duration < max_poll_duration_ ? 1 : 0;
  short_period_fraction_ += kSampleWeight * (sample - short_period_fraction_);
}

bool PollPolicy::HasIdleCpu() const {
  // The fourth field is "runnable/total": the current thread counts, not an average.
  std::array<char, 128> bytes;
  const ssize_t size = pread(load_average_file_.Get(), bytes.data(), bytes.size(), 0);
  if (size <= 0) return false;
  std::string_view text(bytes.data(), size);
  text = text.substr(0, text.find('/'));
  text.remove_prefix(text.rfind(' ') + 1);
  int runnable_count = cpu_count_;
  std::from_chars(text.begin(), text.end(), runnable_count);
  return runnable_count < cpu_count_;
}

}  // namespace wutong::real_runtime
