// Descends into directories through descriptors, so that a concurrent change cannot redirect it.
#pragma once

#include <dirent.h>

#include <memory>
#include <string>

#include "real_runtime/posix.h"

namespace wutong::cli {

struct StreamCloser {
  void operator()(DIR* stream) const { closedir(stream); }
};
using DirectoryStream = std::unique_ptr<DIR, StreamCloser>;

// Resolves `path` as usual; "" is the working directory. The result serves only for lookups.
real_runtime::OwnedDescriptor OpenParent(const std::string& path);
// Follows no symbolic link, and enters no mount point. On a failure, sets errno.
real_runtime::OwnedDescriptor OpenSubdirectory(const real_runtime::OwnedDescriptor& parent,
                                               const std::string& name);
// Returns null, with errno unchanged, if `directory` is not open.
DirectoryStream OpenStream(const real_runtime::OwnedDescriptor& directory);

}  // namespace wutong::cli
