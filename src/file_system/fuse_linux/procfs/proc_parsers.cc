#include "fuse_linux/procfs/proc_parsers.h"

#include <fmt/core.h>
#include <sys/sysmacros.h>

#include <charconv>
#include <iterator>
#include <sstream>

namespace wutong::fuse {

// "Name" is the first field, and the kernel escapes its line breaks.
std::string_view ThreadStatus::FindField(std::string_view field) const {
  const std::string prefix = fmt::format("\n{}:\t", field);
  const size_t position = text_.find(prefix);
  if (position == std::string_view::npos) return {};
  const std::string_view rest = text_.substr(position + prefix.size());
  return rest.substr(0, rest.find('\n'));
}

char ThreadStatus::GetState() const {
  const std::string_view state = FindField("State");
  return state.empty() ? '\0' : state.front();
}

uint64_t ThreadStatus::GetMask(std::string_view field) const {
  const std::string_view digits = FindField(field);
  uint64_t mask = 0;
  std::from_chars(digits.begin(), digits.end(), mask, 16);
  return mask;
}

std::vector<uint32_t> ThreadStatus::GetNumbers(std::string_view field) const {
  std::istringstream numbers{std::string(FindField(field))};
  return {std::istream_iterator<uint32_t>(numbers), std::istream_iterator<uint32_t>()};
}

std::optional<ThreadStat> ParseThreadStat(std::string_view text) {
  // Field numbers of proc_pid_stat(5), and the kernel's PF_EXITING.
  constexpr int kNameField = 2;
  constexpr int kFlagsField = 9;
  constexpr int kStartTimeField = 22;
  constexpr int kExitCodeField = 52;
  constexpr uint64_t kExitingFlag = 0x4;
  // The name can have spaces and parentheses.
  std::istringstream fields{std::string(text.substr(text.rfind(')') + 1))};
  std::string ignored;
  uint64_t flags = 0;
  uint64_t start_ticks = 0;
  int exit_code = 0;
  for (int number = kNameField + 1; number < kFlagsField; ++number) fields >> ignored;
  fields >> flags;
  for (int number = kFlagsField + 1; number < kStartTimeField; ++number) fields >> ignored;
  fields >> start_ticks;
  for (int number = kStartTimeField + 1; number < kExitCodeField; ++number) fields >> ignored;
  if (!(fields >> exit_code)) return std::nullopt;
  return ThreadStat{.is_exiting = (flags & kExitingFlag) != 0,
                    .exit_code = exit_code,
                    .start_ticks = start_ticks};
}

// Each line is "BEGIN-END rw-s OFFSET MAJOR:MINOR INODE PATH".
std::vector<Mapping> ParseMappings(std::string_view text) {
  std::vector<Mapping> mappings;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    Mapping& mapping = mappings.emplace_back();
    std::string permissions;
    uint64_t file_offset = 0;
    uint32_t major_number = 0;
    uint32_t minor_number = 0;
    char separator = 0;
    std::istringstream(line) >> std::hex >> mapping.first_address >> separator >>
        mapping.end_address >> permissions >> file_offset >> major_number >> separator >>
        minor_number >> std::dec >> mapping.serial_number;
    mapping.is_writable = permissions.contains('w');
    mapping.is_shared = permissions.contains('s');
    mapping.device = makedev(major_number, minor_number);
  }
  return mappings;
}

std::optional<CallRegisters> ParseCallRegisters(std::string_view text) {
  if (text.starts_with("running")) return std::nullopt;
  CallRegisters registers;
  std::istringstream fields{std::string(text)};
  fields >> registers.number >> std::hex;
  if (registers.number < 0) return registers;
  for (uint64_t& argument : registers.arguments) fields >> argument;
  fields >> registers.stack_pointer >> registers.program_counter;
  return registers;
}

// The text starts with "pos: OFFSET flags: OCTAL".
std::optional<DescriptorInfo> ParseDescriptorInfo(std::string_view text) {
  DescriptorInfo info;
  std::string label;
  std::istringstream fields{std::string(text)};
  if (!(fields >> label >> info.offset >> label >> std::oct >> info.open_flags))
    return std::nullopt;
  return info;
}

}  // namespace wutong::fuse
