#pragma once

#include "cli/command.h"

namespace wutong::cli {

// Adds the subcommands of `wutong node` that take the names of several nodes.
void AddNodeSetCommands(CLI::App& parent);

}  // namespace wutong::cli
