#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "cluster/map/keyring.h"
#include "host/files.h"
#include "tls/key_pair.h"

namespace wutong::security {

using UnixTime = std::chrono::seconds;
UnixTime GetUnixTime();

// The one key that all nodes of release 0.1 shared. It only lets a node of such a cluster report
// its own key, and is deleted when that is done.
struct SharedKey {
  std::string key;
  std::optional<UnixTime> expiry_time;  // Set once the cluster has this node's own key.
};

// A node's secrets, which never leave its machine.
struct Credentials {
  static constexpr uint8_t kFormatTag = 0xe8;

  tls::KeyPair DeriveLinkKey() const;
  std::string DeriveEtcdPrivateKey() const;
  // With both public keys.
  cluster::KeyRecord MakeKeyRecord(Address address, bool is_controller) const;

  uint64_t cluster_id = 0;  // Marks the cluster's disks. Not secret.
  std::string seed;
  std::optional<SharedKey> shared_key;
};

struct FoundingNode {
  std::string name;
  Address address;
  bool is_controller = false;
};

struct ClusterKeys {
  std::vector<Credentials> credentials;  // In the order of the founding nodes.
  cluster::Keyring keyring;
};

ClusterKeys GenerateClusterKeys(const std::vector<FoundingNode>& nodes);
Credentials GenerateCredentials(uint64_t cluster_id);
// Creates a file that only its owner can read.
Result<> WriteCredentials(const host::Path& path, const Credentials& credentials);
// Refuses a file that other users can access. For a file of release 0.1, it generates a seed, which
// the caller must write before it uses it.
Result<Credentials> ReadCredentials(const host::Path& path);
// Whether the file is still that of release 0.1.
Result<bool> HasOnlySharedKey(const host::Path& path);
// Fails unless the file belongs to root or to the user of this process.
Result<> CheckCredentialsOwner(const host::Path& path);

}  // namespace wutong::security
