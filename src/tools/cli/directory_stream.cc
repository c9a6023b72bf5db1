#include "cli/directory_stream.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace wutong::cli {

real_runtime::OwnedDescriptor OpenParent(const std::string& path) {
  return real_runtime::OwnedDescriptor(
      open(path.empty() ? "." : path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

real_runtime::OwnedDescriptor OpenSubdirectory(const real_runtime::OwnedDescriptor& parent,
                                               const std::string& name) {
  open_how how{.flags = O_RDONLY | O_DIRECTORY | O_CLOEXEC,
               .resolve = RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV};
  return real_runtime::OwnedDescriptor(
      static_cast<int>(syscall(SYS_openat2, parent.Get(), name.c_str(), &how, sizeof(how))));
}

DirectoryStream OpenStream(const real_runtime::OwnedDescriptor& directory) {
  if (!directory) return nullptr;
  const int descriptor = dup(directory.Get());
  return DirectoryStream(descriptor < 0 ? nullptr : fdopendir(descriptor));
}

}  // namespace wutong::cli
