#include "etcd/etcd_version.h"

#include <array>
#include <cstdio>
#include <cstring>

namespace wutong::etcd {

Result<std::string> CheckEtcdVersion() {
  std::array<char, 32> version{};
  int match_count = 0;
  // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
  if (std::FILE* output = popen("etcd --version 2>/dev/null", "re")) {
    match_count = std::fscanf(output, "etcd Version: %31s", version.data());
    pclose(output);
  }
  if (match_count != 1) return MakeError(ErrorCode::kNotFound, "a controller needs etcd in PATH");
  const auto is_in_range = [&](const char* first, const char* end) {
    return strverscmp(version.data(), first) >= 0 && strverscmp(version.data(), end) < 0;
  };
  // Earlier patch releases can lose or repeat a commit at a crash. 3.7 lacks an option that
  // MakeEtcdArguments passes.
  if (is_in_range("3.4.21", "3.5") || is_in_range("3.5.6", "3.7")) return version.data();
  return MakeError(ErrorCode::kInvalidArgument,
                   "etcd has version {}, and a controller needs 3.4 from 3.4.21 on, 3.5 from 3.5.6 "
                   "on, or 3.6",
                   version.data());
}

}  // namespace wutong::etcd
