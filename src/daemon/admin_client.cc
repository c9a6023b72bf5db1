#include "daemon/admin_client.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <array>
#include <deque>
#include <sstream>

namespace wutong {
namespace {

constexpr int kMaxSymbolicLinkCount = 40;

// The mount table escapes white space and backslashes in octal.
std::string UnescapeMountField(const std::string& field) {
  std::string text;
  absl::CUnescape(field, &text);
  return text;
}

}  // namespace

Result<MountTable> ListMounts() {
  std::istringstream table(TRY(ReadWholeFile("/proc/self/mounts")));
  MountTable mounts;
  for (std::string source, mount_point, type, rest;
       table >> source >> mount_point >> type && std::getline(table, rest);) {
    if (type != "fuse.wutong" || !source.starts_with(kMountSourcePrefix)) continue;
    const Path path = UnescapeMountField(mount_point);
    mounts[path] = {path, UnescapeMountField(source.substr(kMountSourcePrefix.size())),
                    rest.contains(",allow_other")};
  }
  return mounts;
}

Result<MountEntry> FindMount(const Path& path) {
  const MountTable mounts = TRY(ListMounts());
  std::error_code error;
  const Path absolute_path = std::filesystem::absolute(path, error);
  std::deque<Path> components(absolute_path.begin(), absolute_path.end());
  // Like realpath, but it consults the mount table before it touches each component.
  Path resolved;
  for (int link_count = 0; !components.empty() && link_count < kMaxSymbolicLinkCount;) {
    const Path component = std::move(components.front());
    components.pop_front();
    if (component.empty() || component == ".") continue;
    const Path next = component == ".." ? resolved.parent_path() : resolved / component;
    if (const auto mount = mounts.find(next); mount != mounts.end()) {
      MountEntry entry = mount->second;
      for (const Path& remaining : components) entry.relative_path /= remaining;
      return entry;
    }
    if (const Path target = std::filesystem::read_symlink(next, error); !error) {
      components.insert(components.begin(), target.begin(), target.end());
      ++link_count;
    } else {
      resolved = next;
    }
  }
  return MakeError(ErrorCode::kNotFound, "{:?} is not on a Wutong mount", path.string());
}

Result<Json> CallNode(const Path& runtime_directory, std::string_view command, Json arguments,
                      Duration timeout) {
  const AdminSocketAddress address = TRY(AdminSocketAddress::Open(runtime_directory));
  const OwnedDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval native_timeout{timeout / 1s, timeout % 1s / 1us};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(connection.Get(), SOL_SOCKET, option, &native_timeout, sizeof(native_timeout));
  }
  arguments["command"] = command;
  const std::string request = FormatJson(arguments);
  if (connect(connection.Get(), address.Get(), sizeof(address.address)) != 0 ||
      send(connection.Get(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request) ||
      shutdown(connection.Get(), SHUT_WR) != 0) {
    return MakeSystemError("reach the node process at", runtime_directory / kAdminSocketFile);
  }
  std::string text;
  std::array<char, 16384> chunk;
  for (ssize_t size = 0; (size = recv(connection.Get(), chunk.data(), chunk.size(), 0)) > 0;) {
    text.append(chunk.data(), size);
  }
  Json response = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!response.is_object()) {
    return MakeError(ErrorCode::kTimeout,
                     "the node process of {:?} has exited, or did not answer within {} s",
                     runtime_directory.string(), timeout / 1s);
  }
  if (response.contains("result")) return std::move(response["result"]);
  return std::unexpected(
      Error{response.value("code", ErrorCode::kIo), response.value("error", "")});
}

Result<AdminSocketAddress> AdminSocketAddress::Open(const Path& runtime_directory) {
  AdminSocketAddress result{
      OwnedDescriptor(open(runtime_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC))};
  if (!result.directory) return MakeSystemError("open runtime directory", runtime_directory);
  result.address.sun_family = AF_UNIX;
  fmt::format_to(result.address.sun_path, "/proc/self/fd/{}/{}", result.directory.Get(),
                 kAdminSocketFile);
  return result;
}

}  // namespace wutong
