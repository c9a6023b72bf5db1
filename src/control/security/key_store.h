#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "runtime/sync.h"
#include "security/credentials.h"

namespace wutong::security {

// A node's credentials, and the latest keyring that it knows.
class KeyStore final : public cluster::LocalKeyring {
 public:
  KeyStore(Credentials credentials, cluster::Keyring keyring);
  KeyStore(const KeyStore&) = delete;

  const cluster::Keyring& GetKeyring() const override { return keyring_; }
  const std::string& GetOwnLinkKey() const override { return link_key_.GetPublicKey(); }
  void RecordCommittedKeyring(const cluster::Keyring& keyring) override;
  void ReplaceKeyring(cluster::Keyring keyring) override;
  std::optional<Address> FindMovedController() const override;

  // `address` need not be trusted: a link to one that the keyring lacks succeeds only with the key
  // of a controller.
  void RecordControllerAddress(const Address& address);

  // Keeps the later of the two keyrings, and takes the keys that it lacks from the other.
  void MergeKeyring(cluster::Keyring other);
  // Deletes the shared key if it has expired.
  void ExpireSharedKey();

  // Whether a controller has proven that a later keyring than this one lacks the node's own key.
  bool HasRevocationProof() const { return has_revocation_proof_; }
  void SetRevocationProof(bool has_proof) { has_revocation_proof_ = has_proof; }

  const Credentials& GetCredentials() const { return credentials_; }
  Result<std::string> ComputeSharedSecret(std::string_view peer_link_key) const {
    return link_key_.ComputeSharedSecret(peer_link_key);
  }
  // Both return nullptr if there is no such record. A result is valid until the next change.
  const cluster::KeyRecord* FindByKey(std::string_view link_key) const;
  const cluster::KeyRecord* FindByAddress(std::string_view address) const;
  std::vector<cluster::KeyRecord> ListControllers() const;
  std::set<std::string> ListEtcdKeys() const;

  // Of the keyring and the credentials. At least 1.
  uint64_t GetChangeCount() const { return change_count_; }
  Condition& GetChangeCondition() { return changed_; }

 private:
  using RecordIndex = boost::unordered_flat_map<std::string_view, const cluster::KeyRecord*>;

  void SetKeyring(cluster::Keyring keyring);
  void RetireSharedKey(const cluster::Keyring& committed);
  void RecordChange();

  Credentials credentials_;
  const tls::KeyPair link_key_;
  cluster::Keyring keyring_;
  RecordIndex records_by_key_;
  RecordIndex records_by_address_;
  std::optional<Address> moved_controller_;
  uint64_t committed_version_ = 0;
  uint64_t change_count_ = 0;
  bool has_revocation_proof_ = false;
  Condition changed_;
};

}  // namespace wutong::security
