#include "security/secret_authenticator.h"

#include "security/link_session.h"

namespace wutong::security {
namespace {

class SecretSession final : public LinkSession {
 public:
  SecretSession(Claim claim, std::string secret)
      : LinkSession(/*requires_encryption=*/true),
        claim_(std::move(claim)),
        secret_(std::move(secret)) {}

  Result<> ProcessMessage(std::string_view peer_message, std::string& next_message) override {
    if (IsStarted()) {
      const ServerMessage server = TRY(Decode<ServerMessage>(Buffer::CopyFrom(peer_message)));
      next_message = TRY(FinishClient(server));
    } else {
      next_message = TRY(StartClient(claim_, secret_));
    }
    return {};
  }
  bool IsPeerAddress(const Address& /*address*/) const override { return false; }
  // The client's endpoint serves no method.
  Result<> AuthorizeFrame(std::optional<rpc::MethodId> /*method*/) override { return {}; }

 private:
  Claim claim_;
  std::string secret_;
};

class SecretAuthenticator final : public rpc::ClientAuthenticator {
 public:
  SecretAuthenticator(Claim claim, std::function<std::string(const Address&)> get_secret)
      : claim_(std::move(claim)), get_secret_(std::move(get_secret)) {}

  std::unique_ptr<rpc::PeerSession> CreateClientSession(const Address& server_address) override {
    return std::make_unique<SecretSession>(claim_, get_secret_(server_address));
  }

 private:
  Claim claim_;
  std::function<std::string(const Address&)> get_secret_;
};

}  // namespace

std::unique_ptr<rpc::ClientAuthenticator> CreateTokenAuthenticator(JoinToken token) {
  return std::make_unique<SecretAuthenticator>(
      token.claim,
      [secrets = std::move(token.secrets)](const Address& address) { return secrets.at(address); });
}

std::unique_ptr<rpc::ClientAuthenticator> CreateSharedKeyAuthenticator(
    const SharedKey& shared_key) {
  return std::make_unique<SecretAuthenticator>(
      SharedKeyClaim(), [key = shared_key.key](const Address& /*address*/) { return key; });
}

}  // namespace wutong::security
