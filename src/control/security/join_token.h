#pragma once

#include <map>
#include <string>
#include <string_view>

#include "security/key_store.h"

namespace wutong::security {

// Identifies a token. Not secret.
struct TokenClaim {
  static constexpr size_t kBaseFieldCount = 2;

  std::string issuer_key;  // The link key of a controller.
  UnixTime expiry_time{};
  // The token registers only ephemeral nodes. Its secrets cover this field, so a controller of an
  // earlier release, which ignores the field, refuses the token.
  bool is_ephemeral = false;
};

// Lets machines register their keys until it expires, or its issuer is no longer a controller. No
// controller stores it.
struct JoinToken {
  static constexpr uint8_t kFormatTag = 0xea;

  uint64_t cluster_id = 0;
  bool uses_tls = true;
  TokenClaim claim;
  std::map<Address, std::string> secrets;  // By controller.
};

// Fails with kInvalidArgument unless the node of `keys` is a controller.
Result<JoinToken> IssueJoinToken(const KeyStore& keys, UnixTime expiry_time,
                                 bool is_ephemeral = false);
// Returns the token's secret for the controller of `keys`. Fails with kUnauthenticated if the token
// is not valid.
Result<std::string> DeriveTokenSecret(const KeyStore& keys, const TokenClaim& claim);

std::string FormatJoinToken(const JoinToken& token);
// Detects a truncated or altered token. The error does not repeat the text.
Result<JoinToken> ParseJoinToken(std::string_view text);

}  // namespace wutong::security
