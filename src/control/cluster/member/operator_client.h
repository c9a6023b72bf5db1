// Requests that need no membership. Each fails with kTimeout if no controller is active in time.
#pragma once

#include <vector>

#include "cluster/protocol.h"

namespace wutong::cluster {

Task<Result<ClusterStatus>> QueryClusterStatus(rpc::RpcEndpoint& rpc,
                                               std::vector<Address> controllers,
                                               Duration timeout = 5s);

// Fails with kNotFound or kConflict, and a message for the operator, if the change is not valid.
Task<Result<>> RequestOperatorChange(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                                     OperatorChange change, Duration timeout = 10s);

// Sends a PrepareLeaveRequest for the incarnation of `header`. A stop copies its last replicas.
Task<Result<bool>> RequestDeparture(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                                    rpc::CallHeader header, DepartureKind kind, Duration timeout);

// Returns the new keyring. Fails as RegisterNodeKey does.
Task<Result<Keyring>> RequestKeyRegistration(rpc::RpcEndpoint& rpc,
                                             std::vector<Address> controllers,
                                             KeyRegistration registration, Duration timeout);

}  // namespace wutong::cluster
