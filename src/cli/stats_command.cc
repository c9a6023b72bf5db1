#include <fmt/core.h>

#include "cli/command.h"

namespace wutong {

void AddStatsCommand(CLI::App& app) {
  AddQueryCommand(app, "stats", "Show the counters and gauges of one node", "stats",
                  [](const Json& metrics) {
                    for (const auto& [name, value] : metrics.items()) {
                      fmt::print("{:<52} {:>16}\n", name, value.get<int64_t>());
                    }
                  })
      .footer("Example:\n  wutong stats /farm --json");
}

}  // namespace wutong
