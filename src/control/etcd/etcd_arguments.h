#pragma once

#include <optional>
#include <string>
#include <vector>

#include "etcd/certificates.h"
#include "host/socket_address.h"

namespace wutong::etcd {

struct EtcdKeys {
  uint64_t cluster_id = 0;
  // As in WriteAuthorities.
  std::string private_key;
  std::set<std::string> trusted_keys;
};

// etcd takes options from ETCD_* variables too, so it must not inherit the environment.
inline constexpr char kEtcdEnvironment[] = "GOMAXPROCS=4";

struct EtcdOptions {
  host::Path directory;  // Holds the member's data, certificates and log.
  EtcdKeys keys;
  host::SocketAddress address;  // This node's.
  // Where to look for the cluster, in addition to the members that an earlier run has seen.
  std::vector<host::SocketAddress> controllers;
  std::string node_name;                   // Identifies the member after its address has changed.
  int64_t quota_bytes = int64_t{2} << 30;  // etcd raises NOSPACE when its database is this large.
  // If set, etcd runs under this executable's kEtcdLauncherCommand, which keeps a copy of this
  // descriptor until etcd has exited.
  std::optional<int> launcher_descriptor;
  // If set, etcd grows by this member only after the first EtcdSupervisor::SetMapControllers. A
  // node that the cluster refuses must not become part of its majority. A takeover also ends only
  // then, and a bootstrap waits for EtcdSupervisor::SetDiskControllers.
  bool waits_for_admission = false;
};

// The cluster that a member founds or joins. etcd ignores it if the member has data.
struct InitialCluster {
  std::vector<host::SocketAddress> members;
  std::string token;  // Determines the id of a new cluster. Empty to join an existing one.
};

// Node names may contain the separators of etcd's options, so this encodes them.
std::string MakeMemberName(std::string_view node_name);

// Returns etcd's command line. Blocks to resolve a host name, because etcd binds only IP addresses.
Result<std::vector<std::string>> MakeEtcdArguments(const EtcdOptions& options, const TlsFiles& tls,
                                                   const InitialCluster& cluster);

}  // namespace wutong::etcd
