#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace wutong::etcd {

// The command of this executable that calls RunEtcdLauncher.
inline constexpr char kEtcdLauncherCommand[] = "run-etcd";

// Runs the command line of MakeEtcdArguments as a child, until it exits, the parent exits or
// SIGTERM arrives. In the last two cases it first hands the leadership to another member, so that a
// crash of the node costs no election. Returns after the child has exited.
Result<> RunEtcdLauncher(const std::vector<std::string>& arguments);

}  // namespace wutong::etcd
