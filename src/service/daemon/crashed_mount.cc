#include "daemon/crashed_mount.h"

#include <sys/stat.h>

#include "daemon/admin_client.h"
#include "fuse_linux/connection/keeper_protocol.h"

namespace wutong::daemon {
namespace {

using real_runtime::OwnedDescriptor;

constexpr char kKeeperSocketFile[] = "keeper.sock";
// The watchdog first waits for the node's exit, and drops the kernel's caches for up to 60 s more.
constexpr timeval kReplyTimeout{.tv_sec = 90};

bool SendCommand(const OwnedDescriptor& keeper, fuse::KeeperCommand command) {
  return send(keeper.Get(), &command, sizeof(command), MSG_NOSIGNAL) == sizeof(command);
}

}  // namespace

Result<OwnedDescriptor> CreateKeeperSocket(const host::Path& runtime_directory) {
  const auto address = TRY(AdminSocketAddress::Open(runtime_directory, kKeeperSocketFile));
  const host::Path path = runtime_directory / kKeeperSocketFile;
  unlink(path.c_str());
  OwnedDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  // No client can connect before the listen.
  if (bind(listener.Get(), address.Get(), sizeof(address.address)) != 0 ||
      chmod(path.c_str(), 0600) != 0 || listen(listener.Get(), SOMAXCONN) != 0) {
    return host::MakeSystemError("listen on", path);
  }
  return listener;
}

OwnedDescriptor ConnectToKeeper(const host::Path& runtime_directory) {
  const auto address = AdminSocketAddress::Open(runtime_directory, kKeeperSocketFile);
  OwnedDescriptor keeper(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  setsockopt(keeper.Get(), SOL_SOCKET, SO_RCVTIMEO, &kReplyTimeout, sizeof(kReplyTimeout));
  if (address && connect(keeper.Get(), address->Get(), sizeof(address->address)) == 0)
    return keeper;
  return OwnedDescriptor();
}

Result<fuse::CrashedMount> TakeCrashedMount(OwnedDescriptor keeper) {
  SendCommand(keeper, fuse::KeeperCommand::kTakeMount);
  return fuse::ReceiveCrashedMount(keeper.Get());
}

void EndCrashedMount(const host::Path& runtime_directory) {
  if (host::GetPidFileOwner(runtime_directory / kPidFile) != 0) return;
  const OwnedDescriptor keeper = ConnectToKeeper(runtime_directory);
  if (char byte = 0; keeper && SendCommand(keeper, fuse::KeeperCommand::kEndMount)) {
    TEMP_FAILURE_RETRY(recv(keeper.Get(), &byte, 1, 0));
  }
}

}  // namespace wutong::daemon
