#include "fuse_linux/connection/connection_aborter.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <array>

#include "host/child_process.h"

namespace wutong::fuse {
namespace {

using real_runtime::OwnedDescriptor;

// Descriptor 3 is the pipe, 4 the "abort" file, 5 the device, 6 the last reply, and 7 the copy of
// the mount table.
constexpr char kAbortScript[] =
    "read -r line <&3 || { head -c 16 <&6 >&5; cat /proc/self/mountinfo >&7; }; exec 5>&- 7>&-; "
    "while read -r line <&3; do :; done; echo 1 >&4";
static_assert(sizeof(fuse_out_header) == 16);
// Runs the script "$0" as an orphan. No waiting shell may keep the device open. systemd sets
// INVOCATION_ID for a service.
constexpr char kLaunchScript[] =
    R"(cd /; scope="systemd-run --scope --collect --no-ask-password"; )"
    R"({ [ "$INVOCATION_ID" ] && $scope true && )"
    R"(exec $scope --description "FUSE connection aborter" /bin/sh -c "$0"; eval "$0"; } &)";

// Unlike its path, the descriptor cannot come to refer to a later connection.
Result<OwnedDescriptor> OpenAbortFile(const std::string& mount_device) {
  const std::string name = mount_device.substr(mount_device.find(':') + 1) + "/abort";
  const std::string path = "/sys/fs/fuse/connections/" + name;
  if (OwnedDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC)); file) return file;
  const auto error = host::MakeSystemError("open", path);
  const OwnedDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  fsconfig(context.Get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  const OwnedDescriptor directory(fsmount(context.Get(), FSMOUNT_CLOEXEC, 0));
  OwnedDescriptor file(openat(directory.Get(), name.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file) return error;
  return file;
}

}  // namespace

Result<OwnedDescriptor> StartConnectionAborter(const std::string& mount_device, int device_fd,
                                               int last_reply_fd, int mount_table_fd) {
  const OwnedDescriptor abort_file = TRY(OpenAbortFile(mount_device));
  std::array<int, 2> pipe_fds{};
  if (pipe2(pipe_fds.data(), O_CLOEXEC) != 0) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "pipe2 failed");
  }
  const OwnedDescriptor read_end(pipe_fds[0]);
  OwnedDescriptor write_end(pipe_fds[1]);
  const pid_t launcher =
      TRY(host::StartChildProcess({.arguments = {"/bin/sh", "-c", kLaunchScript, kAbortScript},
                                   .log_path = "/dev/null",
                                   .descriptors = {read_end.Get(), abort_file.Get(), device_fd,
                                                   last_reply_fd, mount_table_fd}}));
  TEMP_FAILURE_RETRY(waitpid(launcher, nullptr, 0));
  return write_end;
}

void ReleaseAborterDevice(int pipe_fd) { std::ignore = write(pipe_fd, "\n", 1); }

}  // namespace wutong::fuse
