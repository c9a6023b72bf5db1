#include "security/node_authenticator.h"

#include <openssl/crypto.h>

#include "host/secrets.h"
#include "rpc/refusal.h"
#include "security/link_session.h"
#include "security/messages.h"

namespace wutong::security {
namespace {

enum class PeerRole : uint8_t {
  kNode,
  kController,
  kTokenHolder,
  kEphemeralTokenHolder,
  kSharedKeyHolder
};

bool MayCallMethod(PeerRole role, rpc::MethodId method) {
  switch (method) {
    case cluster::RegisterKeyRequest::kMethod:
      return role == PeerRole::kController;
    case TokenStatusRequest::kMethod:
    case EphemeralRegistrationRequest::kMethod:
      return role == PeerRole::kTokenHolder || role == PeerRole::kEphemeralTokenHolder;
    case TokenRegistrationRequest::kMethod:
      return role == PeerRole::kTokenHolder;
    case ExchangeKeysRequest::kMethod:
    case UpgradeReport::kMethod:
      return role == PeerRole::kSharedKeyHolder;
    default:
      return role == PeerRole::kNode || role == PeerRole::kController;
  }
}

// The secret covers both roles and the address, so that a handshake cannot be reflected to its
// sender or relayed to another node.
Result<std::string> DeriveLinkSecret(const KeyStore& keys, std::string_view peer_key,
                                     const NodeClaim& claim) {
  return host::DeriveSecret(TRY(keys.ComputeSharedSecret(peer_key)),
                            "link " + claim.client_key + claim.server_key + claim.server_address);
}

// `client_message` has the random number of a TLS flight, so that a proof cannot be replayed.
// Anyone can compute a pairwise secret, but only a former member also has the cluster's id.
Result<std::string> DeriveRefusalSecret(const KeyStore& keys, std::string_view peer_key,
                                        std::string_view client_message) {
  return host::DeriveSecret(
      TRY(keys.ComputeSharedSecret(peer_key)),
      fmt::format("refusal {} {}", keys.GetCredentials().cluster_id, client_message));
}

// A second call with the same `refusal_secret` removes the mask.
uint64_t MaskVersion(std::string_view refusal_secret, uint64_t version) {
  uint64_t mask = 0;
  for (const char byte : host::DeriveSecret(refusal_secret, "mask").substr(0, sizeof(mask))) {
    mask = (mask << 8) | static_cast<uint8_t>(byte);
  }
  return version ^ mask;
}

std::string ComputeRefusalProof(std::string_view refusal_secret, uint64_t keyring_version) {
  return host::DeriveSecret(refusal_secret, fmt::format("proof {}", keyring_version));
}

Result<PeerRole> GetNodeRole(const KeyStore& keys, std::string_view link_key) {
  if (const cluster::KeyRecord* record = keys.FindByKey(link_key)) {
    return record->is_controller ? PeerRole::kController : PeerRole::kNode;
  }
  return MakeRefusal(rpc::Refusal::kUnknownKey, "the node's key is not in the cluster's keyring");
}

Result<std::string> DeriveSharedKeySecret(KeyStore& keys) {
  keys.ExpireSharedKey();
  if (const auto& shared_key = keys.GetCredentials().shared_key) return shared_key->key;
  return MakeRefusal(rpc::Refusal::kUnknownKey, "the shared key of release 0.1 is retired");
}

class NodeSession : public LinkSession {
 public:
  NodeSession(KeyStore& keys, bool requires_encryption)
      : LinkSession(requires_encryption), keys_(keys) {}

  Result<> AuthorizeFrame(std::optional<rpc::MethodId> method) final {
    const bool can_expire = role_ != PeerRole::kNode && role_ != PeerRole::kController;
    if (can_expire || checked_change_count_ != keys_.GetChangeCount()) {
      role_ = TRY(GetPeerRole());
      checked_change_count_ = keys_.GetChangeCount();
    }
    if (!method || MayCallMethod(role_, *method)) return {};
    return MakeError(ErrorCode::kUnauthenticated, "the peer may not call method {}", *method);
  }

 protected:
  // Fails if the peer has lost its access.
  virtual Result<PeerRole> GetPeerRole() const = 0;
  KeyStore& GetKeys() const { return keys_; }

 private:
  KeyStore& keys_;
  PeerRole role_ = PeerRole::kNode;
  uint64_t checked_change_count_ = 0;
};

// The link key that each server has stated, if it is that of a controller at another address.
using MovedControllers = std::map<Address, std::string>;

class ClientSession final : public NodeSession {
 public:
  ClientSession(KeyStore& keys, bool requires_encryption, Address address,
                MovedControllers& moved_controllers)
      : NodeSession(keys, requires_encryption),
        address_(std::move(address)),
        moved_controllers_(moved_controllers) {}

  Result<> ProcessMessage(std::string_view peer_message, std::string& next_message) override {
    next_message = TRY(IsStarted() ? AnswerServer(peer_message) : MakeFirstMessage());
    return {};
  }
  bool IsPeerAddress(const Address& address) const override { return address == address_; }

 private:
  Result<std::string> MakeFirstMessage() {
    const cluster::KeyRecord* record = GetKeys().FindByAddress(address_);
    if (const auto moved = moved_controllers_.find(address_); moved != moved_controllers_.end()) {
      server_key_ = moved->second;
    } else {
      // With a wrong key, the handshake only makes the server state its own.
      server_key_ = record != nullptr ? record->link_key : GetKeys().GetOwnLinkKey();
    }
    NodeClaim claim{GetKeys().GetOwnLinkKey(), server_key_,
                    record != nullptr ? address_ : Address()};
    if (const cluster::KeyRecord* own = GetKeys().FindByKey(claim.client_key);
        own != nullptr && own->is_ephemeral) {
      claim.ephemeral_keyring_version = GetKeys().GetKeyring().version;
    }
    std::string secret = TRY(DeriveLinkSecret(GetKeys(), server_key_, claim));
    first_message_ = TRY(StartClient(claim, std::move(secret)));
    return first_message_;
  }

  bool IsRevocationProven(const ServerMessage& server, std::string_view first_message) const {
    if (server.refusal_proof.size() != host::kSecretSize ||
        GetNodeRole(GetKeys(), server.link_key) != PeerRole::kController) {
      return false;
    }
    const Result<std::string> secret =
        DeriveRefusalSecret(GetKeys(), server.link_key, first_message);
    if (!secret) return false;
    const uint64_t version = MaskVersion(*secret, server.masked_keyring_version);
    const std::string proof = ComputeRefusalProof(*secret, version);
    return CRYPTO_memcmp(proof.data(), server.refusal_proof.data(), proof.size()) == 0 &&
           version > GetKeys().GetKeyring().version;
  }

  Result<std::string> AnswerServer(std::string_view peer_message) {
    const ServerMessage server = TRY(Decode<ServerMessage>(Buffer::CopyFrom(peer_message)));
    if (IsRevocationProven(server, std::exchange(first_message_, {})))
      GetKeys().SetRevocationProof(true);
    if (server.link_key == server_key_ && IsServerKeyAccepted()) return FinishClient(server);
    // The keyring comes from the controllers, so it cannot tell where they have moved.
    if (GetNodeRole(GetKeys(), server.link_key) == PeerRole::kController) {
      moved_controllers_[address_] = server.link_key;
    } else {
      moved_controllers_.erase(address_);
    }
    return MakeError(ErrorCode::kUnauthenticated, "the server is not the node of this address");
  }

  // Rejects the client's own key, which MakeFirstMessage uses for an unknown `address_`, and the
  // key of a moved controller that has since lost its role.
  bool IsServerKeyAccepted() const {
    const cluster::KeyRecord* record = GetKeys().FindByAddress(address_);
    return (record != nullptr && record->link_key == server_key_) ||
           GetPeerRole() == PeerRole::kController;
  }

  Result<PeerRole> GetPeerRole() const override { return GetNodeRole(GetKeys(), server_key_); }

  Address address_;
  MovedControllers& moved_controllers_;
  std::string server_key_;
  std::string first_message_;  // Until the server's answer.
};

class ServerSession final : public NodeSession {
 public:
  ServerSession(KeyStore& keys, bool requires_encryption, Address own_address)
      : NodeSession(keys, requires_encryption), own_address_(std::move(own_address)) {}

  Result<> ProcessMessage(std::string_view peer_message, std::string& next_message) override {
    if (IsStarted()) return FinishServer(peer_message);
    ServerMessage server{GetKeys().GetOwnLinkKey()};
    Result<> result = AnswerClient(peer_message, server);
    if (!result && rpc::GetRefusal(result.error()) == rpc::Refusal::kUnknownKey) {
      AddRefusalProof(peer_message, server);
    }
    next_message = Encode(server).GetView();
    return result;
  }

  bool IsPeerAddress(const Address& address) const override {
    const cluster::KeyRecord* record = GetKeys().FindByAddress(address);
    const auto* claim = std::get_if<NodeClaim>(&claim_);
    return record != nullptr && claim != nullptr && record->link_key == claim->client_key;
  }

 private:
  Result<> AnswerClient(std::string_view peer_message, ServerMessage& server) {
    const ClientMessage client = TRY(Decode<ClientMessage>(Buffer::CopyFrom(peer_message)));
    claim_ = client.claim;
    return StartServer(client, TRY(DeriveSecret()), server);
  }

  // Every node adds it, so that its presence does not identify the controllers.
  void AddRefusalProof(std::string_view client_message, ServerMessage& server) const {
    const auto* claim = std::get_if<NodeClaim>(&claim_);
    if (claim == nullptr) return;
    const Result<std::string> secret =
        DeriveRefusalSecret(GetKeys(), claim->client_key, client_message);
    if (!secret) return;
    server.masked_keyring_version = MaskVersion(*secret, GetKeys().GetKeyring().version);
    server.refusal_proof = ComputeRefusalProof(*secret, GetKeys().GetKeyring().version);
  }

  Result<std::string> DeriveSecret() const {
    if (const auto* claim = std::get_if<TokenClaim>(&claim_)) {
      return DeriveTokenSecret(GetKeys(), *claim);
    }
    const auto* claim = std::get_if<NodeClaim>(&claim_);
    if (claim == nullptr) return DeriveSharedKeySecret(GetKeys());
    if (GetKeys().FindByKey(claim->client_key) == nullptr &&
        claim->ephemeral_keyring_version > GetKeys().GetKeyring().version) {
      return MakeRefusal(rpc::Refusal::kInvalidHandshake,
                         "the server has keyring version {}, which predates the node's key",
                         GetKeys().GetKeyring().version);
    }
    std::ignore = TRY(GetNodeRole(GetKeys(), claim->client_key));
    if (claim->server_key != GetKeys().GetOwnLinkKey() ||
        (!claim->server_address.empty() && claim->server_address != own_address_)) {
      return rpc::MakeRefusal(rpc::Refusal::kUnexpectedServerKey,
                              "the client expects another node at {}", own_address_);
    }
    return DeriveLinkSecret(GetKeys(), claim->client_key, *claim);
  }

  Result<PeerRole> GetPeerRole() const override {
    if (const auto* claim = std::get_if<NodeClaim>(&claim_)) {
      return GetNodeRole(GetKeys(), claim->client_key);
    }
    TRY(DeriveSecret());
    const auto* token = std::get_if<TokenClaim>(&claim_);
    if (token == nullptr) return PeerRole::kSharedKeyHolder;
    return token->is_ephemeral ? PeerRole::kEphemeralTokenHolder : PeerRole::kTokenHolder;
  }

  Address own_address_;
  Claim claim_;
};

class NodeAuthenticator final : public rpc::Authenticator {
 public:
  NodeAuthenticator(KeyStore& keys, bool requires_encryption)
      : keys_(keys), requires_encryption_(requires_encryption) {}

  std::unique_ptr<rpc::PeerSession> CreateClientSession(const Address& server_address) override {
    return std::make_unique<ClientSession>(keys_, requires_encryption_, server_address,
                                           moved_controllers_);
  }
  std::unique_ptr<rpc::PeerSession> CreateServerSession(const Address& own_address) override {
    return std::make_unique<ServerSession>(keys_, requires_encryption_, own_address);
  }

 private:
  KeyStore& keys_;
  bool requires_encryption_;
  MovedControllers moved_controllers_;
};

}  // namespace

std::unique_ptr<rpc::Authenticator> CreateNodeAuthenticator(KeyStore& keys,
                                                            bool requires_encryption) {
  return std::make_unique<NodeAuthenticator>(keys, requires_encryption);
}

}  // namespace wutong::security
