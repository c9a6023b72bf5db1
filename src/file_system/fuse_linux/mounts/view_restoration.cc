#include "fuse_linux/mounts/view_restoration.h"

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
#include "fuse_linux/mounts/mount_operations.h"
#include "fuse_linux/mounts/mount_views.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "host/files.h"

namespace wutong::fuse {
namespace {

using host::MakeSystemError;
using host::Path;
using real_runtime::OwnedDescriptor;

// How long the new mount waits for the path of a nested mount. A self-bind is lost after that.
constexpr Duration kLookupTimeout = 2s;
constexpr Duration kSelfBindLookupTimeout = 30s;
// A caller that has passed a path just before it got its placeholder must still fail.
constexpr Duration kPlaceholderOverlap = 200ms;

Result<OwnedDescriptor> CreateBindMount(const OwnedDescriptor& source, uint64_t attributes) {
  return CloneMount(source.Get(), "", 0,
                    {.attr_set = attributes, .attr_clr = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOEXEC});
}

// Unlike the mount table, this also works after the dead mount has been detached.
bool IsDeadMountReadOnly(const OwnedDescriptor& root) {
  return fchownat(root.Get(), "", -1, -1, AT_EMPTY_PATH) != 0 && errno == EROFS;
}

Result<> AddMountAttributes(const OwnedDescriptor& root, uint64_t attributes) {
  mount_attr change{.attr_set = attributes};
  if (mount_setattr(root.Get(), "", AT_EMPTY_PATH, &change, sizeof(change)) == 0) return {};
  return real_runtime::MakeErrnoError(ErrorCode::kIo, "mount_setattr failed");
}

// Returns an invalid descriptor if `path` is absent, or a symbolic link has replaced a part of it.
Result<OwnedDescriptor> OpenBeneath(const OwnedDescriptor& directory, const Path& path) {
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  OwnedDescriptor file(
      static_cast<int>(syscall(SYS_openat2, directory.Get(), path.c_str(), &how, sizeof(how))));
  if (file || errno == ENOENT || errno == ENOTDIR || errno == ELOOP) return file;
  return MakeSystemError("open", path);
}

struct statx ReadCachedStatus(const OwnedDescriptor& file) {
  struct statx status{};
  statx(file.Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status);
  return status;
}

// The result says whether `path` exists. The lookup waits while that is unavailable.
std::future<bool> StartLookup(const OwnedDescriptor& root, const Path& path) {
  std::packaged_task<bool()> task([copy = OwnedDescriptor(dup(root.Get())), path] {
    const Result<OwnedDescriptor> file = OpenBeneath(copy, path);
    return file && file->IsValid();
  });
  std::future<bool> is_present = task.get_future();
  std::thread(std::move(task)).detach();
  return is_present;
}

Result<> CoverMount(const OwnedDescriptor& root) {
  return MountOnTop(TRY(CloneMount(root.Get(), "", AT_RECURSIVE, {.propagation = MS_PRIVATE})),
                    root);
}

// A remount that has resolved its path can be waiting for the kernel's lock of all mounts. A change
// of the propagation queues behind it, even if it then fails because `dead_root` is detached.
void WaitForRemounts(const OwnedDescriptor& dead_root) {
  std::ignore = SetPropagation(dead_root, MS_PRIVATE);
}

// Changes the namespace of its thread.
class ViewPreserver {
 public:
  ViewPreserver(const Path& mount_point, MountChange kind)
      : mount_point_(mount_point), kind_(kind) {}

  bool MayPropagate() const { return MayReceiveChange(own_mount_); }

  void CoverOwnView() const {
    // A namespace that is created from now on inherits this cover. With it, the unmounts of nested
    // mounts would not propagate, and their file systems would stay busy.
    if (kind_ == MountChange::kUncover && own_view_.nested_mounts.empty()) {
      const MountNamespace own_namespace;
      if (const auto root = own_namespace.OpenMount(mount_point_, own_mount_.device)) {
        ReportFailure(CoverMount(*root), mount_point_, own_namespace);
      }
    }
  }

  void CoverViews() {
    for (const NamespaceView& target : ListViews(mount_point_, own_mount_, covered_directories_)) {
      ReportFailure(CoverView(target), mount_point_, *target.mount_namespace);
    }
  }

  // Gives the views without a cover the flags that they had when the change propagated.
  void CopyAttributes() const {
    const HostMount new_mount = GetTopmostMount(mount_point_);
    const auto add_attributes = [&](const NamespaceView& target, uint64_t attributes) {
      if ((attributes & ~own_view_.attributes) == 0) return;
      const auto root = target.mount_namespace->OpenMount(target.mount_point, new_mount.device);
      if (!root) return;  // The view is still dead, or has been unmounted.
      ReportFailure(AddMountAttributes(*root, attributes), mount_point_, *target.mount_namespace);
    };
    for (const auto& [target, root] : uncovered_views_) {
      WaitForRemounts(root);
      add_attributes(target,
                     target.view.attributes | (IsDeadMountReadOnly(root) ? MOUNT_ATTR_RDONLY : 0));
    }
    if (kind_ != MountChange::kMountOnTop) return;
    for (const NamespaceView& target : ListViews(mount_point_, new_mount)) {
      if (target.stack.size() > 1)
        add_attributes(target, GetMountAttributes(target.stack.end()[-2]));
    }
  }

 private:
  // An unmount propagates to any mount on the same directory, even of another file system. Returns
  // the `covered_directory` of each mount that the change can detach.
  std::set<std::string> ListAffectedDirectories() const {
    std::set<std::string> directories;
    if (kind_ == MountChange::kMountOnTop) return directories;
    std::vector<HostMount> stack = ReadMountStacks()[mount_point_];
    std::erase_if(stack, std::not_fn(&HostMount::IsWutong));
    for (size_t index = kind_ == MountChange::kUncover ? 1 : 0; index < stack.size(); ++index) {
      directories.insert(stack[index].covered_directory);
    }
    directories.erase("");
    return directories;
  }

  bool MayReceiveChange(const HostMount& mount) const {
    if (kind_ == MountChange::kMountOnTop) {
      return mount.has_propagation && mount.device == own_mount_.device;
    }
    return mount.IsWutong() && !mount.has_private_parent &&
           mount.covered_directory == own_mount_.covered_directory;
  }

  Result<> CoverView(const NamespaceView& target) {
    const MountNamespace& mount_namespace = *target.mount_namespace;
    if (target.IsIsolated()) return {};
    if (target.is_other_mount) {
      return CoverMount(
          TRY(mount_namespace.OpenMount(target.mount_point, target.stack.back().device)));
    }
    // The view of an earlier mount is covered already.
    if (target.is_earlier_mount ||
        (mount_namespace.IsOwn() &&
         std::ranges::none_of(target.stack,
                              std::bind_front(&ViewPreserver::MayReceiveChange, this)))) {
      return {};
    }
    bool needs_cover = target.view != MountView() && target.view != own_view_;
    // Such a view would stay dead. See ViewRestorer::RestoreOtherViews. A mount with nested mounts
    // answers requests before it is attached, so a write could precede CopyAttributes.
    if (mount_namespace.HasOtherOwner() && kind_ != MountChange::kUnmount &&
        target.view.nested_mounts.empty() && own_view_.nested_mounts.empty()) {
      needs_cover = false;
    }
    if (!needs_cover && kind_ != MountChange::kUncover) return {};
    OwnedDescriptor root = TRY(mount_namespace.OpenMount(target.mount_point, own_mount_.device));
    if (needs_cover) return CoverMount(root);
    uncovered_views_.emplace_back(target, std::move(root));
    return {};
  }

  const Path& mount_point_;
  const MountChange kind_;
  const HostMount own_mount_ = GetTopmostMount(mount_point_);
  const MountView own_view_ = GetMountView(ReadMountStacks(), mount_point_);
  const std::set<std::string> covered_directories_ = ListAffectedDirectories();
  std::vector<std::pair<NamespaceView, OwnedDescriptor>> uncovered_views_;
};

// Changes the namespace of its thread.
class ViewRestorer {
 public:
  explicit ViewRestorer(ViewRestoration restoration)
      : restoration_(std::move(restoration)), mount_point_(restoration_.mount_point) {}

  void RestoreViews(OwnedDescriptor detached_mount, std::promise<void> completion) const {
    const Result<> result = detached_mount ? RestoreOwnView(detached_mount) : Result<>();
    detached_mount = OwnedDescriptor();
    ReportFailure(result, mount_point_, own_namespace_);
    if (!result) return completion.set_value();
    pending_.SavePaths();
    const HostMount new_mount = GetTopmostMount(mount_point_);
    // The second pass finds the namespaces that have inherited a dead view during the first.
    if (new_mount.has_propagation && RestoreOtherViews(new_mount)) RestoreOtherViews(new_mount);
    completion.set_value();
    AddLatePlaceholders(new_mount.device);
  }

 private:
  // Returns whether there was a view to restore.
  bool RestoreOtherViews(const HostMount& new_mount) const {
    std::vector<NamespaceView> targets = ListViews(mount_point_, new_mount);
    // Only propagation locks a mount's flags. The owner of a user namespace could otherwise clear
    // `nodev`.
    std::erase_if(targets, [](const NamespaceView& target) {
      return !target.is_earlier_mount || target.mount_namespace->HasOtherOwner();
    });
    std::ranges::sort(targets, {},
                      [](const NamespaceView& target) { return target.view.nested_mounts.size(); });
    for (const NamespaceView& target : targets) {
      ReportFailure(RestoreView(target, new_mount.device), mount_point_, *target.mount_namespace);
    }
    return !targets.empty() && own_namespace_.Enter();
  }

  // Each propagates to the other views.
  void AddLatePlaceholders(const std::string& device) const {
    while (std::optional<std::vector<Path>> paths = pending_.WaitForLookups()) {
      std::erase_if(*paths, [&](const Path& path) {
        const Result<OwnedDescriptor> root = own_namespace_.OpenMount(mount_point_, device);
        const Result<OwnedDescriptor> target = root ? OpenBeneath(*root, path) : OwnedDescriptor();
        return !target || !*target || !AddPlaceholder(*target);
      });
      std::this_thread::sleep_for(kPlaceholderOverlap);
      for (const Path& path : *paths) pending_.RemovePath(path);
      pending_.SavePaths();
    }
  }

  // Returns once the node has joined, and fails after it has disconnected.
  Result<> WaitForRoot(const OwnedDescriptor& root) const {
    struct statx status{};
    if (statx(root.Get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MODE, &status) == 0)
      return {};
    return MakeSystemError("stat", mount_point_);
  }

  Result<> FindPendingMounts(const OwnedDescriptor& root, const MountView& view) const {
    for (const NestedMount& nested : view.nested_mounts) pending_.TrackPath(nested.path);
    TRY(WaitForRoot(root));
    std::map<Path, std::future<bool>> lookups;
    for (const NestedMount& nested : view.nested_mounts) {
      lookups[nested.path] = StartLookup(root, nested.path);
    }
    const TimePoint start_time = std::chrono::steady_clock::now();
    for (const NestedMount& nested : view.nested_mounts) {
      std::future<bool>& is_present = lookups.at(nested.path);
      const Duration timeout = nested.is_self_bind ? kSelfBindLookupTimeout : kLookupTimeout;
      if (pending_.IsPathPending(nested.path) ||
          (is_present.wait_until(start_time + timeout) == std::future_status::ready &&
           is_present.get())) {
        pending_.RemovePath(nested.path);
        continue;
      }
      pending_.MarkPending(nested.path);
      Log(LogLevel::kWarning,
          "the mount at {:?} was nested in the dead mount, and its path is absent or unavailable; "
          "when the path returns, unmount it, and mount it again",
          (mount_point_ / nested.path).native());
    }
    pending_.SavePaths();
    // The lookups have failed if the node is stopping. The dead mount must then keep its view.
    return WaitForRoot(root);
  }

  Result<> RestoreOwnView(const OwnedDescriptor& new_mount) const {
    const MountView view = GetMountView(ReadMountStacks(), mount_point_);
    TRY(FindPendingMounts(new_mount, view));
    const OwnedDescriptor tree = TRY(AssembleView(new_mount, view));
    TRY(own_namespace_.Enter());
    return restoration_.attach_mount(tree.Get());
  }

  Result<> RestoreView(const NamespaceView& target, const std::string& device) const {
    TRY(own_namespace_.Enter());
    const OwnedDescriptor tree = TRY(AssembleView(
        TRY(CloneMount(AT_FDCWD, mount_point_, 0, {.propagation = MS_SLAVE})), target.view));
    const auto open_mount = [&target](size_t index) {
      return target.mount_namespace->OpenMount(target.mount_point, target.stack[index].device);
    };
    size_t index = target.stack.size() - 1;
    const OwnedDescriptor dead_root = TRY(open_mount(index));
    // One dead mount remains, which covers the unrestricted copy of the new one.
    const auto is_dead = [&](const HostMount& mount) {
      return mount.source == target.stack.back().source && mount.device != device;
    };
    while (index > 0 && is_dead(target.stack[index - 1]) && DetachMount(TRY(open_mount(index)))) {
      --index;
    }
    TRY(MountOnTop(tree, TRY(open_mount(index))));
    // A starting sandbox may have set the flag since the view was read.
    WaitForRemounts(dead_root);
    return IsDeadMountReadOnly(dead_root) ? AddMountAttributes(tree, MOUNT_ATTR_RDONLY)
                                          : Result<>();
  }

  // Returns a detached tree. Linux before 6.15 mounts nothing on a detached mount, so this works in
  // a new namespace.
  Result<OwnedDescriptor> AssembleView(const OwnedDescriptor& base, const MountView& view) const {
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) {
      return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot create a mount namespace");
    }
    // Any local directory will do. A mount on the node's root would wait for its stalled lookups.
    TRY(MoveMount(base, AT_FDCWD, kProcDirectory));
    if (mount_attr change{.attr_set = view.attributes,
                          .attr_clr = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOEXEC};
        mount_setattr(base.Get(), "", AT_EMPTY_PATH, &change, sizeof(change)) != 0) {
      return MakeSystemError("set the flags of", mount_point_);
    }
    for (const NestedMount& nested : view.nested_mounts) TRY(AddNestedMount(base, nested));
    return CloneMount(base.Get(), "", AT_RECURSIVE);
  }

  Result<> AddNestedMount(const OwnedDescriptor& root, const NestedMount& nested) const {
    if (pending_.IsPathPending(nested.path)) return {};
    const OwnedDescriptor target = TRY(OpenBeneath(root, nested.path));
    if (!target) {
      if (nested.is_self_bind && nested.attributes == 0) return {};  // It restricted nothing.
      return MakeError(ErrorCode::kNotFound,
                       "the path of the nested mount {:?} no longer exists, so the view stays dead",
                       nested.path.native());
    }
    if (nested.is_self_bind) {
      return MoveMount(TRY(CreateBindMount(target, nested.attributes)), target.Get(), "");
    }
    Log(LogLevel::kWarning,
        "the mount at {:?} was nested in the dead mount; unmount it, and mount it again",
        (mount_point_ / nested.path).native());
    return AddPlaceholder(target);
  }

  Result<> AddPlaceholder(const OwnedDescriptor& target) const {
    const struct statx status = ReadCachedStatus(target);
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) return {};  // It is mounted again.
    return MoveMount(TRY(restoration_.create_placeholder(S_ISDIR(status.stx_mode))), target.Get(),
                     "");
  }

  const ViewRestoration restoration_;
  const Path& mount_point_;
  PendingMounts& pending_ = *restoration_.pending_mounts;
  const MountNamespace own_namespace_;
};

}  // namespace

Result<> PreserveViews(const Path& mount_point, MountChange kind,
                       const std::function<Result<>()>& change) {
  ViewPreserver preserver(mount_point, kind);
  if (!preserver.MayPropagate()) return change();
  std::thread(&ViewPreserver::CoverOwnView, &preserver).join();
  std::thread(&ViewPreserver::CoverViews, &preserver).join();
  TRY(change());
  std::thread(&ViewPreserver::CopyAttributes, &preserver).join();
  return {};
}

// A namespace that is copied from the node's during the scan must not receive the unmount. So the
// node's mounts stop propagating, and the unmount starts from an earlier copy of its namespace.
Result<> UncoverNewMount(const Path& mount_point, int new_mount) {
  ViewPreserver preserver(mount_point, MountChange::kUncover);
  if (!preserver.MayPropagate()) return DetachTopmostMount(mount_point);
  const OwnedDescriptor new_root(dup(new_mount));
  const OwnedDescriptor dead_root(open(mount_point.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  const OwnedDescriptor peer = TRY(CloneMount(new_mount, "", 0));
  const MountNamespace own_namespace;
  const auto uncover = [&]() -> Result<> {
    if (unshare(CLONE_NEWNS) != 0) return MakeSystemError("copy the namespace of", mount_point);
    const OwnedDescriptor copied_root(open(mount_point.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    const MountNamespace copy(Path(kProcDirectory) / "thread-self/ns/mnt");
    TRY(own_namespace.Enter());
    TRY(SetPropagation(dead_root, MS_PRIVATE, AT_RECURSIVE));
    TRY(SetPropagation(new_root, MS_PRIVATE));
    preserver.CoverViews();
    TRY(copy.Enter());
    if (!DetachMount(copied_root)) return MakeSystemError("unmount", mount_point);
    TRY(own_namespace.Enter());
    TRY(DetachTopmostMount(mount_point));
    if (move_mount(peer.Get(), "", new_mount, "",
                   MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH | MOVE_MOUNT_SET_GROUP) != 0) {
      return MakeSystemError("restore the propagation of", mount_point);
    }
    preserver.CopyAttributes();
    return {};
  };
  return std::async(std::launch::async, uncover).get();
}

std::future<void> StartRestoringViews(ViewRestoration restoration) {
  std::promise<void> promise;
  const std::future<void> has_own_descriptors = promise.get_future();
  std::promise<void> restored;
  std::future<void> completion = restored.get_future();
  std::thread([restoration = std::move(restoration), promise = std::move(promise),
               restored = std::move(restored)] mutable {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    // A lookup survives SIGKILL until the connection ends, so this thread must not keep that
    // open.
    CHECK(unshare(CLONE_FILES) == 0);
    constexpr int kMountDescriptor = STDERR_FILENO + 1;
    OwnedDescriptor detached_mount(dup2(restoration.detached_mount, kMountDescriptor));
    close_range(detached_mount ? kMountDescriptor + 1 : kMountDescriptor, ~0U, 0);
    promise.set_value();
    ViewRestorer(std::move(restoration))
        .RestoreViews(std::move(detached_mount), std::move(restored));
  }).detach();
  has_own_descriptors.wait();
  return completion;
}

}  // namespace wutong::fuse
