#pragma once

#include <string>

#include "runtime/event_loop.h"

namespace wutong::cli {

// Shows the count, rate and time left of long work, on one line of standard error. It prints
// nothing unless that is a terminal. Destruction erases the line.
class ProgressBar {
 public:
  // For example "scanning" and "groups".
  ProgressBar(std::string label, std::string unit);
  ProgressBar(const ProgressBar&) = delete;
  ~ProgressBar() { Erase(); }

  // `total_count` is 0 if it is unknown. Redraws at most ten times a second.
  void Update(uint64_t count, uint64_t total_count);
  // Call it before printing anything else. The next Update draws the line again.
  void Erase();

 private:
  std::string label_;
  std::string unit_;
  bool is_enabled_;
  bool is_visible_ = false;
  TimePoint start_time_;
  TimePoint draw_time_;
};

// Returns "[#####---------------]  25%" for a `fraction` of 0.25.
std::string FormatFractionBar(double fraction);
// Returns "45 s", "3 min 20 s" or "2 h 5 min".
std::string FormatSeconds(uint64_t seconds);

}  // namespace wutong::cli
