#include "fuse/process_status.h"

#include <fmt/core.h>

#include <charconv>
#include <csignal>
#include <fstream>
#include <string>

namespace wutong {
namespace {

constexpr uint64_t GetSignalBit(int signal) { return uint64_t{1} << (signal - 1); }

constexpr uint64_t kNonFatalSignals =
    GetSignalBit(SIGCHLD) | GetSignalBit(SIGCONT) | GetSignalBit(SIGSTOP) | GetSignalBit(SIGTSTP) |
    GetSignalBit(SIGTTIN) | GetSignalBit(SIGTTOU) | GetSignalBit(SIGURG) | GetSignalBit(SIGWINCH);

std::string ReadStatus(uint32_t thread_id) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/status", thread_id)), status, '\0');
  return status;
}

uint64_t ParseMask(std::string_view status, std::string_view field) {
  const std::string prefix = fmt::format("\n{}:\t", field);
  const size_t position = status.find(prefix);
  if (position == std::string_view::npos) return 0;
  uint64_t mask = 0;
  std::from_chars(status.begin() + position + prefix.size(), status.end(), mask, 16);
  return mask;
}

}  // namespace

bool HasFatalSignal(std::string_view status) {
  const uint64_t pending = ParseMask(status, "SigPnd") | ParseMask(status, "ShdPnd");
  const uint64_t harmless = ParseMask(status, "SigBlk") | ParseMask(status, "SigIgn") |
                            ParseMask(status, "SigCgt") | kNonFatalSignals;
  return (pending & ~harmless) != 0;
}

bool IsThreadBeingKilled(uint32_t thread_id) { return HasFatalSignal(ReadStatus(thread_id)); }

}  // namespace wutong
