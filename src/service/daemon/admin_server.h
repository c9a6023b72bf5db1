#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "daemon/admin_client.h"
#include "real_runtime/real_event_loop.h"

namespace wutong::daemon {

struct AdminCommand {
  // If false, only root and the user of this process may run it.
  bool is_read_only = false;
  // The fields of `request` are strings, but the server sets "caller" to {"uid", "gids"}.
  std::function<Task<Result<monitor::Json>>(monitor::Json request)> handler;
  // Many calls may wait for long. They count toward no limit of other commands, and each is
  // cancelled when its client closes the connection. Not for a command that `is_read_only`.
  bool may_stall = false;
};

using AdminCommands = std::map<std::string, AdminCommand>;

// Serves the other end of CallNode, on a Unix socket that every local user can connect to.
class AdminServer {
 public:
  // The caller holds the pid file of `runtime_directory`, so any socket there is stale.
  static Result<std::unique_ptr<AdminServer>> Start(real_runtime::RealEventLoop& loop,
                                                    const host::Path& runtime_directory,
                                                    AdminCommands commands);
  ~AdminServer();

 private:
  AdminServer(real_runtime::RealEventLoop& loop, host::Path socket_path,
              real_runtime::OwnedDescriptor listener, AdminCommands commands);

  Task<> AcceptConnections();
  Task<> ServeConnection(real_runtime::OwnedDescriptor connection, uid_t uid, gid_t gid);
  // `counting_scope` counts the connection toward the limit of `uid`.
  Task<Result<monitor::Json>> RunCommand(std::string request_text, uid_t uid, gid_t gid,
                                         int descriptor, TaskScope& counting_scope);

  real_runtime::RealEventLoop& loop_;
  host::Path socket_path_;
  real_runtime::OwnedDescriptor listener_;
  AdminCommands commands_;
  std::map<uid_t, int> connection_counts_;
  // By user and command. Most handlers cannot be cancelled, so one can outlast its client.
  std::map<std::pair<uid_t, std::string>, int> handler_counts_;
  TaskScope scope_;
};

}  // namespace wutong::daemon
