#include "security/key_store.h"

#include <algorithm>
#include <ranges>

#include "cluster/edits/keyring_edits.h"

namespace wutong::security {
namespace {

// How long a controller waits for nodes that are switched off during the upgrade from 0.1.
constexpr std::chrono::hours kSharedKeyLifetime{24};

}  // namespace

KeyStore::KeyStore(Credentials credentials, cluster::Keyring keyring)
    : credentials_(std::move(credentials)), link_key_(credentials_.DeriveLinkKey()) {
  SetKeyring(std::move(keyring));
}

void KeyStore::RecordCommittedKeyring(const cluster::Keyring& keyring) {
  if (std::exchange(committed_version_, keyring.version) == keyring.version) return;
  MergeKeyring(keyring);
  RetireSharedKey(keyring);
}

void KeyStore::ReplaceKeyring(cluster::Keyring keyring) {
  committed_version_ = keyring.version;
  cluster::FillMissingKeys(keyring, keyring_);
  SetKeyring(std::move(keyring));
}

std::optional<Address> KeyStore::FindMovedController() const {
  if (moved_controller_ && FindByAddress(*moved_controller_) != nullptr) return std::nullopt;
  return moved_controller_;
}

void KeyStore::RecordControllerAddress(const Address& address) {
  if (FindByAddress(address) == nullptr) moved_controller_ = address;
}

void KeyStore::MergeKeyring(cluster::Keyring other) {
  cluster::Keyring merged = keyring_;
  if (other.version == 0 && merged.version == 0) {
    // No list of the cluster's nodes exists yet.
    if (merged.records.size() < kMaxNodeCount) merged.records.merge(other.records);
  } else {
    if (other.version >= merged.version) std::swap(merged, other);
    cluster::FillMissingKeys(merged, other);
  }
  if (merged != keyring_) SetKeyring(std::move(merged));
}

void KeyStore::ExpireSharedKey() {
  std::optional<SharedKey>& key = credentials_.shared_key;
  if (!key || GetUnixTime() < key->expiry_time.value_or(UnixTime::max())) return;
  Log(LogLevel::kInfo, "deleting the shared key of release 0.1");
  key.reset();
  RecordChange();
}

const cluster::KeyRecord* KeyStore::FindByKey(std::string_view link_key) const {
  const auto entry = records_by_key_.find(link_key);
  return entry == records_by_key_.end() ? nullptr : entry->second;
}

const cluster::KeyRecord* KeyStore::FindByAddress(std::string_view address) const {
  const auto entry = records_by_address_.find(address);
  return entry == records_by_address_.end() ? nullptr : entry->second;
}

std::vector<cluster::KeyRecord> KeyStore::ListControllers() const {
  std::vector<cluster::KeyRecord> controllers;
  for (const auto& [name, record] : keyring_.records) {
    if (record.is_controller && record.HasKey()) controllers.push_back(record);
  }
  return controllers;
}

std::set<std::string> KeyStore::ListEtcdKeys() const {
  std::set<std::string> keys;
  for (const cluster::KeyRecord& controller : ListControllers()) keys.insert(controller.etcd_key);
  return keys;
}

void KeyStore::SetKeyring(cluster::Keyring keyring) {
  records_by_key_.clear();
  records_by_address_.clear();
  keyring_ = std::move(keyring);
  for (const auto& [name, record] : keyring_.records) {
    if (!record.HasKey()) continue;
    records_by_key_.emplace(record.link_key, &record);
    if (!record.address.empty()) records_by_address_.emplace(record.address, &record);
  }
  RecordChange();
}

void KeyStore::RetireSharedKey(const cluster::Keyring& committed) {
  if (!credentials_.shared_key) return;
  const auto records = std::views::values(committed.records);
  const auto own = std::ranges::find(records, GetOwnLinkKey(), &cluster::KeyRecord::link_key);
  if (own == records.end()) return;
  const bool is_needed =
      (*own).is_controller && !std::ranges::all_of(records, &cluster::KeyRecord::HasKey);
  std::optional<UnixTime>& expiry_time = credentials_.shared_key->expiry_time;
  expiry_time = is_needed ? expiry_time.value_or(GetUnixTime() + kSharedKeyLifetime) : UnixTime();
  RecordChange();
  ExpireSharedKey();
}

void KeyStore::RecordChange() {
  ++change_count_;
  changed_.NotifyAll();
}

}  // namespace wutong::security
