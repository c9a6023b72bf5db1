#include "fuse/mount_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <fstream>
#include <sstream>
#include <vector>

namespace wutong::fuse {
namespace {

std::string EscapePath(std::string_view path) {
  std::string escaped;
  for (const char character : path) {
    const bool is_special = std::string_view(" \t\n\\").contains(character);
    escaped += is_special ? fmt::format("\\{:03o}", int{character}) : std::string(1, character);
  }
  return escaped;
}

// The Wutong mounts that are stacked at `mount_point` above any other, from the lowest.
std::vector<std::string> ListMountDevices(std::istream& mount_info,
                                          const std::filesystem::path& mount_point) {
  const std::string expected_path = EscapePath(mount_point.native());
  std::vector<std::string> devices;
  for (std::string line; std::getline(mount_info, line);) {
    if (!line.contains(expected_path)) continue;
    std::string ignored;
    std::string device;
    std::string path;
    std::istringstream(line) >> ignored >> ignored >> device >> ignored >> path;
    if (path != expected_path) continue;
    devices.push_back(device);
    if (!line.contains(" - fuse.wutong ")) devices.clear();
  }
  return devices;
}

}  // namespace

size_t CountStackedMounts(const std::filesystem::path& mount_point) {
  std::ifstream mount_info("/proc/self/mountinfo");
  return ListMountDevices(mount_info, mount_point).size();
}

std::optional<std::string> FindMountDevice(std::istream& mount_info,
                                           const std::filesystem::path& mount_point) {
  const std::vector<std::string> devices = ListMountDevices(mount_info, mount_point);
  return devices.empty() ? std::nullopt : std::optional(devices.back());
}

std::optional<std::string> FindMountDevice(const std::filesystem::path& mount_point) {
  std::ifstream mount_info("/proc/self/mountinfo");
  return FindMountDevice(mount_info, mount_point);
}

// realpath(3) uses only readlink(2) on the last component, unless a slash follows it.
std::filesystem::path ResolveMountPoint(const std::filesystem::path& mount_point) {
  const std::filesystem::path path =
      mount_point.has_filename() ? mount_point : mount_point.parent_path();
  std::array<char, PATH_MAX> resolved{};
  return realpath(path.c_str(), resolved.data()) != nullptr ? resolved.data() : path;
}

}  // namespace wutong::fuse
