#pragma once

#include "rpc/authenticator.h"
#include "security/key_store.h"

namespace wutong::security {

// Proves the link key of `keys`, which must outlive the result.
//
// As a client, it accepts only the node that the keyring has at the dialed address, or a controller
// that has moved. As a server, it accepts every node of the keyring, and for their few methods the
// holders of a join token or of the shared key. A connection ends at its first frame after the
// peer's key has left the keyring.
std::unique_ptr<rpc::Authenticator> CreateNodeAuthenticator(KeyStore& keys,
                                                            bool requires_encryption);

}  // namespace wutong::security
