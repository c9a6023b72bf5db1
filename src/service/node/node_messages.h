#pragma once

#include <vector>

#include "rpc/rpc_endpoint.h"

namespace wutong::node {

// Any node answers with the controllers that it knows. A join token may name only a standby.
struct ListControllersRequest {
  static constexpr rpc::MethodId kMethod = 110;
  using Response = std::vector<Address>;
};

}  // namespace wutong::node
