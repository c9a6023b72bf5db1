// Resolves a path that was found earlier, and whose directories another user may have replaced by
// symbolic links since.
#pragma once

#include <sys/stat.h>

#include <compare>
#include <string>

#include "real_runtime/posix.h"

namespace wutong::cli {

struct FileIdentity {
  dev_t device = 0;
  ino_t inode = 0;

  friend auto operator<=>(const FileIdentity&, const FileIdentity&) = default;
};

struct TrustedDirectory {
  real_runtime::OwnedDescriptor descriptor;  // Serves only for lookups.
  FileIdentity identity;
};

// Follows a symbolic link only if no other user than root and the caller can have put it there.
// "" is the working directory. An error has a `posix_errno`, and only the cause as its message.
Result<TrustedDirectory> OpenTrustedDirectory(const std::string& path);

}  // namespace wutong::cli
