#include "fuse/handlers/caller_visibility.h"

#include <fcntl.h>

namespace wutong::fuse {

bool NeedsVisibleCaller(const Request& request) {
  ArgumentReader arguments = request.arguments;
  switch (request.header.opcode) {
    case FUSE_OPEN:
    case FUSE_OPENDIR:
    case FUSE_CREATE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
    case FUSE_FALLOCATE:
      return true;
    case FUSE_WRITE:  // A write-back has no caller.
      return (arguments.ReadStruct<fuse_write_in>().write_flags & FUSE_WRITE_CACHE) == 0;
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return arguments.ReadStruct<fuse_lk_in>().lk.type != F_UNLCK;
    default:
      return false;
  }
}

}  // namespace wutong::fuse
