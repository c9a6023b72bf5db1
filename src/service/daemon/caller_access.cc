#include "daemon/caller_access.h"

#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "daemon/mount_lookup.h"
#include "runtime/combinators.h"

namespace wutong::daemon {
namespace {

constexpr const char* kAccessAclName = "system.posix_acl_access";

bool MaySearchHostDirectory(const host::Path& path, const fs::UserIdentity& user) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return false;
  fs::Inode inode{.status = {.mode = status.st_mode, .uid = status.st_uid, .gid = status.st_gid}};
  std::string acl(XATTR_SIZE_MAX, '\0');
  if (const ssize_t size = getxattr(path.c_str(), kAccessAclName, acl.data(), acl.size());
      size > 0) {
    inode.extended_attributes[kAccessAclName] = acl.substr(0, size);
  }
  return fs::MaySearchDirectory(inode, user);
}

Result<> CheckMountAccess(const host::Path& runtime_directory, const fs::UserIdentity& user) {
  for (const auto& [mount_point, mount] : TRY(ListMounts())) {
    if (mount.runtime_directory != runtime_directory || !mount.allows_other_users ||
        mount.root != "/") {
      continue;
    }
    host::Path ancestor = mount_point.parent_path();
    for (; MaySearchHostDirectory(ancestor, user); ancestor = ancestor.parent_path()) {
      if (!ancestor.has_relative_path()) return {};
    }
  }
  return MakePosixError(EACCES);
}

}  // namespace

Task<Result<fs::UserIdentity>> AdmitMountUser(host::Path runtime_directory, monitor::Json request) {
  fs::UserIdentity user{request.at("caller").at("uid"), request.at("caller").at("gids")};
  if (user.uid == geteuid()) user.uid = 0;  // It can read the disk and the credentials.
  if (user.uid != 0) {
    CO_TRY(co_await RunBlocking(
        [runtime_directory, user] { return CheckMountAccess(runtime_directory, user); }));
  }
  co_return user;
}

}  // namespace wutong::daemon
