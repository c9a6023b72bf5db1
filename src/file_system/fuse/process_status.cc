#include "fuse/process_status.h"

#include <fmt/core.h>
#include <sys/wait.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>

namespace wutong::fuse {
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

// A directory of a process that exits ends early.
std::vector<uint32_t> ListNumericNames(const std::filesystem::path& directory,
                                       size_t max_count = SIZE_MAX) {
  std::vector<uint32_t> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end;
       entry != end && numbers.size() < max_count; entry.increment(error)) {
    const std::string name = entry->path().filename();
    uint32_t number = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), number).ec == std::errc()) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

// Returns 0 if `text` lacks the field.
uint64_t ParseField(std::string_view text, std::string_view field, int base) {
  const std::string prefix = fmt::format("\n{}:\t", field);
  const size_t position = text.find(prefix);
  if (position == std::string_view::npos) return 0;
  uint64_t value = 0;
  std::from_chars(text.begin() + position + prefix.size(), text.end(), value, base);
  return value;
}

// Returns those of `inode_numbers` that the thread may have open. Following the links in
// /proc/PID/fd instead could block on the file system of each file.
std::set<uint64_t> SelectOpenFiles(uint32_t thread_id, const std::set<uint64_t>& inode_numbers) {
  constexpr size_t kMaxCheckedCount = 256;  // Each takes about 15 us.
  const std::vector<uint32_t> descriptors =
      ListNumericNames(fmt::format("/proc/{}/fdinfo", thread_id), kMaxCheckedCount);
  if (descriptors.size() == kMaxCheckedCount) return inode_numbers;
  std::set<uint64_t> open_numbers;
  for (const uint32_t fd : descriptors) {
    const uint64_t number =
        ParseField(ReadProcessFile(thread_id, fmt::format("fdinfo/{}", fd)), "ino", 10);
    if (inode_numbers.contains(number)) open_numbers.insert(number);
  }
  return open_numbers;
}

uint64_t ParseMask(std::string_view status, std::string_view field) {
  return ParseField(status, field, 16);
}

}  // namespace

bool ThreadProgress::HasRun(const ThreadState& state) {
  constexpr Duration kMaxSectionCpuTime = 500us;
  if (state.activity != ThreadActivity::kRunnable) return true;
  if (!first_cpu_time_) first_cpu_time_ = state.cpu_time;
  return state.cpu_time - *first_cpu_time_ >= kMaxSectionCpuTime;
}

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

ThreadState ReadThreadState(uint32_t thread_id) {
  const std::string status = ReadProcessFile(thread_id, "status");
  if (status.empty()) return {ThreadActivity::kAbsent};
  if (status.contains("\nState:\tD")) {
    // Such as folio_wait_bit_common, or wait_on_page_bit_common before Linux 5.16.
    const std::string function = ReadProcessFile(thread_id, "wchan");
    if (function.contains("folio") || function.contains("page"))
      return {ThreadActivity::kWaitingForPage};
    // The thread has woken up since, or the kernel has no symbols.
    if (function == "0" && !ReadProcessFile(thread_id, "status").contains("\nState:\tD"))
      return ReadThreadState(thread_id);
    return {ThreadActivity::kBlocked};
  }
  if (!status.contains("\nState:\tR")) return {ThreadActivity::kSleeping};
  const std::string statistics = ReadProcessFile(thread_id, "schedstat");
  int64_t nanoseconds = 0;
  std::from_chars(statistics.data(), statistics.data() + statistics.size(), nanoseconds);
  return {ThreadActivity::kRunnable, Duration(nanoseconds)};
}

ThreadsByInode ListActiveThreadsWithFiles(const std::set<uint64_t>& inode_numbers) {
  const auto is_inactive = [](uint32_t thread_id) {
    const ThreadActivity activity = ReadThreadState(thread_id).activity;
    return activity == ThreadActivity::kSleeping || activity == ThreadActivity::kAbsent;
  };
  ThreadsByInode result;
  for (const uint32_t process_id : ListNumericNames("/proc")) {
    std::vector<uint32_t> threads = ListNumericNames(fmt::format("/proc/{}/task", process_id));
    std::erase_if(threads, is_inactive);
    if (threads.empty()) continue;
    for (const uint64_t number : SelectOpenFiles(threads.front(), inode_numbers)) {
      std::ranges::copy(threads, std::back_inserter(result[number]));
    }
  }
  return result;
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

}  // namespace wutong::fuse
