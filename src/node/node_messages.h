#pragma once

#include <vector>

#include "rpc/rpc_endpoint.h"

namespace wutong {

// Any node answers with the controllers that it knows. A join token may name only a standby.
struct ListControllersRequest {
  static constexpr MethodId kMethod = 110;
  using Response = std::vector<Address>;
};

}  // namespace wutong
