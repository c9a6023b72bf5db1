#include "cluster/member/operator_client.h"

#include <fmt/format.h>

#include "cluster/member/controller_link.h"
#include "cluster/protocol.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

template <typename Request>
rpc::ResponseTask<Request> CallActiveController(rpc::RpcEndpoint& rpc,
                                                std::vector<Address> controllers, Request request,
                                                Duration timeout, rpc::CallHeader header = {}) {
  if (controllers.empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "no controller address");
  }
  ControllerLink link(rpc, controllers);
  auto result = co_await RunWithTimeout(link.Call(header, std::move(request)), timeout);
  if (result) co_return std::move(*result);
  co_return MakeError(ErrorCode::kTimeout, "no active controller answered within {} ms at {}",
                      timeout / 1ms, fmt::join(controllers, ", "));
}

}  // namespace

Task<Result<ClusterStatus>> QueryClusterStatus(rpc::RpcEndpoint& rpc,
                                               std::vector<Address> controllers, Duration timeout) {
  return CallActiveController(rpc, std::move(controllers), ClusterStatusRequest{}, timeout);
}

Task<Result<>> RequestOperatorChange(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                                     OperatorChange change, Duration timeout) {
  CO_TRY(co_await CallActiveController(rpc, std::move(controllers),
                                       OperatorChangeRequest{std::move(change)}, timeout));
  co_return {};
}

Task<Result<bool>> RequestDeparture(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                                    rpc::CallHeader header, DepartureKind kind, Duration timeout) {
  const PrepareLeaveRequest request{.copies_last_replicas = kind == DepartureKind::kStop,
                                    .kind = kind};
  return CallActiveController(rpc, std::move(controllers), request, timeout, header);
}

Task<Result<Keyring>> RequestKeyRegistration(rpc::RpcEndpoint& rpc,
                                             std::vector<Address> controllers,
                                             KeyRegistration registration, Duration timeout) {
  return CallActiveController(rpc, std::move(controllers),
                              RegisterKeyRequest{std::move(registration)}, timeout);
}

}  // namespace wutong::cluster
