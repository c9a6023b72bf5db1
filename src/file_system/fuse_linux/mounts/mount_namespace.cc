#include "fuse_linux/mounts/mount_namespace.h"

#include <fcntl.h>
#include <linux/nsfs.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <future>
#include <set>
#include <thread>

#include "fuse_linux/procfs/proc_reader.h"
#include "host/files.h"

namespace wutong::fuse {
namespace {

using host::Path;
using real_runtime::OwnedDescriptor;
using DirectoryIterator = std::filesystem::directory_iterator;

// A hung file system on the path must not stop the node.
constexpr std::chrono::seconds kOpenTimeout{2};
// Of each process. Bounds the time for which a scan holds the event loop.
constexpr int kMaxDescriptorCount = 256;
constexpr std::string_view kNamespacePrefix = "mnt:[";

ino_t GetInodeNumber(const OwnedDescriptor& descriptor) {
  struct stat status{};
  return fstat(descriptor.Get(), &status) == 0 ? status.st_ino : 0;
}

ino_t GetOwnerId(const OwnedDescriptor& mount_namespace) {
  return GetInodeNumber(OwnedDescriptor(ioctl(mount_namespace.Get(), NS_GET_USERNS)));
}

// A process can replace its descriptor with one whose open blocks or has an effect.
OwnedDescriptor OpenNamespace(const Path& path) {
  const OwnedDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
  const std::string link = GetOwnDescriptorPath(file.Get());
  if (!ReadLink(link).starts_with(kNamespacePrefix)) return OwnedDescriptor();
  return OwnedDescriptor(open(link.c_str(), O_RDONLY | O_CLOEXEC));
}

// NS_MNT_GET_NEXT and NS_MNT_GET_PREV of Linux 6.12. Both give ENOENT at the list's end.
using NamespaceInfo = std::array<uint64_t, 2>;
constexpr std::array kNeighbourRequests = {_IOR(NSIO, 11, NamespaceInfo),
                                           _IOR(NSIO, 12, NamespaceInfo)};

Result<OwnedDescriptor> OpenMountRoot(const Path& mount_point, const std::string& device) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  OwnedDescriptor root(
      static_cast<int>(syscall(SYS_openat2, AT_FDCWD, mount_point.c_str(), &how, sizeof(how))));
  struct statx status{};
  if (!root || statx(root.Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) {
    return host::MakeSystemError("open", mount_point);
  }
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 ||
      fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor) != device) {
    return MakeError(ErrorCode::kConflict, "{:?} is no longer a mount of device {}",
                     mount_point.native(), device);
  }
  return root;
}

}  // namespace

MountNamespace::MountNamespace() : MountNamespace(GetOwnProcessPath("ns/mnt")) {}

MountNamespace::MountNamespace(Path path)
    : path_(std::move(path)),
      descriptor_(OpenNamespace(path_)),
      proc_directory_(open(kProcDirectory, O_PATH | O_CLOEXEC)) {
  const OwnedDescriptor own_namespace = OpenNamespace(GetOwnProcessPath("ns/mnt"));
  has_other_owner_ = GetOwnerId(descriptor_) != GetOwnerId(own_namespace);
  if (GetId() == GetInodeNumber(own_namespace)) {
    root_directory_ = OwnedDescriptor(open("/", O_PATH | O_CLOEXEC));
  }
}

Result<> MountNamespace::Enter() const {
  if (unshare(CLONE_FS) == 0 && setns(descriptor_.Get(), CLONE_NEWNS) == 0 &&
      (!IsOwn() || (fchdir(root_directory_.Get()) == 0 && chroot(".") == 0)) &&
      fchdir(proc_directory_.Get()) == 0 && chdir("thread-self") == 0) {
    return {};
  }
  return host::MakeSystemError("enter the mount namespace", path_);
}

Result<OwnedDescriptor> MountNamespace::OpenMount(const Path& mount_point,
                                                  const std::string& device) const {
  TRY(Enter());
  std::packaged_task<Result<OwnedDescriptor>()> task(
      std::bind_front(OpenMountRoot, mount_point, device));
  std::future<Result<OwnedDescriptor>> root = task.get_future();
  std::thread(std::move(task)).detach();
  if (root.wait_for(kOpenTimeout) == std::future_status::ready) return root.get();
  return MakeError(ErrorCode::kTimeout, "the lookup of {:?} takes over {} s", mount_point.native(),
                   kOpenTimeout.count());
}

ino_t MountNamespace::GetId() const { return GetInodeNumber(descriptor_); }

uint64_t MountNamespace::GetUniqueId() const {
  constexpr auto kGetIdRequest = _IOR(NSIO, 5, uint64_t);  // NS_GET_MNTNS_ID
  uint64_t id = 0;
  return ioctl(descriptor_.Get(), kGetIdRequest, &id) == 0 ? id : GetId();
}

void VisitMountNamespaces(
    const std::function<void(const std::shared_ptr<const MountNamespace>&)>& visit) {
  const auto own_namespace = std::make_shared<const MountNamespace>();
  visit(own_namespace);
  std::set<std::string> names = {ReadLink(own_namespace->GetPath())};
  const auto add_namespace = [&](const Path& path, const std::string& name) {
    if (!name.starts_with(kNamespacePrefix) || names.contains(name)) return;
    const auto mount_namespace = std::make_shared<const MountNamespace>(path);
    const ino_t id = mount_namespace->GetId();
    if (id != 0 && names.insert(fmt::format("{}{}]", kNamespacePrefix, id)).second) {
      visit(mount_namespace);
      std::ignore = own_namespace->Enter();  // If this fails, so has any Enter of `visit`.
    }
  };
  for (const auto& [path, stack] : ReadMountStacks()) add_namespace(path, stack.back().root);
  const std::vector<ThreadId> process_ids = ListProcesses();
  for (const ThreadId process_id : process_ids) {
    const Path namespace_link = GetThreadPath(process_id, "ns/mnt");
    add_namespace(namespace_link, ReadLink(namespace_link));
  }
  bool is_kernel_list_complete = true;
  for (const auto request : kNeighbourRequests) {
    OwnedDescriptor current = OpenNamespace(own_namespace->GetPath());
    NamespaceInfo info{};
    for (int next = 0; (next = ioctl(current.Get(), request, info.data())) >= 0;) {
      current = OwnedDescriptor(next);
      const Path link = GetOwnDescriptorPath(next);
      add_namespace(link, ReadLink(link));
    }
    is_kernel_list_complete &= errno == ENOENT;
  }
  // The descriptors would take most of the time of a scan, for which a stop waits at most 2 s.
  if (is_kernel_list_complete) return;
  std::error_code error;
  for (const ThreadId process_id : process_ids) {
    int count = 0;
    for (DirectoryIterator link(GetThreadPath(process_id, "fd"), error);
         link != DirectoryIterator() && ++count <= kMaxDescriptorCount; link.increment(error)) {
      add_namespace(link->path(), ReadLink(link->path()));
    }
  }
}

bool DetachMount(const OwnedDescriptor& root) {
  return umount2(fmt::format("fd/{}", root.Get()).c_str(), MNT_DETACH) == 0;
}

}  // namespace wutong::fuse
