#include "monitor/web_service.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <openssl/crypto.h>

#include "fs/space/serial_numbers.h"
#include "host/secrets.h"
#include "monitor/prometheus_text.h"
#include "monitor/status_json.h"
#include "monitor/web_assets.h"

namespace wutong::monitor {
namespace {

bool AreSecretsEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Task<> StoreActivity(NodeObserver& observer, Result<ClusterActivity>& activity) {
  activity = co_await observer.GetRecentActivity();
}

Task<> StoreStatus(NodeObserver& observer, Result<cluster::ClusterStatus>& status) {
  status = co_await observer.GetRecentStatus();
}

cluster::ClusterStatus HideQuotaPaths(cluster::ClusterStatus status) {
  for (auto& [id, record] : status.quotas.records) {
    record.path = fmt::format("inode {}", fs::GetDisplayNumber(record.directory));
  }
  return status;
}

}  // namespace

WebService::WebService(real_runtime::RealEventLoop& loop, NodeObserver& observer,
                       const config::NodeConfig& config)
    : observer_(observer),
      config_(config),
      view_key_(absl::BytesToHexString(host::GenerateSecret().substr(0, 16))),
      url_(StartServer(loop)) {
  if (!url_ && !config.web_address.empty()) {
    Log(LogLevel::kWarning, "no metrics or web page: {}", url_.error().message);
  }
}

Result<std::string> WebService::StartServer(real_runtime::RealEventLoop& loop) {
  if (config_.web_address.empty()) return MakeError(ErrorCode::kNotFound, "web_address is empty");
  host::SocketAddress address =
      TRY(host::ParseSocketAddress(config_.web_address, /*allows_wildcard=*/true));
  server_ =
      TRY(HttpServer::Start(loop, address, std::bind_front(&WebService::HandleRequest, this)));
  if (address.host == "0.0.0.0") address.host = config_.address.host;
  return fmt::format("http://{}/", address.ToString());
}

Task<HttpResponse> WebService::HandleRequest(HttpRequest request) {
  if (!IsTrustedHost(request.host, config_)) {
    co_return HttpResponse{421,
                           "The Host header is not an IP address, localhost, the node's name "
                           "or a name in the node's web_domain.\n"};
  }
  if (request.path == "/metrics") {
    co_return HttpResponse{200, co_await metrics_text_.Get([this] { return FormatMetrics(); }),
                           "text/plain; version=0.0.4; charset=utf-8"};
  }
  if (request.path == "/api/overview") {
    const bool has_key = AreSecretsEqual(request.authorization, "Bearer " + view_key_);
    const auto overview = co_await overview_.Get([this] { return BuildOverview(); });
    co_return HttpResponse{200, has_key ? overview->with_paths : overview->without_paths,
                           "application/json"};
  }
  for (const WebAsset& asset : kWebAssets) {
    if (request.path != asset.target) continue;
    co_return HttpResponse{200, std::string(asset.contents), asset.content_type};
  }
  co_return HttpResponse{404, "Not Found"};
}

// Only controllers export the cluster's metrics, so that a scrape of every node costs the active
// controller a few queries.
Task<std::string> WebService::FormatMetrics() {
  std::string text;
  if (config_.is_controller) {
    const Result<cluster::ClusterStatus> status = co_await observer_.GetRecentStatus();
    text = FormatClusterMetrics(status, observer_.GetMap());
  }
  co_return text +
      FormatNodeMetrics(config_.name, observer_.SampleMetrics(), observer_.GetLatencies());
}

Task<std::shared_ptr<const WebService::Overview>> WebService::BuildOverview() {
  Result<cluster::ClusterStatus> status;
  Result<ClusterActivity> activity;
  std::vector<Task<>> queries;
  queries.push_back(StoreStatus(observer_, status));
  queries.push_back(StoreActivity(observer_, activity));
  co_await WhenAll(std::move(queries));
  Json status_json = ConvertStatusToJson(status, observer_.GetMap());
  if (!status) {
    status_json["warnings"] =
        ConvertWarnings({co_await observer_.DiagnoseControllers(status.error())});
  }
  const auto format_body = [&](bool includes_paths) {
    return fmt::format(
        R"({{"node":{},"status":{},"activity":{}}})", FormatJson(config_.name),
        FormatJson(status_json),
        FormatJson(activity ? ConvertActivityToJson(*activity, includes_paths) : Json()));
  };
  std::string with_paths = format_body(true);
  if (status) {
    status_json["warnings"] =
        ConvertWarnings(ListHealthWarnings(HideQuotaPaths(*std::move(status)), observer_.GetMap()));
  }
  co_return std::make_shared<const Overview>(Overview{std::move(with_paths), format_body(false)});
}

bool IsTrustedHost(const std::string& host, const config::NodeConfig& config) {
  const std::string domain = absl::AsciiStrToLower(config.web_domain);
  in6_addr address{};
  const bool is_address =
      host.starts_with('[') && host.ends_with(']')
          ? inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), &address) == 1
          : inet_pton(AF_INET, host.c_str(), &address) == 1;
  return is_address || host == "localhost" || host == absl::AsciiStrToLower(config.name) ||
         (!domain.empty() && (host == domain || host.ends_with("." + domain)));
}

}  // namespace wutong::monitor
