#include "fuse_linux/host_requirements.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "fuse_linux/connection/device.h"
#include "fuse_linux/mounts/mount_point.h"
#include "fuse_linux/procfs/blocked_call.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "fuse_linux/sync/loop_device.h"
#include "host/files.h"

namespace wutong::fuse {
namespace {

using real_runtime::OwnedDescriptor;

constexpr ErrorCode kUnmet = ErrorCode::kInvalidArgument;
constexpr ino_t kInitialUserNamespaceId = 0xEFFFFFFD;
constexpr std::pair<int, std::string_view> kCapabilities[] = {
    {CAP_SYS_ADMIN, "CAP_SYS_ADMIN"},              // Mounts, and the stacks of callers.
    {CAP_SYS_PTRACE, "CAP_SYS_PTRACE"},            // The system calls of other users.
    {CAP_SYS_CHROOT, "CAP_SYS_CHROOT"},            // The mount namespaces of sandboxes.
    {CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"},  // open_by_handle_at(2).
    {CAP_DAC_OVERRIDE, "CAP_DAC_OVERRIDE"}};       // The mapped files of other users.

// Returns nullopt if the kernel has no such setting.
std::optional<uint64_t> ReadSysctl(std::string name) {
  std::ranges::replace(name, '.', '/');
  uint64_t value = 0;
  if (!absl::SimpleAtoi(host::ReadWholeFile(host::Path(kProcDirectory) / "sys" / name).value_or(""),
                        &value))
    return {};
  return value;
}

Result<std::string> CheckPrivileges() {
  if (geteuid() != 0) return MakeError(kUnmet, "the user id is {} instead of 0", geteuid());
  if (struct stat status{}; stat(GetOwnProcessPath("ns/user").c_str(), &status) == 0 &&
                            status.st_ino != kInitialUserNamespaceId) {
    return MakeError(kUnmet, "the process is root only in a user namespace");
  }
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) {
    return real_runtime::MakeErrnoError(kUnmet, "capget failed");
  }
  std::vector<std::string_view> missing_names;
  for (const auto& [capability, name] : kCapabilities) {
    if (((sets.front().effective >> capability) & 1) == 0) missing_names.push_back(name);
  }
  if (missing_names.empty()) return "root, with the required capabilities";
  return MakeError(kUnmet, "the process lacks {}", fmt::join(missing_names, ", "));
}

Result<std::string> CheckPageSize() {
  if (std::cmp_equal(getpagesize(), Buffer::kPageSize)) {
    return fmt::format("{} bytes", Buffer::kPageSize);
  }
  return MakeError(kUnmet, "the page size is {} bytes instead of {}", getpagesize(),
                   Buffer::kPageSize);
}

// An append is recognized as split by the size of its first request.
Result<std::string> CheckRequestSize() {
  constexpr uint64_t kPageCount = kMaxTransferSize / Buffer::kPageSize;
  const uint64_t limit = ReadSysctl("fs.fuse.max_pages_limit").value_or(kPageCount);
  if (limit >= kPageCount) return fmt::format("{} pages", kPageCount);
  return MakeError(kUnmet, "fs.fuse.max_pages_limit is {}, which is below {}", limit, kPageCount);
}

Result<std::string> CheckRequestTimeout() {
  for (const char* name : {"fs.fuse.default_request_timeout", "fs.fuse.max_request_timeout"}) {
    if (const uint64_t seconds = ReadSysctl(name).value_or(0); seconds != 0) {
      return MakeError(kUnmet, "{} is {}, so a long wait for a lock would abort the mount", name,
                       seconds);
    }
  }
  return "none";
}

// NSpid has one id for each namespace from that of /proc down to that of the process.
Result<std::string> CheckProcfs() {
  const std::string status = host::ReadWholeFile(GetOwnProcessPath("status")).value_or("");
  if (status.contains(fmt::format("\nNSpid:\t{}\n", getpid()))) return "of this PID namespace";
  return MakeError(kUnmet, "{} does not belong to the PID namespace of the process",
                   kProcDirectory);
}

// With CAP_SYS_PTRACE, only a security module can refuse, and none exempts a child. The child
// shares this process's memory, so its cost does not depend on the size of the caches.
Result<std::string> CheckTracing() {
  // ThreadSanitizer treats each clone as a fork.
  constexpr int kMemoryFlag = __has_feature(thread_sanitizer) ? 0 : CLONE_VM;
  std::vector<std::max_align_t> stack(1024);
  const pid_t child_pid = clone([](void*) { return 0; }, stack.data() + stack.size(),
                                kMemoryFlag | CLONE_VFORK | CLONE_FILES, nullptr);
  if (child_pid < 0) return real_runtime::MakeErrnoError(kUnmet, "clone failed");
  const absl::Cleanup reap_child = [child_pid] {
    TEMP_FAILURE_RETRY(waitpid(child_pid, nullptr, __WALL));
  };
  for (const char* name : {"syscall", "stack"}) {
    std::ignore = TRY(host::ReadWholeFile(GetThreadPath(static_cast<ThreadId>(child_pid), name)));
  }
  const auto thread_id = static_cast<ThreadId>(gettid());
  if (!ReadThreadFile(thread_id, "stack").contains("+0x")) {
    return MakeError(kUnmet, "{} has no symbols", GetThreadPath(thread_id, "stack").native());
  }
  if (!ReadThreadMemory<pid_t>(thread_id, std::bit_cast<uint64_t>(&child_pid))) {
    return real_runtime::MakeErrnoError(kUnmet, "process_vm_readv failed");
  }
  return "the system calls of other processes are readable";
}

// procfs decodes no handle, so ESTALE shows that the call is permitted.
Result<std::string> CheckFileHandles() {
  const OwnedDescriptor directory(open(kProcDirectory, O_RDONLY | O_CLOEXEC));
  if (directory && (OpenByNodeId(directory.Get(), FuseNodeId::kNone, /*generation=*/0, O_PATH) ||
                    errno == ESTALE)) {
    return "open_by_handle_at is permitted";
  }
  return real_runtime::MakeErrnoError(kUnmet, "open_by_handle_at failed");
}

Result<KernelFeatures> ProbeKernelFeatures() {
  const OwnedDescriptor connection = TRY(OpenFuseDevice());
  const OwnedDescriptor mount = TRY(CreatePrivateMount(connection.Get()));
  Device device(connection.Get());
  TRY(device.NegotiateFeatures());
  // Linux 5.14 has the same protocol version, and vendors backport this.
  if (const Result<OwnedDescriptor> second_mount = CreatePrivateMount(connection.Get());
      !second_mount) {
    return MakeError(kUnmet, "a second mount of a FUSE connection needs Linux 5.15 or later: {}",
                     second_mount.error().message);
  }
  return device.GetFeatures();
}

Result<std::string> CheckLoopDevice(const KernelFeatures& features) {
  if (features.sends_syncfs || !features.sends_fuseblk_syncfs) return "not needed on this kernel";
  if (const Result<OwnedDescriptor> device = AttachEmptyLoopDevice(); !device) {
    return MakeError(kUnmet, "sync(2) needs a loop device: {}", device.error().message);
  }
  return "available for sync(2)";
}

}  // namespace

std::vector<HostCheck> RunHostChecks() {
  std::vector<HostCheck> checks = {
      {"privileges", CheckPrivileges(),
       "use sudo, or a container with --privileged and --userns=host"},
      {"page_size", CheckPageSize(), "boot a kernel with pages of 4 KiB"},
      {"request_size", CheckRequestSize(), "raise it with sysctl"},
      {"request_timeout", CheckRequestTimeout(), "set it to 0 with sysctl"},
      {"procfs", CheckProcfs(), "mount a new /proc, as 'unshare --mount-proc' does"}};
  if (!checks.front().outcome) return checks;
  checks.emplace_back("tracing", CheckTracing(),
                      "permit ptrace in kernel.yama.ptrace_scope, seccomp, AppArmor and SELinux");
  checks.emplace_back("file_handles", CheckFileHandles(), "permit that call in the seccomp filter");
  const Result<KernelFeatures> features = ProbeKernelFeatures();
  checks.emplace_back("fuse",
                      features ? Result<std::string>("the kernel has the required features")
                               : std::unexpected(features.error()),
                      "run 'modprobe fuse' on the host, and give a container --privileged");
  if (!features) return checks;
  checks.emplace_back("loop_device", CheckLoopDevice(*features),
                      "run 'modprobe loop' on the host, and give a container --privileged");
  return checks;
}

bool MayCreateMounts() {
  return OwnedDescriptor(fsopen("fuse", FSOPEN_CLOEXEC)) && OpenFuseDevice();
}

Result<> CheckHostRequirements() {
  std::vector<std::string> failures;
  for (const HostCheck& check : RunHostChecks()) {
    if (check.outcome) continue;
    failures.push_back(fmt::format("{} ({})", check.outcome.error().message, check.remedy));
  }
  if (failures.empty()) return {};
  return MakeError(kUnmet, "refusing to mount on this host: {}", fmt::join(failures, "; "));
}

}  // namespace wutong::fuse
