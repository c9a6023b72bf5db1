#include "sim/history.h"

#include <fmt/ranges.h>

#include <array>
#include <cstring>

namespace wutong::sim {
namespace {

constexpr auto kTypeNames = std::to_array<std::string_view>(
    {"lookup",   "list",     "create",   "mkdir",    "link",       "unlink",          "rmdir",
     "rename",   "getattr",  "chmod",    "truncate", "open",       "open_truncating", "read",
     "write",    "append",   "flush",    "close",    "punch_hole", "extend",          "symlink",
     "readlink", "setxattr", "getxattr", "crash"});

std::string DescribeInstant(const Instant& instant) {
  return fmt::format("{:.6f} (incarnation {})", instant.time / 1.0s, instant.incarnation);
}

}  // namespace

std::string DescribeOperation(const Operation& operation) {
  std::string text =
      fmt::format("node {} {}", operation.node, kTypeNames.at(std::to_underlying(operation.type)));
  for (const Name& name : {operation.name, operation.target}) {
    if (name.parent != 0) text += fmt::format(" {:#x}/{}", name.parent, name.name);
  }
  if (operation.type == OperationType::kRename) {
    text += fmt::format(" rename_mode={} replaced={:#x}", std::to_underlying(operation.rename_mode),
                        operation.replaced_inode);
  }
  text += fmt::format(" inode={:#x}", operation.inode);
  if (operation.open_index != 0) text += fmt::format(" open_index={}", operation.open_index);
  if (operation.type == OperationType::kSetMode) text += fmt::format(" mode={:o}", operation.mode);
  if (operation.first_slot) text += fmt::format(" slot={}", *operation.first_slot);
  if (!operation.values.empty()) text += fmt::format(" values={}", operation.values);
  if (operation.attributes) {
    text += fmt::format(" observed_mode={:o} slot_count={}", operation.attributes->mode,
                        operation.attributes->slot_count);
  }
  for (const auto& [name, inode] : operation.entries) text += fmt::format(" {}={:#x}", name, inode);
  if (operation.is_cached) text += " cached";
  if (operation.error != 0) {
    text += fmt::format(" {} {}", strerrorname_np(operation.error), operation.error_message);
  }
  return fmt::format("[{} to {}] {}", DescribeInstant(operation.start),
                     operation.end ? DescribeInstant(*operation.end) : "no reply", text);
}

}  // namespace wutong::sim
