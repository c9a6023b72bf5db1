#pragma once

#include <functional>
#include <memory>

#include "fuse_linux/mounts/mount_table.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// A mount namespace of this host. Construct it on a thread that is in the node's.
class MountNamespace {
 public:
  // The namespace of the node.
  MountNamespace();
  // `path` leads to a file of nsfs.
  explicit MountNamespace(std::filesystem::path path);

  // Moves the calling thread there, with its own directory of the node's /proc as its working
  // directory. Its root is that of the namespace, or in the node's namespace that of the node.
  Result<> Enter() const;
  // Calls Enter, and returns an O_PATH descriptor of the topmost mount at `mount_point`. Fails
  // unless that has the "MAJOR:MINOR" number `device`, because a user may control the path.
  Result<real_runtime::OwnedDescriptor> OpenMount(const std::filesystem::path& mount_point,
                                                  const std::string& device) const;
  // Returns 0 if the process had exited, or may not be inspected.
  ino_t GetId() const;
  // Before Linux 6.11, this is GetId, which the kernel reuses for later namespaces.
  uint64_t GetUniqueId() const;
  bool IsOwn() const { return root_directory_.IsValid(); }
  // Whether it belongs to another user namespace than the node's mount namespace.
  bool HasOtherOwner() const { return has_other_owner_; }
  const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
  real_runtime::OwnedDescriptor descriptor_;
  real_runtime::OwnedDescriptor proc_directory_;
  real_runtime::OwnedDescriptor root_directory_;
  bool has_other_owner_ = false;
};

// Visits the node's namespace, the others that a process, a descriptor or a bind mount keeps, and
// from Linux 6.12 on all the rest. `visit` may call Enter, and the thread returns to the node's
// namespace. It should keep only those that it needs: concurrent scans that held all of them would
// keep each other's unused namespaces alive.
void VisitMountNamespaces(
    const std::function<void(const std::shared_ptr<const MountNamespace>&)>& visit);

// Detaches a result of OpenMount from the calling thread's namespace.
bool DetachMount(const real_runtime::OwnedDescriptor& root);

}  // namespace wutong::fuse
