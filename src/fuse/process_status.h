#pragma once

#include <cstdint>
#include <string_view>

namespace wutong {

// Returns whether `status`, the text of /proc/PID/status, shows a pending signal that terminates
// the thread.
bool HasFatalSignal(std::string_view status);
bool IsThreadBeingKilled(uint32_t thread_id);

}  // namespace wutong
