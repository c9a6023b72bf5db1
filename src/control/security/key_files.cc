#include "security/key_files.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"

namespace wutong::security {
namespace {

struct StoredKeyring {
  static constexpr uint8_t kFormatTag = 0xe9;
  uint64_t cluster_id = 0;  // A file can outlive its cluster, if the machine is set up again.
  uint32_t checksum = 0;
  Buffer keyring;
};

std::array<host::Path, 2> ListKeyringPaths(const KeyFiles& files) {
  return {files.credentials_file.string() + ".keyring", files.data_directory / "keyring"};
}

Result<cluster::Keyring> ReadKeyring(const host::Path& path, uint64_t cluster_id) {
  const auto stored = DecodeTagged<StoredKeyring>(Buffer::CopyFrom(TRY(host::ReadWholeFile(path))));
  if (!stored || stored->cluster_id != cluster_id ||
      stored->checksum != ComputeCrc32c(stored->keyring.GetView())) {
    return MakeError(ErrorCode::kCorrupt, "keyring file {:?} is damaged or of another cluster",
                     path.string());
  }
  return Decode<cluster::Keyring>(stored->keyring);
}

}  // namespace

Result<std::unique_ptr<KeyStore>> KeyFiles::LoadKeyStore() const {
  Credentials credentials = TRY(ReadCredentials(credentials_file));
  const auto [first_path, second_path] = ListKeyringPaths(*this);
  Result<cluster::Keyring> keyring = ReadKeyring(first_path, credentials.cluster_id);
  Result<cluster::Keyring> second = ReadKeyring(second_path, credentials.cluster_id);
  // A rollback to release 0.1 restores the credentials and the data directory, but can leave the
  // first keyring, whose keys nobody has any more.
  if (credentials.shared_key && keyring && !host::IsPathPresent(second_path) &&
      std::ranges::none_of(keyring->records,
                           [key = credentials.MakeKeyRecord({}, false).link_key](
                               const auto& entry) { return entry.second.link_key == key; })) {
    keyring = cluster::Keyring();
  }
  if (second && (!keyring || second->version > keyring->version)) keyring = std::move(second);
  if (!keyring && !credentials.shared_key) {
    return MakeError(keyring.error().code,
                     "{}; copy it from a controller, or run 'wutong node rekey'",
                     keyring.error().message);
  }
  return std::make_unique<KeyStore>(std::move(credentials),
                                    std::move(keyring).value_or(cluster::Keyring()));
}

Result<> KeyFiles::WriteKeyring(uint64_t cluster_id, const cluster::Keyring& keyring) const {
  const Buffer encoded = Encode(keyring);
  const Buffer contents =
      EncodeTagged(StoredKeyring{cluster_id, ComputeCrc32c(encoded.GetView()), encoded});
  const auto [first_path, second_path] = ListKeyringPaths(*this);
  const Result<> first_result = host::ReplaceFile(first_path, contents.GetView());
  return host::ReplaceFile(second_path, contents.GetView()) ? Result<>() : first_result;
}

Result<> KeyFiles::WriteKeys(const Credentials& credentials,
                             const cluster::Keyring& keyring) const {
  TRY(host::CreateDirectories(credentials_file.parent_path()));
  TRY(WriteKeyring(credentials.cluster_id, keyring));
  return WriteCredentials(credentials_file, credentials);
}

}  // namespace wutong::security
