#pragma once

#include <CLI/CLI.hpp>

namespace wutong::cli {

void AddQuotaCommands(CLI::App& app);

}  // namespace wutong::cli
