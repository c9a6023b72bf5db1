#include "fuse_linux/mounts/mount_exchange.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cstdio>

#include "host/files.h"

namespace wutong::fuse {

// The kernel refuses to rename a directory that is a mount point in the caller's mount namespace.
// The child therefore creates a namespace, detaches every mount of it, and renames through a
// descriptor from the original one.
Result<> ExchangeMountPoints(const std::filesystem::path& first,
                             const std::filesystem::path& second) {
  const std::string parent_path = first.parent_path();
  const std::string first_name = first.filename();
  const std::string second_name = second.filename();
  const real_runtime::OwnedDescriptor parent(open(parent_path.c_str(), O_PATH | O_CLOEXEC));
  if (!parent) return host::MakeSystemError("open", parent_path);
  const pid_t child = fork();
  if (child == 0) {
    const bool is_exchanged = unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0 &&
                              mount("tmpfs", parent_path.c_str(), "tmpfs", 0, nullptr) == 0 &&
                              chdir(parent_path.c_str()) == 0 &&
                              syscall(SYS_pivot_root, ".", ".") == 0 &&
                              umount2(".", MNT_DETACH) == 0 &&
                              renameat2(parent.Get(), first_name.c_str(), parent.Get(),
                                        second_name.c_str(), RENAME_EXCHANGE) == 0;
    _exit(is_exchanged ? 0 : errno);
  }
  int status = 0;
  if (child > 0 && TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child) {
    if (status == 0) return {};
    errno = WIFEXITED(status) ? WEXITSTATUS(status) : EINTR;
  }
  return host::MakeSystemError("exchange, in a new user namespace, the mount point", first);
}

}  // namespace wutong::fuse
