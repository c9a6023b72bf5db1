#include "host/network_namespace.h"

#include <fcntl.h>
#include <sched.h>

#include "host/files.h"

namespace wutong::host {

std::string GetNetworkNamespace(const std::string& process) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/ns/net", process), error);
}

Result<> EnterNetworkNamespace(const std::string& name, pid_t pid) {
  if (GetNetworkNamespace("self") == name) return {};
  if (GetNetworkNamespace(std::to_string(pid)) == name) {
    const real_runtime::OwnedDescriptor descriptor(
        open(fmt::format("/proc/{}/ns/net", pid).c_str(), O_RDONLY | O_CLOEXEC));
    if (setns(descriptor.Get(), CLONE_NEWNET) == 0) return {};
  }
  return MakeError(ErrorCode::kUnavailable,
                   "cannot enter the node's network namespace {}; run this command there", name);
}

}  // namespace wutong::host
