// The public keys of a cluster's nodes. See docs/security.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "runtime/network.h"

namespace wutong::cluster {

struct KeyRecord {
  static constexpr size_t kBaseFieldCount = 4;

  Address address;  // Empty once another node has taken it.
  bool is_controller = false;
  std::string link_key;       // X25519. Empty if the node has not run since the upgrade from 0.1.
  std::string etcd_key;       // Ed25519, of a controller.
  bool is_ephemeral = false;  // It is revoked if its node does not start.

  bool HasKey() const { return !link_key.empty(); }
  friend bool operator==(const KeyRecord&, const KeyRecord&) = default;
};

struct Keyring {
  uint64_t version = 0;  // Increases with each change. 0 in a cluster of release 0.1.
  // By node name. A node has its record from `wutong join`, before it first runs.
  std::map<std::string, KeyRecord> records;

  friend bool operator==(const Keyring&, const Keyring&) = default;
};

// The copy of the keyring by which one process authenticates its peers.
class LocalKeyring {
 public:
  virtual ~LocalKeyring() = default;

  virtual const Keyring& GetKeyring() const = 0;
  virtual const std::string& GetOwnLinkKey() const = 0;
  // Takes the keyring of a committed map. Is cheap if that has not changed.
  virtual void RecordCommittedKeyring(const Keyring& keyring) = 0;
  // The same, even if the local keyring has a higher version, which another history has committed.
  virtual void ReplaceKeyring(Keyring keyring) = 0;
  // An address that a controller has announced, and that the keyring lacks.
  virtual std::optional<Address> FindMovedController() const { return std::nullopt; }
};

}  // namespace wutong::cluster
