#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "daemon/admin_client.h"
#include "real_runtime/real_event_loop.h"

namespace wutong {

struct AdminCommand {
  // If false, only root and the user of this process may run it.
  bool is_read_only = false;
  // The fields of `request` are strings, but the server sets "caller" to {"uid", "gids"}.
  std::function<Task<Result<Json>>(Json request)> handler;
};

using AdminCommands = std::map<std::string, AdminCommand>;

// Serves the other end of CallNode, on a Unix socket that every local user can connect to.
class AdminServer {
 public:
  // The caller holds the pid file of `runtime_directory`, so any socket there is stale.
  static Result<std::unique_ptr<AdminServer>> Start(RealEventLoop& loop,
                                                    const Path& runtime_directory,
                                                    AdminCommands commands);
  ~AdminServer();

 private:
  AdminServer(RealEventLoop& loop, Path socket_path, OwnedDescriptor listener,
              AdminCommands commands);

  Task<> AcceptConnections();
  Task<> ServeConnection(OwnedDescriptor connection, uid_t uid, gid_t gid);
  Task<Result<Json>> RunCommand(std::string request_text, uid_t uid, std::vector<gid_t> gids);

  RealEventLoop& loop_;
  Path socket_path_;
  OwnedDescriptor listener_;
  AdminCommands commands_;
  std::map<uid_t, int> connection_counts_;
  TaskScope scope_;
};

}  // namespace wutong
