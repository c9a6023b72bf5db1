#include "etcd/etcd_arguments.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "etcd/etcd_client.h"
#include "etcd/etcd_directory.h"

namespace wutong::etcd {

std::string MakeMemberName(std::string_view node_name) {
  return absl::BytesToHexString(std::string(node_name));
}

Result<std::vector<std::string>> MakeEtcdArguments(const EtcdOptions& options, const TlsFiles& tls,
                                                   const InitialCluster& cluster) {
  const host::SocketAddress bound_address = TRY(host::ResolveSocketAddress(options.address));
  const std::string name = MakeMemberName(options.node_name);
  std::vector<std::string> entries;
  entries.reserve(cluster.members.size());
  for (const host::SocketAddress& member : cluster.members) {
    entries.push_back((member == options.address ? name : member.ToString()) + "=" +
                      GetEtcdPeerUrl(member));
  }
  std::vector<std::string> arguments = {
      "etcd", "--name=" + name,
      "--data-dir=" + EtcdDirectory(options.directory).GetDataPath().string(),
      "--listen-client-urls=" + GetEtcdClientUrl(bound_address),
      "--advertise-client-urls=" + GetEtcdClientUrl(options.address),
      "--listen-peer-urls=" + GetEtcdPeerUrl(bound_address),
      "--initial-advertise-peer-urls=" + GetEtcdPeerUrl(options.address),
      "--initial-cluster=" + absl::StrJoin(entries, ","),
      fmt::format("--initial-cluster-state={}", cluster.token.empty() ? "existing" : "new"),
      "--initial-cluster-token=" + absl::BytesToHexString(cluster.token),
      // An election starts 250 to 500 ms after the leader dies. With pre-vote, a member that was
      // merely slow does not depose a working leader.
      "--heartbeat-interval=50", "--election-timeout=250", "--pre-vote=true",
      // The strict check refuses a new learner for 5 s after any member has reconnected.
      "--strict-reconfig-check=false", "--auto-compaction-mode=revision",
      "--auto-compaction-retention=100",
      fmt::format("--quota-backend-bytes={}", options.quota_bytes), "--snapshot-count=2000",
      "--max-snapshots=2", "--max-wals=1", "--max-txn-ops=2048", "--max-request-bytes=8388608",
      "--logger=zap", "--log-level=error",
      // A peer's source address need not be the one it listens on. Its certificate is still
      // verified against the cluster's authority.
      "--experimental-peer-skip-client-san-verification=true"};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(), {prefix + "client-cert-auth=true",
                                       prefix + "trusted-ca-file=" + tls.authority.string(),
                                       prefix + "cert-file=" + tls.certificate.string(),
                                       prefix + "key-file=" + tls.private_key.string()});
  }
  return arguments;
}

}  // namespace wutong::etcd
