#include <fmt/format.h>
#include <pwd.h>

#include <thread>

#include "cli/command.h"

namespace wutong::cli {
namespace {

using monitor::Json;

constexpr Duration kWatchInterval = 2s;

struct TopArguments {
  NodeSelector node;
  std::string ranking;  // Empty for all.
  uint32_t row_count = 10;
  bool prints_json = false;
  bool watches = false;
};

struct Ranking {
  const char* name;
  const char* key;
  const char* header;
  std::string (*describe)(const Json& row);
};

std::string GetUserName(const Json& row) {
  const uid_t uid = row.at("uid");
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the command has one thread.
  const passwd* user = getpwuid(uid);
  return user == nullptr ? std::to_string(uid) : user->pw_name;
}

std::string DescribeNodeCount(const Json& row) {
  const int count = row.at("node_count");
  return fmt::format("on {} node{}", count, count == 1 ? "" : "s");
}

constexpr Ranking kRankings[] = {
    {"node", "nodes", "NODE", [](const Json& row) { return row.value("name", ""); }},
    {"user", "users", "USER",
     [](const Json& row) { return GetUserName(row) + " " + DescribeNodeCount(row); }},
    {"process", "processes", "PROCESS",
     [](const Json& row) {
       const std::string name = row.at("name");
       return fmt::format("{} (pid {} of {} on {})", name.empty() ? "unknown" : name,
                          row.at("pid").get<uint32_t>(), GetUserName(row), row.value("node", ""));
     }},
    {"directory", "directories", "DIRECTORY",
     [](const Json& row) { return row.value("path", "") + " " + DescribeNodeCount(row); }}};

void PrintRankings(const Json& rankings) {
  constexpr std::string_view kRow = "{:>10} {:>10} {:>10}  {}\n";
  const auto format_bytes = [](const Json& row, const char* key) -> std::string {
    if (!row.contains(key)) return "-";
    return config::FormatApproximateBytes(std::lround(row.at(key).get<double>()));
  };
  for (const Ranking& ranking : kRankings) {
    if (!rankings.contains(ranking.key)) continue;
    fmt::print(kRow, "REQUESTS/s", "READ/s", "WRITTEN/s", ranking.header);
    for (const Json& row : rankings.at(ranking.key)) {
      fmt::print(kRow, std::lround(row.at("requests_per_second").get<double>()),
                 format_bytes(row, "read_bytes_per_second"),
                 format_bytes(row, "written_bytes_per_second"), ranking.describe(row));
    }
    fmt::print("\n");
  }
}

Result<> ShowRankings(const TopArguments& arguments) {
  for (;; std::this_thread::sleep_for(kWatchInterval)) {
    const Json reply = TRY(arguments.node.Call("top"));
    Json rankings = Json::object();
    for (const Ranking& ranking : kRankings) {
      if (!arguments.ranking.empty() && arguments.ranking != ranking.name) continue;
      Json& rows = rankings[ranking.key] = reply.at(ranking.key);
      if (rows.size() > arguments.row_count) {
        rows.erase(rows.begin() + arguments.row_count, rows.end());
      }
    }
    PrintResult(rankings, arguments.prints_json, PrintRankings);
    if (!arguments.watches) return {};
    std::fflush(stdout);
  }
}

}  // namespace

void AddTopCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("top", "Rank the cluster's load by node, user, process and directory");
  auto& arguments = CreateArguments<TopArguments>(command);
  arguments.node.AddOptions(command);
  command.add_option("--by", arguments.ranking, "Show only one ranking")
      ->check(CLI::IsMember({"node", "user", "process", "directory"}));
  command.add_option("--rows", arguments.row_count, "The rows of each ranking (default: 10)")
      ->type_name("N")
      ->check(CLI::Range(1, 4096));
  AddJsonFlag(command, arguments.prints_json);
  command.add_flag("--watch", arguments.watches, "Repeat every 2 s");
  command.footer("Examples:\n  sudo wutong top /farm\n  sudo wutong top /farm --by user --json");
  SetAction(command, [&arguments] { return ShowRankings(arguments); });
}

}  // namespace wutong::cli
