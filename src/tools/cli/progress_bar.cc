#include "cli/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace wutong::cli {

ProgressBar::ProgressBar(std::string label, std::string unit)
    : label_(std::move(label)),
      unit_(std::move(unit)),
      is_enabled_(isatty(STDERR_FILENO) != 0),
      start_time_(std::chrono::steady_clock::now()) {}

void ProgressBar::Update(uint64_t count, uint64_t total_count) {
  if (!is_enabled_) return;
  const TimePoint now = std::chrono::steady_clock::now();
  if (is_visible_ && now < draw_time_ + 100ms) return;
  draw_time_ = now;
  is_visible_ = true;
  std::string line = total_count == 0
                         ? fmt::format("{} {}", count, unit_)
                         : fmt::format("{} {}/{} {}", FormatFractionBar(1.0 * count / total_count),
                                       count, total_count, unit_);
  if (const double seconds = (now - start_time_) / 1.0s; seconds >= 1 && count > 0) {
    line += fmt::format(", {:.1f}/s", count / seconds);
    if (total_count > count) {
      line += fmt::format(", {} left", FormatSeconds(seconds * (total_count - count) / count));
    }
  }
  // Wrapping is off meanwhile, since a carriage return reaches only the last row of a wrapped line.
  // The cursor returns to the start, so that a message of another thread overwrites the bar.
  fmt::print(stderr, "\x1b[K\x1b[?7l{} {}\x1b[?7h\r", label_, line);
}

void ProgressBar::Erase() {
  if (std::exchange(is_visible_, false)) fmt::print(stderr, "\x1b[K");
}

std::string FormatFractionBar(double fraction) {
  constexpr int kWidth = 20;
  const int percent = std::clamp(fraction, 0.0, 1.0) * 100;
  return fmt::format("[{:-<{}}] {:>3}%", std::string(percent * kWidth / 100, '#'), kWidth, percent);
}

std::string FormatSeconds(uint64_t seconds) {
  if (seconds < 60) return fmt::format("{} s", seconds);
  if (seconds < 3600) return fmt::format("{} min {} s", seconds / 60, seconds % 60);
  return fmt::format("{} h {} min", seconds / 3600, seconds / 60 % 60);
}

}  // namespace wutong::cli
