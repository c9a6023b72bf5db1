#include "host/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <optional>

namespace wutong::host {
namespace {

Result<> WriteAll(int descriptor, std::string_view contents, const Path& path) {
  while (!contents.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(descriptor, contents.data(), contents.size()));
    if (size < 0) return MakeSystemError("write", path);
    contents.remove_prefix(size);
  }
  return {};
}

// An owner outside the caller's PID namespace has the id 0.
std::optional<pid_t> FindWriteLockOwner(const Path& path) {
  const real_runtime::OwnedDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_RDLCK};
  if (!file || fcntl(file.Get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK)
    return std::nullopt;
  return lock.l_pid;
}

}  // namespace

Result<real_runtime::OwnedDescriptor> LockPrivateFile(const Path& path) {
  real_runtime::OwnedDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return MakeSystemError("open", path);
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(file.Get(), F_SETLKW, &lock) != 0) return MakeSystemError("lock", path);
  return file;
}

std::unexpected<Error> MakeSystemError(std::string_view operation, std::string_view subject) {
  const int error_number = errno;
  return real_runtime::MakeErrnoError(
      error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIo,
      fmt::format("cannot {} {:?}", operation, subject), error_number);
}

bool IsPathPresent(const Path& path) { return access(path.c_str(), F_OK) == 0; }

bool IsPathWithin(const Path& path, const Path& directory) {
  return std::mismatch(directory.begin(), directory.end(), path.begin(), path.end()).first ==
         directory.end();
}

Result<std::string> ReadWholeFile(const Path& path, size_t max_size) {
  const real_runtime::OwnedDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return MakeSystemError("open", path);
  std::string contents;
  std::array<char, 16384> chunk;
  while (contents.size() <= max_size) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(file.Get(), chunk.data(), chunk.size()));
    if (size < 0) return MakeSystemError("read", path);
    if (size == 0) return contents;
    contents.append(chunk.data(), size);
  }
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is longer than {} bytes", path.string(),
                   max_size);
}

Result<> ReplaceFile(const Path& path, std::string_view contents, mode_t mode) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const real_runtime::OwnedDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file) return MakeSystemError("create", path);
  Result<> result = WriteAll(file.Get(), contents, path);
  if (result && (fchmod(file.Get(), mode) != 0 || fsync(file.Get()) != 0 ||
                 rename(temporary_path.c_str(), path.c_str()) != 0)) {
    result = MakeSystemError("replace", path);
  }
  if (!result) {
    unlink(temporary_path.c_str());
    return result;
  }
  const Path parent = std::filesystem::absolute(path).parent_path();
  const real_runtime::OwnedDescriptor directory(
      open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory || fsync(directory.Get()) != 0) return MakeSystemError("synchronize", parent);
  return {};
}

Result<> CreateDirectories(const Path& path, mode_t mode) {
  if (path.has_parent_path() && path.has_relative_path() && !IsPathPresent(path.parent_path())) {
    TRY(CreateDirectories(path.parent_path()));
  }
  if (mkdir(path.c_str(), mode) != 0 && errno != EEXIST) {
    return MakeSystemError("create directory", path);
  }
  return {};
}

Result<> RemoveRecursively(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (!error) return {};
  return MakeError(ErrorCode::kIo, "cannot remove {:?}: {}", path.string(), error.message());
}

// Any user can hold a read lock on the pid file, so each process replaces it with one that it has
// locked before making it readable. The lock of a private file orders the replacements.
Result<real_runtime::OwnedDescriptor> LockPidFile(const Path& path) {
  const real_runtime::OwnedDescriptor guard = TRY(LockPrivateFile(path.string() + ".lock"));
  if (const std::optional<pid_t> owner = FindWriteLockOwner(path)) {
    return MakeError(ErrorCode::kConflict, "{:?} is locked by running process {}", path.string(),
                     *owner);
  }
  std::ignore = truncate(path.c_str(), 0);  // Makes room, if the file system is full.
  const Path new_path = path.string() + ".new";
  unlink(new_path.c_str());
  real_runtime::OwnedDescriptor file = TRY(LockPrivateFile(new_path));
  TRY(WriteAll(file.Get(), fmt::format("{}\n", getpid()), new_path));
  if (fchmod(file.Get(), 0644) != 0 || rename(new_path.c_str(), path.c_str()) != 0) {
    return MakeSystemError("replace", path);
  }
  return file;
}

pid_t GetPidFileOwner(const Path& path) { return FindWriteLockOwner(path).value_or(0); }

}  // namespace wutong::host
