// The local directory under a mount point. systemd removes even a dead mount, at shutdown or with
// the node's service, so only the directory's immutable attribute keeps programs out at all times.
#pragma once

#include "host/files.h"

namespace wutong::daemon {

// Sets or clears that attribute of the directory, and of all directories and regular files below
// it, whether or not a mount covers the canonical `mount_point`. Needs root, and a file system that
// has the attribute. The symbolic links below it have other names while the attribute is set.
Result<> SetLocalDirectoryImmutable(const host::Path& mount_point, bool is_immutable);

// Removes the dead mounts at `mount_point`, and makes its local directory writable again.
Result<> ReleaseMountPoint(const host::Path& mount_point);

}  // namespace wutong::daemon
