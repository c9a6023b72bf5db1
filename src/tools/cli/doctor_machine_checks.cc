#include <fmt/format.h>
#include <liburing.h>
#include <linux/magic.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include "cli/doctor_checks.h"
#include "daemon/daemon.h"
#include "etcd/etcd_version.h"
#include "fuse_linux/host_requirements.h"
#include "host/memory.h"
#include "security/credentials.h"

namespace wutong::cli {
namespace {

using enum CheckOutcome;

DoctorCheck CheckCredentials(const config::NodeConfig& config) {
  if (access(config.credentials_file.c_str(), R_OK) != 0 && errno == EACCES) {
    return {"credentials", kSkipped, "this user cannot read them", "run 'sudo wutong doctor'"};
  }
  const Result<security::Credentials> credentials =
      security::ReadCredentials(config.credentials_file);
  if (credentials) {
    return {"credentials", kOk, fmt::format("cluster {:016x}", credentials->cluster_id)};
  }
  return {"credentials", kFailed, credentials.error().message,
          fmt::format("run 'chmod 600 {}'; if it is missing or damaged, run 'wutong node rekey'",
                      config.credentials_file.string())};
}

// These run with the privileges of this command, which stand for those of the node.
void CheckHost(const config::NodeConfig& config, std::vector<DoctorCheck>& checks) {
  const CheckOutcome failure = config.mount_point.empty() ? kWarning : kFailed;
  for (const auto& [name, outcome, remedy] : fuse::RunHostChecks()) {
    if (outcome) {
      checks.emplace_back(std::string(name), kOk, *outcome);
    } else if (name == "privileges" && geteuid() != 0) {
      checks.emplace_back(std::string(name), kSkipped, "only root can mount, or test for that",
                          "run 'sudo wutong doctor'");
    } else {
      checks.emplace_back(std::string(name), failure, outcome.error().message, std::string(remedy));
    }
  }
}

DoctorCheck CheckEtcd() {
  const Result<std::string> version = etcd::CheckEtcdVersion();
  if (version) return {"etcd", kOk, "version " + *version};
  return {"etcd", kFailed, version.error().message, "install the package etcd-server"};
}

DoctorCheck CheckIoUring() {
  io_uring ring{};
  if (const int result = io_uring_queue_init(1, &ring, 0); result < 0) {
    return {
        "io_uring", kOk,
        fmt::format("{}, so disks use a thread pool", std::generic_category().message(-result))};
  }
  io_uring_queue_exit(&ring);
  return {"io_uring", kOk, "available"};
}

// A disk file is sparse, so its file system must have room for the part that is still unwritten.
DoctorCheck CheckDisk(const host::Path& path) {
  if (const Result<> device = config::CheckDiskDevice(path); !device) {
    return {"disk", kFailed, device.error().message,
            "attach the device, or set disk_path to its name in /dev/disk/by-id"};
  }
  struct stat status{};
  struct statfs space{};
  if (stat(path.c_str(), &status) != 0 || statfs(path.c_str(), &space) != 0) {
    const bool is_denied = errno == EACCES;
    return {"disk", is_denied ? kSkipped : kWarning,
            host::MakeSystemError("inspect", path).error().message,
            is_denied ? "run 'sudo wutong doctor'"
                      : "attach the disk, or create a new one with 'wutong disk add'"};
  }
  if (S_ISREG(status.st_mode) && (space.f_type == TMPFS_MAGIC || space.f_type == RAMFS_MAGIC)) {
    return {"disk", kWarning, fmt::format("{} is in memory, so a reboot erases it", path.string()),
            "add a disk on persistent storage, and remove this one"};
  }
  const int64_t unwritten_bytes =
      S_ISREG(status.st_mode) ? status.st_size - status.st_blocks * 512 : 0;
  const int64_t available_bytes = space.f_bavail * space.f_frsize;
  if (unwritten_bytes <= available_bytes) return {"disk", kOk, path};
  return {"disk", kWarning,
          fmt::format("{} can grow by {}, but its file system has {} free", path.string(),
                      config::FormatApproximateBytes(unwritten_bytes),
                      config::FormatApproximateBytes(available_bytes)),
          "free space on that file system, or drain the node and give it a larger disk"};
}

DoctorCheck CheckMemory(const config::NodeConfig& config) {
  const uint64_t machine_bytes = host::GetPhysicalMemoryBytes();
  const std::string detail = fmt::format("memory_budget is {} of {}",
                                         config::FormatApproximateBytes(config.memory_budget.bytes),
                                         config::FormatApproximateBytes(machine_bytes));
  if (config.memory_budget.bytes <= machine_bytes / 2) return {"memory", kOk, detail};
  return {"memory", kWarning, detail,
          "lower memory_budget to at most half of the machine's memory"};
}

// With other options, systemd leaves the local directory exposed while render services run.
void CheckFstab(std::vector<DoctorCheck>& checks) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(_PATH_MNTTAB, "re"), endmntent);
  if (!table) return;
  while (const mntent* entry = getmntent(table.get())) {
    if (std::string_view(entry->mnt_type) != "wutong") continue;
    const bool is_safe = hasmntopt(entry, "_netdev") != nullptr &&
                         hasmntopt(entry, "nofail") == nullptr &&
                         hasmntopt(entry, "x-systemd.requires") == nullptr;
    const std::string detail =
        fmt::format("{} has the options {}", entry->mnt_dir, entry->mnt_opts);
    checks.push_back(is_safe ? DoctorCheck{"fstab", kOk, detail}
                             : DoctorCheck{"fstab", kWarning, detail,
                                           "use _netdev without nofail and x-systemd.requires; "
                                           "otherwise programs can write to the local directory"});
  }
}

}  // namespace

std::vector<DoctorCheck> CheckMachine(const config::NodeConfig& config) {
  std::vector<DoctorCheck> checks = {CheckCredentials(config), CheckMemory(config)};
  CheckHost(config, checks);
  if (config.is_controller) checks.push_back(CheckEtcd());
  if (config.has_disk) checks.push_back(CheckIoUring());
  for (const host::Path& path : config::ListDiskPaths(config)) checks.push_back(CheckDisk(path));
  CheckFstab(checks);
  return checks;
}

}  // namespace wutong::cli
