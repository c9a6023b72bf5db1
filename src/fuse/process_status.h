#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "runtime/event_loop.h"

namespace wutong {

// Returns whether `status`, the text of /proc/PID/status, shows a pending signal that terminates
// the thread.
bool HasFatalSignal(std::string_view status);
// Returns whether `stat`, the text of /proc/PID/stat, shows a thread that is exiting because of a
// signal. It closes its files then, and the signal may no longer be pending.
bool IsExitingBySignal(std::string_view stat);
bool IsThreadBeingKilled(uint32_t thread_id);
// Returns the CPU time that a runnable thread has used, or nullopt if it sleeps or is not visible.
std::optional<Duration> ReadRunnableTime(uint32_t thread_id);
// Returns nullopt if the thread is not visible in /proc.
std::optional<std::vector<uint32_t>> ReadSupplementaryGroups(uint32_t thread_id);

}  // namespace wutong
