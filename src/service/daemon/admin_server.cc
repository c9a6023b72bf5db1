#include "daemon/admin_server.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "base/buffer.h"
#include "daemon/async_admin_client.h"
#include "real_runtime/descriptor_watcher.h"
#include "real_runtime/stream_output.h"

namespace wutong::daemon {
namespace {

constexpr size_t kMaxRequestSize = 8 * kKiB;
// Fits a DeclareGroupsLost that names every group.
constexpr size_t kMaxPrivilegedRequestSize = 512 * kKiB;
// With these, no user can exhaust the node's descriptors or lock another user out.
constexpr int kMaxConnectionsPerUser = 64;
constexpr Duration kTransferTimeout = 10s;

bool IsPrivileged(uid_t uid) { return uid == 0 || uid == geteuid(); }

Task<Result<std::string>> ReceiveRequest(real_runtime::DescriptorWatcher& watcher, int descriptor,
                                         uid_t uid) {
  const size_t max_size = IsPrivileged(uid) ? kMaxPrivilegedRequestSize : kMaxRequestSize;
  std::string request;
  std::array<char, kKiB> chunk;
  while (request.size() <= max_size) {
    co_await watcher.WaitUntilReadable();
    const ssize_t size = recv(descriptor, chunk.data(), chunk.size(), 0);
    if (size == 0) co_return request;
    if (size > 0) request.append(chunk.data(), size);
    if (size < 0 && errno != EAGAIN) co_return host::MakeSystemError("read", kAdminSocketFile);
  }
  co_return MakeError(ErrorCode::kInvalidArgument, "the request is longer than {} bytes", max_size);
}

// Returns the primary and the supplementary groups of the connection's peer.
std::vector<gid_t> GetPeerGroups(int descriptor, gid_t primary_gid) {
  socklen_t size = 0;
  getsockopt(descriptor, SOL_SOCKET, SO_PEERGROUPS, nullptr, &size);  // Only stores the size.
  std::vector<gid_t> gids(size / sizeof(gid_t) + 1, primary_gid);
  getsockopt(descriptor, SOL_SOCKET, SO_PEERGROUPS, gids.data(), &size);
  return gids;
}

// Base64 and JSON would limit a binary result to about 50 MB/s. It follows a null byte instead.
std::string FormatResponse(Result<monitor::Json> result) {
  if (!result) {
    return monitor::FormatJson(
        {{"error", DescribeError(result.error())}, {"code", result.error().code}});
  }
  if (!result->is_binary()) return monitor::FormatJson({{"result", *std::move(result)}});
  const std::vector<uint8_t>& bytes = result->get_binary();
  return std::string(1, '\0').append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

// The socket is always readable after the request, so the event loop cannot report the close.
Task<> WaitUntilClosed(int descriptor) {
  for (pollfd events{.fd = descriptor}; poll(&events, 1, 0) <= 0;) co_await Sleep(500ms);
}

// Counts the connection until its client has closed it, or this task is cancelled.
Task<> CountConnection(int descriptor, int& connection_count) {
  ++connection_count;
  const absl::Cleanup decrement_count = [&connection_count] { --connection_count; };
  co_await WaitUntilClosed(descriptor);
}

}  // namespace

Result<std::unique_ptr<AdminServer>> AdminServer::Start(real_runtime::RealEventLoop& loop,
                                                        const host::Path& runtime_directory,
                                                        AdminCommands commands) {
  const AdminSocketAddress address = TRY(AdminSocketAddress::Open(runtime_directory));
  const host::Path path = runtime_directory / kAdminSocketFile;
  unlink(path.c_str());
  real_runtime::OwnedDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (bind(listener.Get(), address.Get(), sizeof(address.address)) != 0 ||
      chmod(path.c_str(), 0666) != 0 || listen(listener.Get(), SOMAXCONN) != 0) {
    return host::MakeSystemError("listen on", path);
  }
  return std::unique_ptr<AdminServer>(
      new AdminServer(loop, path, std::move(listener), std::move(commands)));
}

AdminServer::AdminServer(real_runtime::RealEventLoop& loop, host::Path socket_path,
                         real_runtime::OwnedDescriptor listener, AdminCommands commands)
    : loop_(loop),
      socket_path_(std::move(socket_path)),
      listener_(std::move(listener)),
      commands_(std::move(commands)),
      scope_(loop) {
  scope_.Spawn(AcceptConnections());
}

AdminServer::~AdminServer() { unlink(socket_path_.c_str()); }

Task<> AdminServer::AcceptConnections() {
  real_runtime::DescriptorWatcher watcher(loop_, listener_.Get());
  while (true) {
    co_await watcher.WaitUntilReadable();
    real_runtime::OwnedDescriptor connection(
        accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC));
    ucred peer{};
    socklen_t size = sizeof(peer);
    if (!connection || getsockopt(connection.Get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) {
      co_await Sleep(10ms);  // Without free descriptors, the listener stays readable.
    } else if (connection_counts_[peer.uid] < kMaxConnectionsPerUser) {
      scope_.Spawn(ServeConnection(std::move(connection), peer.uid, peer.gid));
    }
  }
}

Task<> AdminServer::ServeConnection(real_runtime::OwnedDescriptor connection, uid_t uid,
                                    gid_t gid) {
  TaskScope counting_scope(loop_);
  counting_scope.Spawn(CountConnection(connection.Get(), connection_counts_[uid]));
  real_runtime::DescriptorWatcher watcher(loop_, connection.Get());
  if (std::optional<Result<std::string>> request = co_await RunWithTimeout(
          ReceiveRequest(watcher, connection.Get(), uid), kTransferTimeout)) {
    Result<monitor::Json> result;
    if (*request) {
      result =
          co_await RunCommand(**std::move(request), uid, gid, connection.Get(), counting_scope);
    } else {
      result = std::unexpected(request->error());
    }
    co_await RunWithTimeout(
        real_runtime::SendAllBytes(watcher, connection.Get(), FormatResponse(std::move(result))),
        kTransferTimeout);
  }
}

Task<Result<monitor::Json>> AdminServer::RunCommand(std::string request_text, uid_t uid, gid_t gid,
                                                    int descriptor, TaskScope& counting_scope) {
  // Copying a deeply nested value would overflow the stack, so none is built.
  bool is_flat = true;
  const auto check_depth = [&is_flat](int depth, monitor::Json::parse_event_t, monitor::Json&) {
    is_flat = is_flat && depth <= 1;
    return is_flat;
  };
  monitor::Json request =
      monitor::Json::parse(request_text, check_depth, /*allow_exceptions=*/false);
  // Handlers can then read any field without an exception.
  if (!is_flat || !request.is_object() ||
      !std::ranges::all_of(request, &monitor::Json::is_string)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the request is not a JSON object of strings");
  }
  const std::string name = request.value("command", "");
  const auto command = commands_.find(name);
  if (command == commands_.end()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "unknown command {:?}", name);
  }
  if (!command->second.is_read_only && !IsPrivileged(uid)) {
    co_return MakeError(ErrorCode::kUnauthenticated,
                        "permission denied: {:?} is only for root and the node's own user (uid {})",
                        name, geteuid());
  }
  request["caller"] = {{"uid", uid}, {"gids", GetPeerGroups(descriptor, gid)}};
  int& handler_count = handler_counts_[{uid, name}];
  const bool may_stall = command->second.may_stall;
  // One client's stalled calls leave room for those of others.
  if (handler_count >= (may_stall ? 4 * kMaxStalledCallCount : kMaxConnectionsPerUser)) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "{} earlier {:?} requests of uid {} are still waiting; run 'wutong status'",
                        handler_count, name, uid);
  }
  ++handler_count;
  const absl::Cleanup decrement_count = [&handler_count] { --handler_count; };
  Task<Result<monitor::Json>> call = command->second.handler(std::move(request));
  if (!may_stall) co_return co_await call;
  counting_scope.Close();
  co_return (co_await RunUntil(std::move(call), WaitUntilClosed(descriptor)))
      .value_or(MakeError(ErrorCode::kUnavailable, "the client has closed its connection"));
}

}  // namespace wutong::daemon
