#include <fmt/chrono.h>

#include "cli/command.h"

namespace wutong::cli {
namespace {

struct InterruptedArguments {
  NodeSelector node;
  bool clears_list = false;
  bool prints_json = false;
};

void PrintFailures(const monitor::Json& failures) {
  for (const monitor::Json& failure : failures) {
    fmt::print("node {:?}, recovered at {:%F %T}:\n", failure.at("node").get<std::string>(),
               fmt::localtime(failure.at("recovery_time").get<time_t>()));
    for (const monitor::Json& file : failure.at("files")) {
      fmt::print("  \"{}\"\n", file.at("path").get<std::string>());
    }
    if (const auto count = failure.at("omitted_count").get<uint64_t>(); count > 0) {
      fmt::print("  and {} more, named in the recovering node's log\n", count);
    }
  }
}

Result<> ListInterrupted(const InterruptedArguments& arguments) {
  const monitor::Json request =
      arguments.clears_list ? monitor::Json{{"clear", "true"}} : monitor::Json::object();
  PrintResult(TRY(arguments.node.Call("interrupted", request)), arguments.prints_json,
              PrintFailures);
  return {};
}

}  // namespace

void AddInterruptedCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "interrupted",
      "List the files that nodes were writing when they failed; they may be incomplete");
  auto& arguments = CreateArguments<InterruptedArguments>(command);
  arguments.node.AddOptions(command);
  command.add_flag("--clear", arguments.clears_list, "Then empty the list; the files stay");
  AddJsonFlag(command, arguments.prints_json);
  command.footer("Example:\n  wutong interrupted /farm");
  SetAction(command, [&arguments] { return ListInterrupted(arguments); });
}

}  // namespace wutong::cli
