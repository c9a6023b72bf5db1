#include "cli/trusted_path.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <array>
#include <climits>
#include <filesystem>

namespace wutong::cli {
namespace {

using real_runtime::OwnedDescriptor;

std::unexpected<Error> MakeLookupError(int error_number) {
  auto error = MakeError(ErrorCode::kIo, "{}", std::generic_category().message(error_number));
  error.error().posix_errno = error_number;
  return error;
}

Result<struct statx> ReadStatus(const OwnedDescriptor& file, unsigned mask) {
  struct statx status{};
  if (!file || statx(file.Get(), "", AT_EMPTY_PATH, mask, &status) != 0) {
    return MakeLookupError(errno);
  }
  return status;
}

bool IsTrustedUser(uid_t user_id) { return user_id == 0 || user_id == geteuid(); }

// `link_count` counts the links that have been followed for the whole path.
Result<OwnedDescriptor> OpenComponents(const OwnedDescriptor& start,
                                       const std::filesystem::path& path, int& link_count);

Result<OwnedDescriptor> OpenComponent(const OwnedDescriptor& directory, const std::string& name,
                                      int& link_count) {
  constexpr int kMaxLinkCount = 40;  // As in the kernel.
  const auto open_entry = [&](int flags) {
    return OwnedDescriptor(openat(directory.Get(), name.c_str(), flags | O_PATH | O_CLOEXEC));
  };
  if (OwnedDescriptor entry = open_entry(O_DIRECTORY | O_NOFOLLOW)) return entry;
  if (errno != ENOTDIR) return MakeLookupError(errno);
  const struct statx link = TRY(ReadStatus(open_entry(O_NOFOLLOW), STATX_TYPE | STATX_UID));
  if (!S_ISLNK(link.stx_mode)) return MakeLookupError(ENOTDIR);
  const struct statx parent = TRY(ReadStatus(directory, STATX_MODE | STATX_UID));
  // With an ACL, the group's bits bound the permissions of all named users.
  const bool is_replaceable = (parent.stx_mode & (S_IWGRP | S_IWOTH)) != 0 &&
                              ((parent.stx_mode & S_ISVTX) == 0 || !IsTrustedUser(link.stx_uid));
  if (is_replaceable || !IsTrustedUser(parent.stx_uid)) {
    auto error = MakeLookupError(ELOOP);
    error.error().message = fmt::format(
        "{:?} is a symbolic link that another user can replace; name the path without it", name);
    return error;
  }
  if (++link_count > kMaxLinkCount) return MakeLookupError(ELOOP);
  // The text of a link such as /proc/PID/root need not lead to its target.
  if (struct statfs usage{};
      fstatfs(directory.Get(), &usage) == 0 && usage.f_type == PROC_SUPER_MAGIC) {
    if (OwnedDescriptor target = open_entry(O_DIRECTORY)) return target;
    return MakeLookupError(errno);
  }
  std::array<char, PATH_MAX> text;
  const ssize_t size = readlinkat(directory.Get(), name.c_str(), text.data(), text.size());
  if (size < 0) return MakeLookupError(errno);
  return OpenComponents(directory, std::string_view(text.data(), size), link_count);
}

Result<OwnedDescriptor> OpenComponents(const OwnedDescriptor& start,
                                       const std::filesystem::path& path, int& link_count) {
  OwnedDescriptor directory(openat(start ? start.Get() : AT_FDCWD, path.is_absolute() ? "/" : ".",
                                   O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory) return MakeLookupError(errno);
  for (const std::filesystem::path& name : path.relative_path()) {
    if (!name.empty()) directory = TRY(OpenComponent(directory, name, link_count));
  }
  return directory;
}

}  // namespace

Result<TrustedDirectory> OpenTrustedDirectory(const std::string& path) {
  int link_count = 0;
  OwnedDescriptor directory = TRY(OpenComponents(OwnedDescriptor(), path, link_count));
  const struct statx status = TRY(ReadStatus(directory, STATX_INO));
  return TrustedDirectory{std::move(directory),
                          {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino}};
}

}  // namespace wutong::cli
