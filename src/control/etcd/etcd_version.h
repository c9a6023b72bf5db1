#pragma once

#include <string>

#include "base/result.h"

namespace wutong::etcd {

// Returns the version of the etcd in PATH. Fails with kNotFound if that does not run, and with
// kInvalidArgument if the controllers cannot use its version. Blocks.
Result<std::string> CheckEtcdVersion();

}  // namespace wutong::etcd
