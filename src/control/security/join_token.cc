#include "security/join_token.h"

#include <fmt/format.h>

#include <ranges>

#include "host/secrets.h"
#include "security/text_encoding.h"

namespace wutong::security {
namespace {

bool IsControllerKey(const KeyStore& keys, std::string_view link_key) {
  const cluster::KeyRecord* record = keys.FindByKey(link_key);
  return record != nullptr && record->is_controller;
}

// The issuer and a controller get the same result, each with the other's key.
Result<std::string> ComputeSecret(const KeyStore& keys, std::string_view peer_key,
                                  const TokenClaim& claim) {
  return host::DeriveSecret(
      TRY(keys.ComputeSharedSecret(peer_key)),
      fmt::format("{} {} {}", claim.is_ephemeral ? "ephemeral token" : "token",
                  claim.expiry_time.count(), claim.issuer_key));
}

}  // namespace

Result<JoinToken> IssueJoinToken(const KeyStore& keys, UnixTime expiry_time, bool is_ephemeral) {
  JoinToken token{.cluster_id = keys.GetCredentials().cluster_id,
                  .claim = {keys.GetOwnLinkKey(), expiry_time, is_ephemeral}};
  for (const cluster::KeyRecord& controller : keys.ListControllers()) {
    if (controller.address.empty()) continue;
    token.secrets[controller.address] = TRY(ComputeSecret(keys, controller.link_key, token.claim));
  }
  if (IsControllerKey(keys, keys.GetOwnLinkKey())) return token;
  if (token.secrets.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this node has not run since the upgrade from 0.1; start it first");
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "only a controller issues tokens; run this command on one of {}",
                   fmt::join(std::views::keys(token.secrets), ", "));
}

Result<std::string> DeriveTokenSecret(const KeyStore& keys, const TokenClaim& claim) {
  if (GetUnixTime() >= claim.expiry_time) {
    return MakeError(ErrorCode::kUnauthenticated,
                     "the join token has expired; run 'wutong token' for a new one");
  }
  if (!IsControllerKey(keys, claim.issuer_key) || !IsControllerKey(keys, keys.GetOwnLinkKey())) {
    return MakeError(ErrorCode::kUnauthenticated,
                     "the join token's issuer or this node is not a controller of this cluster");
  }
  return ComputeSecret(keys, claim.issuer_key, claim);
}

std::string FormatJoinToken(const JoinToken& token) { return EncodeText(EncodeTagged(token)); }

Result<JoinToken> ParseJoinToken(std::string_view text) {
  Result<JoinToken> token = DecodeTagged<JoinToken>(TRY(DecodeText(text, "the join token")));
  if (token && !token->secrets.empty()) return token;
  return MakeError(ErrorCode::kInvalidArgument,
                   "this is not a join token of this release; run 'wutong token' for a new one");
}

}  // namespace wutong::security
