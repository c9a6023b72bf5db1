#pragma once

#include "config/node_config.h"
#include "monitor/http_server.h"
#include "monitor/node_observer.h"

namespace wutong::monitor {

// Serves /metrics and the read-only web page on `web_address`. Directory names are sent only to a
// client that presents the view key, which is random for each process.
class WebService {
 public:
  // A failure to listen is logged and kept for GetUrl: the file system must run without monitoring.
  WebService(real_runtime::RealEventLoop& loop, NodeObserver& observer,
             const config::NodeConfig& config);

  // Fails with kNotFound if `web_address` is empty, or with the reason why it cannot listen.
  const Result<std::string>& GetUrl() const { return url_; }
  const std::string& GetViewKey() const { return view_key_; }

 private:
  // The bodies of /api/overview.
  struct Overview {
    std::string with_paths;
    std::string without_paths;
  };

  Result<std::string> StartServer(real_runtime::RealEventLoop& loop);
  Task<HttpResponse> HandleRequest(HttpRequest request);
  Task<std::string> FormatMetrics();
  Task<std::shared_ptr<const Overview>> BuildOverview();

  NodeObserver& observer_;
  const config::NodeConfig& config_;
  std::string view_key_;
  CachedValue<std::shared_ptr<const Overview>> overview_{500ms};
  CachedValue<std::string> metrics_text_{100ms};
  std::unique_ptr<HttpServer> server_;
  Result<std::string> url_;
};

// Against DNS rebinding: whether `host` is an IP address, or a name that no outsider can point at
// this node.
bool IsTrustedHost(const std::string& host, const config::NodeConfig& config);

}  // namespace wutong::monitor
