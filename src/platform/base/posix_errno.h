#pragma once

#include <cerrno>

#include "base/result.h"

namespace wutong {

// Returns the errno that the caller of a file operation sees for `error`.
inline int GetPosixErrno(const Error& error) {
  return error.code == ErrorCode::kPosix ? error.posix_errno : EIO;
}

}  // namespace wutong
