#include "daemon/dependency_checks.h"

#include "etcd/etcd_version.h"
#include "tls/link_cipher.h"

namespace wutong::daemon {

Result<> CheckDependencies(const config::NodeConfig& config) {
  if (config.uses_tls) std::ignore = TRY(tls::FetchLinkCipher());
  if (!config.is_controller) return {};
  // Without any etcd, the node still serves its disks and its mount.
  const Result<std::string> version = etcd::CheckEtcdVersion();
  if (version || version.error().code == ErrorCode::kNotFound) return {};
  return std::unexpected(version.error());
}

}  // namespace wutong::daemon
