// One parser for each file of /proc/TID that has several fields. See proc(5). Each accepts the
// empty text of a file that could not be read. mount_table.h has the parser of "mountinfo".
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace wutong::fuse {

// The file "status". Does not own `text`.
class ThreadStatus {
 public:
  explicit ThreadStatus(std::string_view text) : text_(text) {}

  // The next three return 0, or no numbers, if the text lacks the field.
  char GetState() const;
  uint64_t GetMask(std::string_view field) const;
  std::vector<uint32_t> GetNumbers(std::string_view field) const;
  // Only kernel threads and exiting threads have none.
  bool HasAddressSpace() const { return !FindField("VmSize").empty(); }
  // Whether execve(2) has replaced the address space, and has not loaded the program yet. Reads of
  // "wchan", "stack" and "syscall" block meanwhile.
  bool IsLoadingProgram() const { return FindField("VmExe").ends_with(" 0 kB"); }

 private:
  std::string_view FindField(std::string_view field) const;

  std::string_view text_;
};

// The file "stat".
struct ThreadStat {
  bool is_exiting = false;
  int exit_code = 0;         // As from waitpid(2).
  uint64_t start_ticks = 0;  // Since the boot, in units of _SC_CLK_TCK.
};
// Returns nullopt if `text` is incomplete.
std::optional<ThreadStat> ParseThreadStat(std::string_view text);

// A line of the file "maps".
struct Mapping {
  uint64_t first_address = 0;
  uint64_t end_address = 0;
  bool is_writable = false;
  bool is_shared = false;
  uint64_t device = 0;         // st_dev.
  uint64_t serial_number = 0;  // st_ino.
};
std::vector<Mapping> ParseMappings(std::string_view text);

// The file "syscall".
struct CallRegisters {
  int number = -1;  // -1 outside of a system call.
  std::array<uint64_t, 6> arguments{};
  // These two are 0 outside of a system call.
  uint64_t stack_pointer = 0;
  uint64_t program_counter = 0;
};
// Returns nullopt if the thread is runnable.
std::optional<CallRegisters> ParseCallRegisters(std::string_view text);

// A file of "fdinfo".
struct DescriptorInfo {
  uint64_t offset = 0;
  uint32_t open_flags = 0;
};
// Returns nullopt if `text` is incomplete.
std::optional<DescriptorInfo> ParseDescriptorInfo(std::string_view text);

}  // namespace wutong::fuse
