#include "fuse/process_status.h"

#include <fmt/core.h>
#include <sys/wait.h>

#include <charconv>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>

namespace wutong {
namespace {

constexpr uint64_t GetSignalBit(int signal) { return uint64_t{1} << (signal - 1); }

constexpr uint64_t kNonFatalSignals =
    GetSignalBit(SIGCHLD) | GetSignalBit(SIGCONT) | GetSignalBit(SIGSTOP) | GetSignalBit(SIGTSTP) |
    GetSignalBit(SIGTTIN) | GetSignalBit(SIGTTOU) | GetSignalBit(SIGURG) | GetSignalBit(SIGWINCH);

// Field numbers of proc_pid_stat(5), and the kernel's PF_EXITING.
constexpr size_t kFirstFieldAfterName = 3;
constexpr size_t kFlagsField = 9;
constexpr size_t kExitCodeField = 52;
constexpr uint64_t kExitingFlag = 0x4;

std::string ReadProcessFile(uint32_t thread_id, std::string_view name) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", thread_id, name)), text, '\0');
  return text;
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

bool IsExitingBySignal(std::string_view stat) {
  std::istringstream fields{std::string(stat.substr(stat.rfind(')') + 1))};
  uint64_t flags = 0;
  int exit_code = 0;
  std::string field;
  for (size_t number = kFirstFieldAfterName; fields >> field; ++number) {
    const char* const end = field.data() + field.size();
    if (number == kFlagsField) std::from_chars(field.data(), end, flags);
    if (number == kExitCodeField) std::from_chars(field.data(), end, exit_code);
  }
  return (flags & kExitingFlag) != 0 && WIFSIGNALED(exit_code);
}

bool IsThreadBeingKilled(uint32_t thread_id) {
  return HasFatalSignal(ReadProcessFile(thread_id, "status")) ||
         IsExitingBySignal(ReadProcessFile(thread_id, "stat"));
}

std::optional<Duration> ReadRunnableTime(uint32_t thread_id) {
  if (!ReadProcessFile(thread_id, "status").contains("\nState:\tR")) return std::nullopt;
  const std::string statistics = ReadProcessFile(thread_id, "schedstat");
  int64_t nanoseconds = 0;
  std::from_chars(statistics.data(), statistics.data() + statistics.size(), nanoseconds);
  return Duration(nanoseconds);
}

std::optional<std::vector<uint32_t>> ReadSupplementaryGroups(uint32_t thread_id) {
  constexpr std::string_view kPrefix = "\nGroups:";
  const std::string status = ReadProcessFile(thread_id, "status");
  const size_t position = status.find(kPrefix);
  if (position == std::string::npos) return std::nullopt;
  // The list ends at the name of the next field, which is not a number.
  std::istringstream fields(status.substr(position + kPrefix.size()));
  return std::vector<uint32_t>(std::istream_iterator<uint32_t>(fields), {});
}

}  // namespace wutong
