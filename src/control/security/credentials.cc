#include "security/credentials.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "host/secrets.h"
#include "security/text_encoding.h"

namespace wutong::security {
namespace {

// The file of release 0.1.
struct SharedKeyCredentials {
  static constexpr uint8_t kFormatTag = 0xe1;
  std::string key;
};

uint64_t DeriveClusterId(std::string_view secret) {
  uint64_t id = 0;
  for (const uint8_t byte : host::DeriveSecret(secret, "cluster id").substr(0, sizeof(id))) {
    id = id << 8 | byte;
  }
  return id;
}

}  // namespace

UnixTime GetUnixTime() {
  return std::chrono::floor<UnixTime>(std::chrono::system_clock::now().time_since_epoch());
}

tls::KeyPair Credentials::DeriveLinkKey() const {
  return {tls::KeyAlgorithm::kX25519, host::DeriveSecret(seed, "link key")};
}

std::string Credentials::DeriveEtcdPrivateKey() const {
  return host::DeriveSecret(seed, "etcd key");
}

cluster::KeyRecord Credentials::MakeKeyRecord(Address address, bool is_controller) const {
  return {std::move(address), is_controller, DeriveLinkKey().GetPublicKey(),
          tls::KeyPair(tls::KeyAlgorithm::kEd25519, DeriveEtcdPrivateKey()).GetPublicKey()};
}

ClusterKeys GenerateClusterKeys(const std::vector<FoundingNode>& nodes) {
  const uint64_t cluster_id = DeriveClusterId(host::GenerateSecret());
  ClusterKeys keys{.keyring = {.version = 1}};
  for (const FoundingNode& node : nodes) {
    keys.credentials.push_back(GenerateCredentials(cluster_id));
    keys.keyring.records[node.name] =
        keys.credentials.back().MakeKeyRecord(node.address, node.is_controller);
    if (!node.is_controller) keys.keyring.records[node.name].etcd_key.clear();
  }
  return keys;
}

Credentials GenerateCredentials(uint64_t cluster_id) {
  return {cluster_id, host::GenerateSecret()};
}

Result<> WriteCredentials(const host::Path& path, const Credentials& credentials) {
  return host::ReplaceFile(path, EncodeText(EncodeTagged(credentials)) + "\n", 0600);
}

Result<> CheckCredentialsOwner(const host::Path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return host::MakeSystemError("read credentials file", path);
  if (status.st_uid == 0 || status.st_uid == geteuid()) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "credentials file {:?} belongs to uid {}, but the node runs as uid {}; run "
                   "'chown' on it",
                   path.string(), status.st_uid, geteuid());
}

Result<bool> HasOnlySharedKey(const host::Path& path) {
  const std::string text = TRY(host::ReadWholeFile(path, kMaxTextSize));
  return DecodeTagged<SharedKeyCredentials>(TRY(DecodeText(text, path.string()))).has_value();
}

Result<Credentials> ReadCredentials(const host::Path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return host::MakeSystemError("read credentials file", path);
  const std::string description = fmt::format("credentials file {:?}", path.string());
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} has mode {:04o}, which gives other users access; run 'chmod 600' on it",
                     description, status.st_mode & ALLPERMS);
  }
  const std::string text = TRY(host::ReadWholeFile(path, kMaxTextSize));
  const Buffer bytes = TRY(DecodeText(text, description));
  if (const auto shared = DecodeTagged<SharedKeyCredentials>(bytes)) {
    Credentials credentials = GenerateCredentials(DeriveClusterId(shared->key));
    credentials.shared_key = {shared->key};
    return credentials;
  }
  Result<Credentials> credentials = DecodeTagged<Credentials>(bytes);
  if (credentials) return credentials;
  return MakeError(ErrorCode::kInvalidArgument, "{}: {}", description, credentials.error().message);
}

}  // namespace wutong::security
