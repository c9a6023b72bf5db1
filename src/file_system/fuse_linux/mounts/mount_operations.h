// The steps from which views are restored or isolated. They use the calling thread's namespace.
#pragma once

#include <sys/mount.h>

#include "fuse_linux/mounts/mount_namespace.h"

namespace wutong::fuse {

// Returns a detached copy. `flags` is 0 or AT_RECURSIVE.
Result<real_runtime::OwnedDescriptor> CloneMount(int directory, const std::filesystem::path& path,
                                                 unsigned flags, mount_attr change = {});
Result<> MoveMount(const real_runtime::OwnedDescriptor& mount, int directory,
                   const std::filesystem::path& path);
// `propagation` is MS_SLAVE or MS_PRIVATE.
Result<> SetPropagation(const real_runtime::OwnedDescriptor& root, uint64_t propagation,
                        unsigned flags = 0);
// Does not propagate to the node's namespace.
Result<> MountOnTop(const real_runtime::OwnedDescriptor& tree,
                    const real_runtime::OwnedDescriptor& root);
// Also aborts its connection.
Result<> DetachTopmostMount(const std::filesystem::path& mount_point);
HostMount GetTopmostMount(const std::filesystem::path& mount_point);
// Logs `result` if it is an error.
void ReportFailure(const Result<>& result, const std::filesystem::path& mount_point,
                   const MountNamespace& target);

}  // namespace wutong::fuse
