#pragma once

#include <optional>
#include <string>
#include <vector>

#include "host/socket_address.h"

namespace wutong::etcd {

// The subdirectory with the member's certificates.
inline constexpr const char* kTlsDirectory = "tls";

// The files of one controller's etcd member. Calls block.
class EtcdDirectory {
 public:
  explicit EtcdDirectory(host::Path path) : path_(std::move(path)) {}

  // Permits the next start to bootstrap a cluster of `founders`. Without this, a member that has no
  // data only ever joins, so that a lost disk cannot create a second cluster.
  Result<> PrepareBootstrap(const std::vector<host::SocketAddress>& founders) const;
  // Empty unless a bootstrap is permitted.
  std::vector<host::SocketAddress> ReadFounders() const;
  Result<> EndBootstrap() const;

  // Makes the next start bootstrap an empty cluster of one member, unless the others have a quorum.
  // A survivor's own data can lack the last acknowledged entries, and the controller could not
  // tell; from an empty store, it always restores the latest of the nodes' maps.
  Result<> PrepareTakeover() const;
  bool IsTakeoverPrepared() const;
  Result<> EndTakeover() const;

  // Set from before the member is removed until it is promoted. Its data then gives it no vote.
  Result<> BeginRejoin() const;
  bool IsRejoining() const;
  Result<> EndRejoin() const;

  // The voting members when this one last saw a quorum.
  std::vector<host::SocketAddress> ReadMembers() const;
  Result<> WriteMembers(const std::vector<host::SocketAddress>& members) const;

  // etcd's cluster id when this member last voted, or an empty string.
  std::string ReadClusterId() const;
  Result<> WriteClusterId(const std::string& id) const;

  host::Path GetDataPath() const { return path_ / "data"; }
  host::Path GetLogPath() const { return path_ / "etcd.log"; }
  bool HasData() const;
  // Identifies the exact contents of the log and the database. The member must not be running.
  Result<std::string> ComputeDataDigest() const;
  Result<> DeleteData() const;
  // Renames the data to "data-before-takeover".
  Result<> ArchiveData() const;

 private:
  host::Path path_;
};

}  // namespace wutong::etcd
