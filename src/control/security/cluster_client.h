#pragma once

#include "real_runtime/tcp_network.h"
#include "security/node_authenticator.h"

namespace wutong::security {

// Lets another process of a node's machine call the cluster with that node's key.
class ClusterClient {
 public:
  // The arguments must outlive this object.
  ClusterClient(real_runtime::RealEventLoop& loop, KeyStore& keys)
      : network_(real_runtime::CreateTcpNetwork(loop)),
        authenticator_(CreateNodeAuthenticator(keys, /*requires_encryption=*/true)),
        endpoint_(rpc::CreateRpcClient(loop, *network_, authenticator_.get())) {}

  rpc::RpcEndpoint& GetEndpoint() const { return *endpoint_; }

 private:
  std::unique_ptr<Network> network_;
  std::unique_ptr<rpc::Authenticator> authenticator_;
  std::unique_ptr<rpc::RpcEndpoint> endpoint_;
};

}  // namespace wutong::security
