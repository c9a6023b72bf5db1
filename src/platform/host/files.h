// Blocking operations on the host's own small files.
#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "real_runtime/posix.h"

namespace wutong::host {

using Path = std::filesystem::path;

// Describes the current `errno`: kNotFound for ENOENT, otherwise kIo.
// Its arguments must need no allocation, which can change `errno` although it succeeds.
std::unexpected<Error> MakeSystemError(std::string_view operation, std::string_view subject);
std::unexpected<Error> MakeSystemError(std::string_view operation,
                                       const std::same_as<Path> auto& subject) {
  return MakeSystemError(operation, subject.native());
}

bool IsPathPresent(const Path& path);
// Whether `path` is `directory` or is below it. Compares the components, and accesses nothing.
bool IsPathWithin(const Path& path, const Path& directory);
// Fails with kInvalidArgument if the file is longer than `max_size`.
Result<std::string> ReadWholeFile(const Path& path, size_t max_size = 64 << 20);
// Replaces the file atomically and durably.
Result<> ReplaceFile(const Path& path, std::string_view contents, mode_t mode = 0600);
// Creates missing parents with the default mode, and `path` itself with `mode`.
Result<> CreateDirectories(const Path& path, mode_t mode = 0755);
// Succeeds if `path` is absent.
Result<> RemoveRecursively(const Path& path);

// Waits for an exclusive lock on `path`, which it creates for this user alone.
Result<real_runtime::OwnedDescriptor> LockPrivateFile(const Path& path);
// Takes an exclusive lock that lasts until the descriptor is closed or the process exits, and
// writes the process id into the file. Fails with kConflict if another process holds it.
Result<real_runtime::OwnedDescriptor> LockPidFile(const Path& path);
// Returns the process that holds the lock, or 0. Unlike the file's contents, this cannot name an
// unrelated process that has reused the id.
pid_t GetPidFileOwner(const Path& path);

}  // namespace wutong::host
