#pragma once

#include <CLI/App.hpp>

namespace wutong::bench {

// Adds `bench` and its subcommands to `app`. One runs while `app` parses, prints a JSON line per
// case, and sets `exit_code`: 0 if clean, 1 after wrong answers, 2 if the set-up failed, and 3
// after failed calls only.
void AddBenchCommands(CLI::App& app, int& exit_code);

}  // namespace wutong::bench
