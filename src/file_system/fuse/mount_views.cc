#include "fuse/mount_views.h"

#include <fcntl.h>
#include <linux/nsfs.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <future>
#include <set>
#include <thread>

#include "base/log.h"
#include "host/files.h"

namespace wutong::fuse {
namespace {

using host::MakeSystemError;
using host::Path;
using real_runtime::OwnedDescriptor;

struct NestedMount {
  Path path;                   // Relative to the mount point.
  std::optional<Path> source;  // For a bind mount of the file system itself; relative to its root.
  uint64_t attributes = 0;

  friend bool operator==(const NestedMount&, const NestedMount&) = default;
};

struct MountView {
  uint64_t attributes = 0;
  std::vector<NestedMount> nested_mounts;  // Each follows its ancestors.

  friend bool operator==(const MountView&, const MountView&) = default;
};

struct NamespaceView {
  Path process_directory;
  OwnedDescriptor mount_namespace;
  MountView view;
  OwnedDescriptor root_directory{open((process_directory / "root").c_str(), O_PATH | O_CLOEXEC)};
};

uint64_t GetMountAttributes(const HostMount& mount) {
  return (mount.is_read_only ? MOUNT_ATTR_RDONLY : 0) |
         (mount.forbids_execution ? MOUNT_ATTR_NOEXEC : 0);
}

// Returns nullopt unless the process sees the root of `device` at `mount_point`.
std::optional<MountView> ReadView(const Path& process_directory, const Path& mount_point,
                                  const std::string& device) {
  const MountStacks stacks = ReadMountStacks(process_directory);
  auto stack = stacks.find(mount_point);
  if (stack == stacks.end() || stack->second.back().device != device ||
      stack->second.back().root != "/") {
    return std::nullopt;
  }
  MountView view{GetMountAttributes(stack->second.back())};
  const Path* foreign_path = nullptr;
  for (++stack; stack != stacks.end() && host::IsPathWithin(stack->first, mount_point); ++stack) {
    if (foreign_path != nullptr && host::IsPathWithin(stack->first, *foreign_path)) continue;
    const HostMount& mount = stack->second.back();
    NestedMount& nested =
        view.nested_mounts.emplace_back(stack->first.lexically_relative(mount_point));
    if (mount.device == device) {
      nested.source = Path(".") / mount.root.relative_path();
      nested.attributes = GetMountAttributes(mount);
    } else {
      foreign_path = &stack->first;
    }
  }
  return view;
}

// Returns 0 for an invalid descriptor.
ino_t GetNamespaceId(const OwnedDescriptor& descriptor) {
  struct stat status{};
  return fstat(descriptor.Get(), &status) == 0 ? status.st_ino : 0;
}

ino_t GetUserNamespaceId(const OwnedDescriptor& mount_namespace) {
  return GetNamespaceId(OwnedDescriptor(ioctl(mount_namespace.Get(), NS_GET_USERNS)));
}

OwnedDescriptor OpenMountNamespace(const Path& process_directory) {
  return OwnedDescriptor(open((process_directory / "ns/mnt").c_str(), O_RDONLY | O_CLOEXEC));
}

// Returns the views that propagation would not restore. Omits those of other user namespaces, in
// which any user controls where a path leads.
std::vector<NamespaceView> ListDifferingViews(const NamespaceView& own, const Path& mount_point,
                                              const std::string& device) {
  std::vector<NamespaceView> views;
  std::set<ino_t> visited_ids = {0, GetNamespaceId(own.mount_namespace)};
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    OwnedDescriptor mount_namespace = OpenMountNamespace(entry->path());
    if (!visited_ids.insert(GetNamespaceId(mount_namespace)).second ||
        GetUserNamespaceId(mount_namespace) != GetUserNamespaceId(own.mount_namespace)) {
      continue;
    }
    const MountView view = ReadView(entry->path(), mount_point, device).value_or(MountView());
    if (view != MountView() && view != own.view) {
      views.push_back({entry->path(), std::move(mount_namespace), view});
    }
  }
  return views;
}

Result<OwnedDescriptor> CloneMount(int directory, const Path& path, unsigned flags) {
  OwnedDescriptor mount(open_tree(directory, path.c_str(),
                                  OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH | flags));
  if (!mount) return MakeSystemError("clone mount", path);
  return mount;
}

Result<> ChangeMount(const OwnedDescriptor& mount, mount_attr change) {
  if (mount_setattr(mount.Get(), "", AT_EMPTY_PATH, &change, sizeof(change)) == 0) return {};
  return real_runtime::MakeErrnoError(ErrorCode::kIo, "mount_setattr failed");
}

Result<OwnedDescriptor> CreateBindMount(int source, uint64_t attributes) {
  OwnedDescriptor mount = TRY(CloneMount(source, "", 0));
  TRY(ChangeMount(mount, {.attr_set = attributes}));
  return mount;
}

Result<> MoveMount(const OwnedDescriptor& mount, int directory, const Path& path) {
  if (move_mount(mount.Get(), "", directory, path.c_str(),
                 MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH) == 0) {
    return {};
  }
  return MakeSystemError("mount", path);
}

// Returns an invalid descriptor if `path` is absent, or a symbolic link has replaced a part of it.
Result<OwnedDescriptor> OpenBeneath(int directory, const Path& path) {
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  OwnedDescriptor file(
      static_cast<int>(syscall(SYS_openat2, directory, path.c_str(), &how, sizeof(how))));
  if (file || errno == ENOENT || errno == ENOTDIR || errno == ELOOP) return file;
  return MakeSystemError("open", path);
}

bool IsDirectory(const OwnedDescriptor& file) {
  struct statx status{};
  return statx(file.Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
         S_ISDIR(status.stx_mode);
}

// The paths of a mount table are relative to its process's root, which setns does not restore.
Result<> EnterNamespace(const NamespaceView& target) {
  // setns refuses a shared root, and a thread that `attach_mount` has started may still share it.
  if (unshare(CLONE_FS) == 0 && setns(target.mount_namespace.Get(), CLONE_NEWNS) == 0 &&
      fchdir(target.root_directory.Get()) == 0 && chroot(".") == 0) {
    return {};
  }
  return MakeSystemError("enter the mount namespace of", target.process_directory);
}

// Needs a thread of its own, because it changes the thread's namespace. Each view is assembled in a
// private namespace, and goes on top of the dead mount in one step. The kernel puts a mount that
// propagates later beneath it.
class ViewBuilder {
 public:
  ViewBuilder(MountReplacement replacement, NamespaceView own, std::vector<NamespaceView> others)
      : replacement_(std::move(replacement)), own_(std::move(own)), others_(std::move(others)) {}

  // Sends no request to the new mount.
  Result<> ReplaceFlatViews() {
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) {
      return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot create a mount namespace");
    }
    private_namespace_ = {"/proc/thread-self", OpenMountNamespace("/proc/thread-self")};
    TRY(MoveMount(replacement_.new_mount, AT_FDCWD, replacement_.mount_point));
    for (const NamespaceView& other : others_) {
      ReportFailure(other,
                    other.view.nested_mounts.empty() ? ReplaceView(other) : CoverDeadMount(other));
    }
    return own_.view.nested_mounts.empty() ? ReplaceView(own_) : Result<>();
  }

  void ReplaceNestedViews() {
    for (const NamespaceView& other : others_) {
      if (!other.view.nested_mounts.empty()) ReportFailure(other, ReplaceView(other));
    }
    if (!own_.view.nested_mounts.empty()) ReportFailure(own_, ReplaceView(own_));
  }

 private:
  void ReportFailure(const NamespaceView& target, const Result<>& result) const {
    if (result) return;
    Log(LogLevel::kError, "cannot replace the dead mount {:?} in the mount namespace of {}: {}",
        replacement_.mount_point.native(), target.process_directory.native(),
        result.error().message);
  }

  // Mounts on top of the dead mount, without propagating to the node's namespace.
  Result<> MountOnTop(const OwnedDescriptor& tree) const {
    const Path& path = replacement_.mount_point;
    if (mount(nullptr, path.c_str(), nullptr, MS_SLAVE, nullptr) != 0) {
      return MakeSystemError("change the propagation of", path);
    }
    return MoveMount(tree, AT_FDCWD, path);
  }

  // The cover is a copy of the view, so that a later start finds that if this process ends first.
  Result<> CoverDeadMount(const NamespaceView& target) const {
    TRY(EnterNamespace(target));
    const OwnedDescriptor copy = TRY(CloneMount(AT_FDCWD, replacement_.mount_point, AT_RECURSIVE));
    TRY(ChangeMount(copy, {.propagation = MS_PRIVATE}));
    return MountOnTop(copy);
  }

  Result<> AddNestedMount(const OwnedDescriptor& root, const NestedMount& nested) const {
    const OwnedDescriptor target = TRY(OpenBeneath(root.Get(), nested.path));
    if (!target) return {};
    OwnedDescriptor source;
    if (nested.source) source = TRY(OpenBeneath(replacement_.new_mount.Get(), *nested.source));
    if (source && IsDirectory(source) == IsDirectory(target)) {
      return MoveMount(TRY(CreateBindMount(source.Get(), nested.attributes)), target.Get(), "");
    }
    Log(LogLevel::kWarning,
        "the mount at {:?} was nested in the dead mount; unmount it, and mount it again",
        (replacement_.mount_point / nested.path).native());
    return MoveMount(TRY(replacement_.create_placeholder(IsDirectory(target))), target.Get(), "");
  }

  Result<> ReplaceView(const NamespaceView& target) const {
    TRY(EnterNamespace(*private_namespace_));
    const OwnedDescriptor root =
        TRY(CreateBindMount(replacement_.new_mount.Get(), target.view.attributes));
    TRY(MoveMount(root, AT_FDCWD, replacement_.mount_point));
    for (const NestedMount& nested : target.view.nested_mounts) TRY(AddNestedMount(root, nested));
    const OwnedDescriptor tree = TRY(CloneMount(root.Get(), "", AT_RECURSIVE));
    TRY(EnterNamespace(target));
    return &target == &own_ ? replacement_.attach_mount(tree.Get()) : MountOnTop(tree);
  }

  MountReplacement replacement_;
  NamespaceView own_;
  std::vector<NamespaceView> others_;
  std::optional<NamespaceView> private_namespace_;
};

}  // namespace

Result<> ReplaceMountViews(MountReplacement replacement) {
  const Path mount_point = replacement.mount_point;
  const std::string device = FindMountDevice(mount_point).value_or("");
  NamespaceView own{"/proc/self", OpenMountNamespace("/proc/self"),
                    ReadView("/proc/self", mount_point, device).value_or(MountView())};
  std::vector<NamespaceView> others = ListDifferingViews(own, mount_point, device);
  if (others.empty() && own.view == MountView()) {
    return replacement.attach_mount(replacement.new_mount.Get());
  }
  std::promise<Result<>> promise;
  std::future<Result<>> future = promise.get_future();
  std::thread([builder = ViewBuilder(std::move(replacement), std::move(own), std::move(others)),
               promise = std::move(promise)] mutable {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    const Result<> result = builder.ReplaceFlatViews();
    promise.set_value(result);
    if (result) builder.ReplaceNestedViews();
  }).detach();
  return future.get();
}

}  // namespace wutong::fuse
