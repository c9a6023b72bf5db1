#pragma once

#include "real_runtime/real_event_loop.h"
#include "rpc/authenticator.h"
#include "security/join_token.h"
#include "security/messages.h"

namespace wutong::security {

// Makes blocking calls to the first controller of a join token that answers.
class TokenClient {
 public:
  explicit TokenClient(const JoinToken& token);

  Result<cluster::ClusterStatus> QueryStatus();
  Result<cluster::Keyring> RegisterKey(cluster::KeyRegistration registration);

 private:
  template <typename Request>
  Result<typename Request::Response> CallControllers(const Request& request);

  bool is_token_ephemeral_;
  real_runtime::RealEventLoop loop_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<rpc::ClientAuthenticator> authenticator_;
  std::unique_ptr<rpc::RpcEndpoint> rpc_;
  std::vector<Address> controllers_;  // The one that answered last is first.
};

}  // namespace wutong::security
