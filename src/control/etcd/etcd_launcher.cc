#include "etcd/etcd_launcher.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <functional>

#include "etcd/etcd_arguments.h"
#include "etcd/etcd_client.h"
#include "etcd/handshake_limiter.h"
#include "host/child_process.h"
#include "runtime/network.h"

namespace wutong::etcd {
namespace {

std::string GetOption(const std::vector<std::string>& arguments, std::string_view prefix) {
  const auto argument = std::ranges::find_if(
      arguments, [&](const std::string& entry) { return entry.starts_with(prefix); });
  return argument == arguments.end() ? "" : argument->substr(prefix.size());
}

Result<> HandOverLeadership(const std::vector<std::string>& arguments, const HostAndPort& client) {
  const auto get_option = std::bind_front(GetOption, std::cref(arguments));
  return EtcdClient(
             {get_option("--trusted-ca-file="), get_option("--cert-file="),
              get_option("--key-file=")},
             {host::SocketAddress{client.host, client.port}.AddToPort(-kEtcdClientPortOffset)})
      .HandOverLeadership();
}

}  // namespace

Result<> RunEtcdLauncher(const std::vector<std::string>& arguments) {
  prctl(PR_SET_NAME, "wutong-etcd");
  const HostAndPort client =
      TRY(ParseAddress(GetOption(arguments, "--advertise-client-urls=https://")));
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGCHLD);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  const pid_t pid = TRY(host::StartChildProcess(
      {.arguments = arguments, .environment = {kEtcdEnvironment}, .dies_with_parent = true}));
  HandshakeLimiter limiter(pid, client.port);
  constexpr timespec kCheckInterval{.tv_sec = 1};
  while (sigtimedwait(&signals, nullptr, &kCheckInterval) != SIGTERM) {
    if (int status = 0; waitpid(pid, &status, WNOHANG) != 0) {
      if (status == 0) return {};  // The supervisor takes that for the member's removal.
      return MakeError(ErrorCode::kUnavailable, "etcd exited with wait status {}", status);
    }
    limiter.CloseStalledConnections();
  }
  // Otherwise the other members elect a leader.
  std::ignore = HandOverLeadership(arguments, client);
  kill(pid, SIGKILL);
  waitpid(pid, nullptr, 0);
  return {};
}

}  // namespace wutong::etcd
