#include "fuse_linux/mounts/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <fstream>
#include <sstream>
#include <vector>

#include "fuse_linux/procfs/proc_reader.h"
#include "host/files.h"

namespace wutong::fuse {
namespace {

// The mount table escapes white space and backslashes in octal.
std::string UnescapeMountField(const std::string& field) {
  std::string text;
  absl::CUnescape(field, &text);
  return text;
}

struct TableRow {
  std::string id;
  std::string parent_id;
  std::filesystem::path mount_point;
  HostMount mount;
};

// By parent id, and then by mount point. Mounts whose parent is not in the table have an empty one.
using MountTree = std::map<std::string, std::map<std::filesystem::path, TableRow>>;

std::string IdentifyCoveredDirectory(const TableRow& row, const TableRow& parent) {
  const std::filesystem::path relative_path =
      row.mount_point.lexically_relative(parent.mount_point);
  return parent.mount.device + (parent.mount.root / relative_path / "").lexically_normal().native();
}

MountTree ParseMountTree(std::istream& mount_info) {
  std::vector<TableRow> rows;
  std::map<std::string, size_t> ids;
  for (std::string line; std::getline(mount_info, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const auto separator = std::ranges::find(fields, "-");
    if (separator - fields.begin() < 6 || fields.end() - separator < 4) continue;
    ids[fields[0]] = rows.size();
    rows.push_back({fields[0],
                    fields[1],
                    UnescapeMountField(fields[4]),
                    {.device = fields[2],
                     .root = UnescapeMountField(fields[3]),
                     .type = separator[1],
                     .source = UnescapeMountField(separator[2]),
                     .is_read_only = fields[5].starts_with("ro"),
                     .forbids_execution = fields[5].contains(",noexec"),
                     .allows_other_users = separator[3].contains(",allow_other"),
                     .row_index = rows.size(),
                     .has_propagation = fields[6].contains(':')}});
  }
  MountTree tree;
  for (TableRow& row : rows) {
    const bool has_parent = row.parent_id != row.id && ids.contains(row.parent_id);
    if (has_parent) {
      const TableRow& parent = rows[ids.at(row.parent_id)];
      row.mount.has_private_parent = !parent.mount.has_propagation;
      row.mount.covered_directory = IdentifyCoveredDirectory(row, parent);
    }
    tree[has_parent ? row.parent_id : ""][row.mount_point] = row;
  }
  return tree;
}

void AddReachableChildren(const MountTree& tree, const std::string& parent_id,
                          MountStacks& stacks) {
  const auto children = tree.find(parent_id);
  if (children == tree.end()) return;
  // A mount covers its siblings below its mount point, which directly follow it in this order.
  const std::filesystem::path* covered_path = nullptr;
  for (const auto& [path, row] : children->second) {
    if (covered_path != nullptr && host::IsPathWithin(path, *covered_path)) continue;
    // A lookup starts at the process's root, and does not enter a mount on top of it.
    if (path == "/" && !parent_id.empty()) continue;
    covered_path = &path;
    stacks[path].push_back(row.mount);
    AddReachableChildren(tree, row.id, stacks);
  }
}

MountStacks ParseMountStacks(std::istream& mount_info) {
  MountStacks stacks;
  AddReachableChildren(ParseMountTree(mount_info), "", stacks);
  return stacks;
}

// The Wutong mounts that are stacked at `mount_point` above any other, from the lowest.
std::vector<std::string> ListMountDevices(std::istream& mount_info,
                                          const std::filesystem::path& mount_point) {
  MountStacks stacks = ParseMountStacks(mount_info);
  std::vector<std::string> devices;
  for (const HostMount& mount : stacks[mount_point]) {
    devices.push_back(mount.device);
    if (!mount.IsWutong()) devices.clear();
  }
  return devices;
}

}  // namespace

MountStacks ReadMountStacks(const std::filesystem::path& process_directory) {
  std::ifstream mount_info(process_directory / "mountinfo");
  return ParseMountStacks(mount_info);
}

MountStacks ReadMountStacks() { return ReadMountStacks(GetOwnProcessPath()); }

size_t CountStackedMounts(const std::filesystem::path& mount_point) {
  std::ifstream mount_info(GetOwnProcessPath("mountinfo"));
  return ListMountDevices(mount_info, mount_point).size();
}

std::optional<std::string> FindMountDevice(std::istream& mount_info,
                                           const std::filesystem::path& mount_point) {
  const std::vector<std::string> devices = ListMountDevices(mount_info, mount_point);
  return devices.empty() ? std::nullopt : std::optional(devices.back());
}

std::optional<std::string> FindMountDevice(const std::filesystem::path& mount_point) {
  std::ifstream mount_info(GetOwnProcessPath("mountinfo"));
  return FindMountDevice(mount_info, mount_point);
}

// realpath(3) uses only readlink(2) on the last component, unless a slash follows it.
std::filesystem::path ResolveMountPoint(const std::filesystem::path& mount_point) {
  const std::filesystem::path path =
      mount_point.has_filename() ? mount_point : mount_point.parent_path();
  std::array<char, PATH_MAX> resolved{};
  return realpath(path.c_str(), resolved.data()) != nullptr ? resolved.data() : path;
}

uint64_t ParseDeviceNumber(const std::string& mount_device) {
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  char colon = 0;
  std::istringstream(mount_device) >> major_number >> colon >> minor_number;
  return makedev(major_number, minor_number);
}

}  // namespace wutong::fuse
