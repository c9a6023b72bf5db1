// Clients that have no key in the keyring yet, and prove a secret that the server knows too.
#pragma once

#include "rpc/authenticator.h"
#include "security/join_token.h"

namespace wutong::security {

// For connections to the controllers of `token`.
std::unique_ptr<rpc::ClientAuthenticator> CreateTokenAuthenticator(JoinToken token);
std::unique_ptr<rpc::ClientAuthenticator> CreateSharedKeyAuthenticator(const SharedKey& shared_key);

}  // namespace wutong::security
