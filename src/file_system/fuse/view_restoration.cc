#include "fuse/view_restoration.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/log.h"
#include "fuse/mount_views.h"
#include "host/files.h"

namespace wutong::fuse {
namespace {

using host::MakeSystemError;
using host::Path;
using real_runtime::OwnedDescriptor;

Result<OwnedDescriptor> CloneMount(int directory, const Path& path, unsigned flags,
                                   mount_attr change = {}) {
  OwnedDescriptor mount(open_tree(directory, path.c_str(),
                                  OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH | flags));
  if (mount &&
      mount_setattr(mount.Get(), "", AT_EMPTY_PATH | flags, &change, sizeof(change)) == 0) {
    return mount;
  }
  return MakeSystemError("clone mount", path);
}

Result<OwnedDescriptor> CreateBindMount(const OwnedDescriptor& source, uint64_t attributes) {
  return CloneMount(source.Get(), "", 0,
                    {.attr_set = attributes, .attr_clr = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOEXEC});
}

Result<> MoveMount(const OwnedDescriptor& mount, int directory, const Path& path) {
  if (move_mount(mount.Get(), "", directory, path.c_str(),
                 MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH) == 0) {
    return {};
  }
  return MakeSystemError("mount", path);
}

// Does not propagate to the node's namespace.
Result<> MountOnTop(const OwnedDescriptor& tree, const Path& mount_point) {
  if (mount(nullptr, mount_point.c_str(), nullptr, MS_SLAVE, nullptr) != 0) {
    return MakeSystemError("change the propagation of", mount_point);
  }
  return MoveMount(tree, AT_FDCWD, mount_point);
}

// Returns an invalid descriptor if `path` is absent, or a symbolic link has replaced a part of it.
Result<OwnedDescriptor> OpenBeneath(const OwnedDescriptor& directory, const Path& path) {
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  OwnedDescriptor file(
      static_cast<int>(syscall(SYS_openat2, directory.Get(), path.c_str(), &how, sizeof(how))));
  if (file || errno == ENOENT || errno == ENOTDIR || errno == ELOOP) return file;
  return MakeSystemError("open", path);
}

bool IsDirectory(const OwnedDescriptor& file) {
  struct statx status{};
  return statx(file.Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
         S_ISDIR(status.stx_mode);
}

void ReportFailure(const Result<>& result, const Path& mount_point, const MountNamespace& target) {
  if (result) return;
  Log(LogLevel::kError, "cannot keep the flags and nested mounts of {:?} for {}: {}",
      mount_point.native(), target.GetProcessDirectory().native(), result.error().message);
}

Result<> CoverView(const MountNamespace& target, const Path& mount_point) {
  TRY(target.Enter());
  return MountOnTop(
      TRY(CloneMount(AT_FDCWD, mount_point, AT_RECURSIVE, {.propagation = MS_PRIVATE})),
      mount_point);
}

// Changes the namespace of its thread.
class ViewRestorer {
 public:
  explicit ViewRestorer(ViewRestoration restoration)
      : restoration_(std::move(restoration)), mount_point_(restoration_.mount_point) {}

  void RestoreViews(const OwnedDescriptor& detached_mount) const {
    if (detached_mount) {
      const Result<> result = RestoreOwnView(detached_mount);
      if (!result) return ReportFailure(result, mount_point_, own_namespace_);
    }
    const std::string device = FindMountDevice(mount_point_).value_or("");
    std::vector<NamespaceView> targets = ListRestrictedViews(mount_point_);
    std::ranges::sort(targets, {},
                      [](const NamespaceView& target) { return target.view.nested_mounts.size(); });
    for (const NamespaceView& target : targets) {
      if (!target.is_earlier_mount) continue;
      ReportFailure(RestoreView(target, device), mount_point_, target.mount_namespace);
    }
  }

 private:
  Result<> RestoreOwnView(const OwnedDescriptor& new_mount) const {
    const OwnedDescriptor tree =
        TRY(AssembleView(new_mount, GetMountView(ReadMountStacks(), mount_point_)));
    TRY(own_namespace_.Enter());
    return restoration_.attach_mount(tree.Get());
  }

  Result<> RestoreView(const NamespaceView& target, const std::string& device) const {
    TRY(own_namespace_.Enter());
    const OwnedDescriptor tree = TRY(AssembleView(
        TRY(CloneMount(AT_FDCWD, mount_point_, 0, {.propagation = MS_SLAVE})), target.view));
    TRY(target.mount_namespace.Enter());
    // One dead mount remains, which covers the unrestricted copy of the new one.
    const auto is_dead = [&](const HostMount& mount) {
      return mount.source == target.stack.back().source && mount.device != device;
    };
    for (size_t count = target.stack.size(); count > 1 && is_dead(target.stack[count - 2]);
         --count) {
      if (umount2(target.mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) != 0) break;
    }
    return MountOnTop(tree, target.mount_point);
  }

  // Returns a detached tree. Linux before 6.15 mounts nothing on a detached mount, so this works in
  // a new namespace.
  Result<OwnedDescriptor> AssembleView(const OwnedDescriptor& base, const MountView& view) const {
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) {
      return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot create a mount namespace");
    }
    TRY(MoveMount(base, AT_FDCWD, mount_point_));
    const OwnedDescriptor root = TRY(CreateBindMount(base, view.attributes));
    TRY(MoveMount(root, AT_FDCWD, mount_point_));
    for (const NestedMount& nested : view.nested_mounts) TRY(AddNestedMount(root, nested));
    return CloneMount(root.Get(), "", AT_RECURSIVE);
  }

  Result<> AddNestedMount(const OwnedDescriptor& root, const NestedMount& nested) const {
    const OwnedDescriptor target = TRY(OpenBeneath(root, nested.path));
    if (!target) {
      Log(LogLevel::kWarning, "the mount at {:?} is lost, because its path no longer exists",
          (mount_point_ / nested.path).native());
      return {};
    }
    if (nested.is_self_bind) {
      return MoveMount(TRY(CreateBindMount(target, nested.attributes)), target.Get(), "");
    }
    Log(LogLevel::kWarning,
        "the mount at {:?} was nested in the dead mount; unmount it, and mount it again",
        (mount_point_ / nested.path).native());
    return MoveMount(TRY(restoration_.create_placeholder(IsDirectory(target))), target.Get(), "");
  }

  const ViewRestoration restoration_;
  const Path& mount_point_;
  const MountNamespace own_namespace_{"/proc/self"};
};

}  // namespace

void PreserveViews(const Path& mount_point) {
  if (geteuid() != 0) return;
  std::thread([&mount_point] {
    for (const NamespaceView& target : ListRestrictedViews(mount_point)) {
      // The view of an earlier mount is covered already.
      if (target.is_earlier_mount) continue;
      ReportFailure(CoverView(target.mount_namespace, target.mount_point), mount_point,
                    target.mount_namespace);
    }
  }).join();
}

std::future<void> StartRestoringViews(ViewRestoration restoration) {
  std::promise<void> promise;
  const std::future<void> has_own_descriptors = promise.get_future();
  std::packaged_task<void()> task(
      [restoration = std::move(restoration), promise = std::move(promise)] mutable {
        sigset_t signals;
        sigfillset(&signals);
        pthread_sigmask(SIG_BLOCK, &signals, nullptr);
        // A lookup survives SIGKILL until the connection ends, so this thread must not keep that
        // open.
        CHECK(unshare(CLONE_FILES) == 0);
        constexpr int kMountDescriptor = STDERR_FILENO + 1;
        const OwnedDescriptor detached_mount(dup2(restoration.detached_mount, kMountDescriptor));
        close_range(detached_mount ? kMountDescriptor + 1 : kMountDescriptor, ~0U, 0);
        promise.set_value();
        if (geteuid() == 0) ViewRestorer(std::move(restoration)).RestoreViews(detached_mount);
      });
  std::future<void> completion = task.get_future();
  std::thread(std::move(task)).detach();
  has_own_descriptors.wait();
  return completion;
}

}  // namespace wutong::fuse
