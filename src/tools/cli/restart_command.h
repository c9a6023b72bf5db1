#pragma once

#include <CLI/CLI.hpp>

namespace wutong::cli {

// Adds `wutong node restart`, and the hidden commands that the node then runs. `app` must have the
// command "node".
void AddRestartCommands(CLI::App& app);

}  // namespace wutong::cli
