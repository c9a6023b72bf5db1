#include <fmt/format.h>
#include <pwd.h>

#include "cli/command.h"
#include "cli/usage_collection.h"

namespace wutong::cli {
namespace {

using monitor::Json;
using Directories = std::vector<usage::Subtree::Directory>;

struct DuArguments {
  UsageQuery query;
  std::optional<double> max_age_seconds;
  size_t max_row_count = SIZE_MAX;
  bool prints_json = false;
};

Json ConvertUsage(Json row, const usage::Usage& usage) {
  row.update({{"bytes", usage.allocated_bytes},
              {"apparent_bytes", usage.apparent_bytes},
              {"file_count", usage.file_count},
              {"directory_count", usage.directory_count}});
  return row;
}

usage::Usage SumOwners(const usage::UsageByOwner& owners) {
  usage::Usage sum;
  for (const auto& [uid, usage] : owners) sum += usage;
  return sum;
}

// Orders the rows by size, and keeps the first `max_count`.
template <typename Key>
void KeepLargestRows(std::vector<std::pair<Key, usage::Usage>>& rows, size_t max_count) {
  std::ranges::sort(rows, std::greater(), [](const auto& row) {
    return std::tuple(row.second.allocated_bytes, row.second.file_count, ~row.first);
  });
  rows.resize(std::min(rows.size(), max_count));
}

class ReportBuilder {
 public:
  ReportBuilder(const DuArguments& arguments, Directories directories)
      : arguments_(arguments), directories_(std::move(directories)) {}

  Json BuildReport() {
    std::vector<std::pair<size_t, usage::Usage>> rows;
    for (size_t index = 1; index < directories_.size(); ++index) {
      const usage::Subtree::Directory& directory = directories_[index];
      if (directory.name.empty() || directory.owners.empty()) continue;
      rows.emplace_back(index, SumOwners(directory.owners));
    }
    KeepLargestRows(rows, arguments_.max_row_count);
    Json report = DescribeDirectory(0);
    Json& list = report["directories"] = Json::array();
    for (const auto& [index, usage] : rows) list.push_back(DescribeDirectory(index));
    return report;
  }

 private:
  Json DescribeDirectory(size_t index) {
    const usage::UsageByOwner& owners = directories_[index].owners;
    Json row = ConvertUsage({{"path", monitor::EscapeName(GetPath(index))}}, SumOwners(owners));
    std::vector<std::pair<uint32_t, usage::Usage>> rows(owners.begin(), owners.end());
    KeepLargestRows(rows, arguments_.max_row_count);
    Json& list = row["owners"] = Json::array();
    for (const auto& [uid, usage] : rows) {
      list.push_back(ConvertUsage({{"uid", uid}, {"user", GetUserName(uid)}}, usage));
    }
    return row;
  }

  std::string GetPath(size_t index) const {
    std::vector<std::string_view> names;
    for (; index != 0; index = directories_[index].parent_index) {
      names.push_back(directories_[index].name);
    }
    host::Path path = arguments_.query.path;
    for (const std::string_view name : std::views::reverse(names)) path /= name;
    return path;
  }

  const std::string& GetUserName(uint32_t uid) {
    const auto [entry, is_new] = user_names_.try_emplace(uid);
    if (is_new) {
      const passwd* user = getpwuid(uid);
      entry->second = user == nullptr ? std::to_string(uid) : monitor::EscapeName(user->pw_name);
    }
    return entry->second;
  }

  const DuArguments& arguments_;
  const Directories directories_;
  std::map<uint32_t, std::string> user_names_;
};

std::string FormatMainOwner(const Json& directory) {
  if (directory.at("bytes") == 0) return "-";
  const Json& owner = directory.at("owners").front();
  return fmt::format("{} {:.0f}%", owner.at("user").get<std::string>(),
                     100 * owner.at("bytes").get<double>() / directory.at("bytes").get<double>());
}

void PrintReport(const Json& report) {
  constexpr std::string_view kRow = "{:>10} {:>12}  {}\n";
  constexpr std::string_view kDirectoryColumns = "{:<18} {}";
  const auto print_row = [&](const Json& row, const std::string& label) {
    fmt::print(kRow, FormatReportedBytes(row.at("bytes")),
               fmt::format("{}", fmt::group_digits(row.at("file_count").get<uint64_t>())), label);
  };
  const auto print_directory = [&](const Json& row) {
    print_row(row, fmt::format(kDirectoryColumns, FormatMainOwner(row),
                               row.at("path").get<std::string>()));
  };
  fmt::print(kRow, "SIZE", "FILES", fmt::format(kDirectoryColumns, "MAIN OWNER", "DIRECTORY"));
  print_directory(report);
  for (const Json& row : report.at("directories")) print_directory(row);
  fmt::print("\n");
  fmt::print(kRow, "SIZE", "FILES", "OWNER");
  for (const Json& row : report.at("owners")) print_row(row, row.at("user"));
}

Result<> ReportUsage(DuArguments arguments) {
  if (arguments.max_age_seconds) {
    arguments.query.min_change_seconds =
        time(nullptr) - static_cast<int64_t>(*arguments.max_age_seconds);
  }
  ReportBuilder builder(arguments, TRY(CollectUsage(arguments.query)));
  PrintResult(builder.BuildReport(), arguments.prints_json, PrintReport);
  return {};
}

}  // namespace

void AddDuCommand(CLI::App& app) {
  constexpr int64_t kMaxCount = 1'000'000'000;
  CLI::App& command = *app.add_subcommand("du", "Show the space in use, by directory and by owner");
  auto& arguments = CreateArguments<DuArguments>(command);
  command.add_option("PATH", arguments.query.path, "A directory on a Wutong mount")
      ->required()
      ->check(CheckNotEmpty);
  command.add_option("-d,--depth", arguments.query.max_depth, "Levels of subdirectories to show")
      ->capture_default_str()
      ->check(CLI::Range(int64_t{0}, kMaxCount));
  AddAgeOption(command, "--since", arguments.max_age_seconds,
               "Count only what has changed within this time, such as 12h");
  command
      .add_option("--top", arguments.max_row_count, "Show only the largest directories and owners")
      ->check(CLI::Range(int64_t{1}, kMaxCount));
  AddJsonFlag(command, arguments.prints_json);
  command.footer("Example:\n  wutong du /farm --since 12h --depth 4 --top 10");
  SetAction(command, [&arguments] { return ReportUsage(arguments); });
}

}  // namespace wutong::cli
