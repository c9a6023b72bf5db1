// The host's mounts, from /proc/self/mountinfo. Nothing here sends a request to a Wutong mount.
#pragma once

#include <filesystem>
#include <istream>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace wutong::fuse {

struct HostMount {
  std::string device;          // "MAJOR:MINOR".
  std::filesystem::path root;  // The directory of the file system that the mount shows.
  std::string type;
  std::string source;
  bool is_read_only = false;
  bool forbids_execution = false;
  bool allows_other_users = false;
  size_t row_index = 0;          // A later mount has a higher one.
  bool has_propagation = false;  // It is shared, or a slave.
  bool has_private_parent = false;
  // The parent's device, and the path of the mount point in that file system with a final slash.
  // Empty if the table lacks the parent.
  std::string covered_directory;

  bool IsWutong() const { return type == "fuse.wutong"; }
};

// The mounts at each mount point, from the lowest.
using MountStacks = std::map<std::filesystem::path, std::vector<HostMount>>;

// Omits the mounts to which no path leads, because another mount covers an ancestor.
MountStacks ReadMountStacks(const std::filesystem::path& process_directory);
// The same, for this process.
MountStacks ReadMountStacks();

// Returns the "MAJOR:MINOR" device number of the topmost mount at the canonical path `mount_point`,
// if its type is "fuse.wutong".
std::optional<std::string> FindMountDevice(std::istream& mount_info,
                                           const std::filesystem::path& mount_point);
std::optional<std::string> FindMountDevice(const std::filesystem::path& mount_point);

// The number of consecutive Wutong mounts at `mount_point`, from the topmost mount down.
size_t CountStackedMounts(const std::filesystem::path& mount_point);

// Returns the canonical form of `mount_point`, even if the mount there is dead or stalled.
std::filesystem::path ResolveMountPoint(const std::filesystem::path& mount_point);

// Converts "MAJOR:MINOR" to an st_dev.
uint64_t ParseDeviceNumber(const std::string& mount_device);

}  // namespace wutong::fuse
