#pragma once

#include <CLI/CLI.hpp>

namespace wutong::cli {

void AddSnapshotCommands(CLI::App& app);

}  // namespace wutong::cli
