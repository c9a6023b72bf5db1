#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace wutong::real_runtime {

// Closes a file descriptor on destruction.
class OwnedDescriptor {
 public:
  explicit OwnedDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  OwnedDescriptor(OwnedDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  OwnedDescriptor& operator=(OwnedDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~OwnedDescriptor() {
    if (IsValid()) close(descriptor_);
  }

  bool IsValid() const { return descriptor_ >= 0; }
  explicit operator bool() const { return IsValid(); }
  int Get() const { return descriptor_; }
  // The caller must close the result.
  int ReleaseOwnership() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_;
};

// The message is `operation` followed by the description of `error_number`.
inline std::unexpected<Error> MakeErrnoError(ErrorCode code, std::string_view operation,
                                             int error_number = errno) {
  return MakeError(code, "{}: {}", operation, std::generic_category().message(error_number));
}

}  // namespace wutong::real_runtime
