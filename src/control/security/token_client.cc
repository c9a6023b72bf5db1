#include "security/token_client.h"

#include <fmt/format.h>

#include "real_runtime/tcp_network.h"
#include "security/secret_authenticator.h"

namespace wutong::security {

TokenClient::TokenClient(const JoinToken& token)
    : is_token_ephemeral_(token.claim.is_ephemeral),
      network_(real_runtime::CreateTcpNetwork(loop_)),
      authenticator_(CreateTokenAuthenticator(token)),
      rpc_(rpc::CreateRpcClient(loop_, *network_, authenticator_.get())) {
  for (const auto& [address, secret] : token.secrets) controllers_.push_back(address);
}

Result<cluster::ClusterStatus> TokenClient::QueryStatus() {
  return CallControllers(TokenStatusRequest{});
}

Result<cluster::Keyring> TokenClient::RegisterKey(cluster::KeyRegistration registration) {
  if (is_token_ephemeral_)
    return CallControllers(EphemeralRegistrationRequest{std::move(registration)});
  return CallControllers(TokenRegistrationRequest{std::move(registration)});
}

template <typename Request>
Result<typename Request::Response> TokenClient::CallControllers(const Request& request) {
  std::vector<std::string> messages;
  for (Address& controller : controllers_) {
    auto response = loop_.RunTask(
        rpc_->Call(controller, {}, request, {.timeout = kConnectTimeout + kForwardingTimeout}));
    if (response || (response.error().code != ErrorCode::kUnavailable &&
                     response.error().code != ErrorCode::kTimeout)) {
      std::swap(controller, controllers_.front());
      return response;
    }
    messages.push_back(response.error().message);
  }
  return MakeError(ErrorCode::kUnavailable, "no controller accepted the token:\n  {}",
                   fmt::join(messages, "\n  "));
}

}  // namespace wutong::security
