#pragma once

#include "security/key_store.h"

namespace wutong::security {

// A node's credentials and keyring on its machine. The keyring has a copy in each of the two
// directories, because the first may be read-only and the second may be erased.
struct KeyFiles {
  host::Path credentials_file;
  host::Path data_directory;

  // Writes nothing; see ReadCredentials.
  Result<std::unique_ptr<KeyStore>> LoadKeyStore() const;
  // Succeeds if it could write one copy.
  Result<> WriteKeyring(uint64_t cluster_id, const cluster::Keyring& keyring) const;
  // Creates the directory of `credentials_file` if it is missing.
  Result<> WriteKeys(const Credentials& credentials, const cluster::Keyring& keyring) const;
};

}  // namespace wutong::security
