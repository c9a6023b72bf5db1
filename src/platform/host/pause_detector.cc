#include "host/pause_detector.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>

#include <array>
#include <ctime>
#include <memory>

#include "base/log.h"
#include "host/files.h"

namespace wutong::host {
namespace {

// Less than the drift margin of a lease, and more than NTP slews in one heartbeat interval.
constexpr Duration kMinPause = 50ms;
// Reading the PTP clock is one hypercall, and reading the RTC is a dozen exits to the emulator.
constexpr Duration kReadInterval = 1ms;
constexpr Duration kRtcReadInterval = 20ms;
constexpr char kRtcPath[] = "/sys/class/rtc/rtc0/since_epoch";

std::optional<Duration> ReadClock(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::optional<Duration> ReadSeconds(int descriptor) {
  std::array<char, 32> text{};
  int64_t seconds = 0;
  if (pread(descriptor, text.data(), text.size() - 1, 0) < 0 ||
      !absl::SimpleAtoi(text.data(), &seconds)) {
    return std::nullopt;
  }
  return std::chrono::seconds(seconds);
}

std::shared_ptr<real_runtime::OwnedDescriptor> OpenForReading(const Path& path) {
  return std::make_shared<real_runtime::OwnedDescriptor>(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

std::optional<ReferenceClock> OpenHypervisorClock() {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/class/ptp", error)) {
    const std::string name = ReadWholeFile(entry.path() / "clock_name").value_or("");
    if (name != "KVM virtual PTP\n" && name != "ptp_vmw\n" && name != "hyperv\n") continue;
    const Path path = "/dev" / entry.path().filename();
    const auto device = OpenForReading(path);
    if (!device->IsValid()) continue;
    // FD_TO_CLOCKID of clock_getres(2).
    const auto clock = static_cast<clockid_t>((~static_cast<unsigned>(device->Get()) << 3) | 3);
    return ReferenceClock{path, 0s, kReadInterval, [device, clock] { return ReadClock(clock); }};
  }
  return std::nullopt;
}

bool IsGuest() { return ReadWholeFile("/proc/cpuinfo").value_or("").contains(" hypervisor"); }

}  // namespace

bool IsGuestWithoutHypervisorClock() { return IsGuest() && !OpenHypervisorClock(); }

ReferenceClock OpenReferenceClock() {
  if (std::optional<ReferenceClock> clock = OpenHypervisorClock()) return *std::move(clock);
  if (const auto rtc = OpenForReading(kRtcPath); ReadSeconds(rtc->Get()) && IsGuest()) {
    return {kRtcPath, 1s, kRtcReadInterval, [rtc] { return ReadSeconds(rtc->Get()); }};
  }
  return {"CLOCK_REALTIME", 0s, kReadInterval, [] { return ReadClock(CLOCK_REALTIME); }};
}

Duration PauseDetector::GetPausedTime() {
  const TimePoint start_time = get_local_time_();
  if (start_time < next_read_time_) return paused_time_;
  next_read_time_ = start_time + reference_.min_read_interval;
  const std::optional<Duration> reference_time = reference_.read_time();
  if (!reference_time) return paused_time_;
  if (last_reference_time_) {
    const Duration elapsed = *reference_time - *last_reference_time_;
    const Duration missing = elapsed - (get_local_time_() - last_local_time_);
    if (missing > reference_.resolution + kMinPause) {
      Log(LogLevel::kWarning, "{} has gained {} ms on the local clock; shortening the lease",
          reference_.name, missing / 1ms);
      paused_time_ += elapsed + reference_.resolution;
    }
  }
  last_local_time_ = start_time;
  last_reference_time_ = reference_time;
  return paused_time_;
}

}  // namespace wutong::host
