#pragma once

#include <sys/types.h>

#include <string>

#include "base/result.h"

namespace wutong::host {

// Returns a name such as "net:[4026531840]", or "" if `process`, a pid or "self", is not
// accessible.
std::string GetNetworkNamespace(const std::string& process);

// Moves the calling thread to the namespace `name`, which is that of the node with process `pid`.
Result<> EnterNetworkNamespace(const std::string& name, pid_t pid);

}  // namespace wutong::host
