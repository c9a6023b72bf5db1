#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>

#include "host/socket_address.h"
#include "real_runtime/real_event_loop.h"

namespace wutong::monitor {

struct HttpRequest {
  std::string path;  // Without the query.
  std::string host;  // Without the port, in lower case.
  std::string authorization;
};

struct HttpResponse {
  unsigned status = 200;
  std::string body;
  std::string_view content_type = "text/plain; charset=utf-8";
};

// Serves one GET or HEAD request per connection, on the event loop. The size of a request, the time
// of a transfer and the number of connections are bounded; a new connection beyond that number
// evicts the oldest, so idle clients cannot lock others out.
class HttpServer {
 public:
  using Handler = std::function<Task<HttpResponse>(HttpRequest)>;

  // A task of `handler` may be cancelled.
  static Result<std::unique_ptr<HttpServer>> Start(real_runtime::RealEventLoop& loop,
                                                   const host::SocketAddress& address,
                                                   Handler handler);

 private:
  HttpServer(real_runtime::RealEventLoop& loop, real_runtime::OwnedDescriptor listener,
             Handler handler);

  Task<> AcceptConnections();
  Task<> ServeConnection(real_runtime::OwnedDescriptor connection);

  real_runtime::RealEventLoop& loop_;
  real_runtime::OwnedDescriptor listener_;
  Handler handler_;
  std::list<TaskScope> connections_;  // The oldest first.
  TaskScope scope_;
};

}  // namespace wutong::monitor
