#include "cli/quota_command.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <cmath>
#include <regex>

#include "cli/command.h"
#include "config/byte_size.h"
#include "daemon/json_codec.h"
#include "daemon/mount_lookup.h"
#include "daemon/quota_commands.h"
#include "monitor/quota_warnings.h"
#include "usage/quota_service.h"

namespace wutong::cli {
namespace {

using monitor::Json;

struct QuotaArguments {
  std::string directory;
  std::optional<uint64_t> byte_count;
  std::optional<uint64_t> inode_count;
  NodeSelector node;
  bool prints_json = false;
};

Result<uint64_t> ParseSize(const std::string& text) {
  const uint64_t byte_count = TRY(config::ParseSizeArgument(text)).bytes;
  // A forgotten unit would stop every create below the directory.
  if (byte_count > 0 && byte_count < kMiB && std::ranges::none_of(text, absl::ascii_isalpha)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"({:?} has no unit; append one, such as "G", or "B" for bytes)", text);
  }
  return byte_count;
}

Result<uint64_t> ParseCount(const std::string& text) {
  static const std::regex pattern(R"(\s*(\d{1,3}(,\d{3})+|\d+(\.\d+)?) ?([kmgb]?)\s*)");
  static const std::map<std::string, double> factors{
      {"", 1}, {"k", 1e3}, {"m", 1e6}, {"g", 1e9}, {"b", 1e9}};
  TRY(config::CheckDecimalPointIsUnambiguous(text));
  const std::string lowered = absl::AsciiStrToLower(text);
  if (std::smatch match;
      std::regex_match(lowered, match, pattern) && (!match[3].matched || match[4].length() > 0)) {
    std::string digits = match[1];
    std::erase(digits, ',');
    const double count = std::strtod(digits.c_str(), nullptr) * factors.at(match[4]);
    if (count < 1e15 && std::abs(count - std::round(count)) < 1e-3) return std::llround(count);
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   R"({:?} is not a count such as "20000", "1.5k" or "500M")", text);
}

// "none" gives a `limit` of 0.
void AddLimitOption(CLI::App& command, const std::string& name, std::optional<uint64_t>& limit,
                    Result<uint64_t> (*parse)(const std::string&), const std::string& description) {
  const auto set_limit = [name, &limit, parse](const std::string& text) {
    const bool is_none = absl::AsciiStrToLower(text) == "none";
    const Result<uint64_t> value = is_none ? 0 : parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    if (*value == 0 && !is_none) {
      throw CLI::ValidationError(name, R"(a limit is at least 1; "none" removes it)");
    }
    limit = *value;
  };
  command.add_option_function<std::string>(name, set_limit, description);
}

Result<> ChangeQuota(const QuotaArguments& arguments) {
  std::error_code error;
  const host::Path path = std::filesystem::canonical(arguments.directory, error);
  if (error) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?}: {}", arguments.directory, error.message());
  }
  const daemon::MountEntry mount = TRY(daemon::FindMount(path));
  std::string cluster_path = (mount.root / mount.relative_path).lexically_normal();
  if (cluster_path.size() > 1 && cluster_path.ends_with('/')) cluster_path.pop_back();
  const daemon::QuotaCommand command{cluster_path, arguments.byte_count, arguments.inode_count};
  const Result<Json> result =
      daemon::CallNode(mount.runtime_directory, "quota_change", daemon::EncodeAsJson(command));
  if (result) return {};
  return MakeError(result.error().code, "{:?}: {}{}", arguments.directory, result.error().message,
                   result.error().code == ErrorCode::kTimeout
                       ? "; 'wutong quota list' shows whether the change took effect"
                       : "");
}

Json DescribeQuota(const std::string& mount_point, const usage::ListedQuota& quota) {
  const auto convert_limit = [](uint64_t limit) { return limit == 0 ? Json() : Json(limit); };
  const auto& [record, usage] = quota;
  const bool is_mount_point = record.path == "/" && !mount_point.empty();
  return {{"path", monitor::EscapeName(is_mount_point ? mount_point : mount_point + record.path)},
          {"bytes", usage ? Json(usage->byte_count) : Json()},
          {"max_bytes", convert_limit(record.limits.byte_count)},
          {"file_count", usage ? Json(usage->inode_count) : Json()},
          {"max_file_count", convert_limit(record.limits.inode_count)},
          {"state", monitor::GetQuotaStateName(record.enforced_state)},
          {"is_counting", !usage || usage->is_counting},
          {"age_seconds", usage ? Json(usage->age / 1s) : Json()}};
}

void PrintQuotas(const Json& rows) {
  constexpr std::string_view kRow = "{:>10} {:>10} {:>14} {:>14}  {:<22} {:>5}  {}\n";
  const auto format_bytes = [](const Json& value) {
    return value.is_null() ? "-" : FormatReportedBytes(value);
  };
  const auto format_count = [](const Json& value) {
    return value.is_null() ? "-" : fmt::format("{}", fmt::group_digits(value.get<uint64_t>()));
  };
  fmt::print(kRow, "SIZE", "LIMIT", "FILES", "LIMIT", "STATE", "AGE", "DIRECTORY");
  for (const Json& row : rows) {
    const Json& age = row.at("age_seconds");
    fmt::print(kRow, format_bytes(row.at("bytes")), format_bytes(row.at("max_bytes")),
               format_count(row.at("file_count")), format_count(row.at("max_file_count")),
               row.value("state", "") + (row.value("is_counting", true) ? ", counting" : ""),
               age.is_null() ? "-" : age.dump() + " s", row.value("path", ""));
  }
}

Result<> ListQuotas(const QuotaArguments& arguments) {
  const host::Path runtime_directory = TRY(arguments.node.FindRuntimeDirectory());
  const std::string mount_point = daemon::FindNodeMountPoint(runtime_directory).value_or("");
  Json rows = Json::array();
  for (const usage::ListedQuota& quota :
       TRY(daemon::DecodeFromJson<std::vector<usage::ListedQuota>>(
           TRY(daemon::CallNode(runtime_directory, "quota_list"))))) {
    rows.push_back(DescribeQuota(mount_point, quota));
  }
  PrintResult(rows, arguments.prints_json, PrintQuotas);
  return {};
}

QuotaArguments& AddDirectory(CLI::App& command) {
  auto& arguments = CreateArguments<QuotaArguments>(command);
  command.add_option("DIRECTORY", arguments.directory, "A directory on a Wutong mount")
      ->required()
      ->check(CheckNotEmpty);
  return arguments;
}

}  // namespace

void AddQuotaCommands(CLI::App& app) {
  constexpr const char* kExample =
      "Example:\n  wutong quota set /farm/shows/dragon --size 80T --files 500M";
  CLI::App& parent = *app.add_subcommand("quota", "Limit the bytes and files below a directory");
  parent.require_subcommand(1)->footer(kExample);

  CLI::App& set = *parent.add_subcommand("set", "Add a quota, or change its limits");
  set.footer(kExample);
  QuotaArguments& setting = AddDirectory(set);
  AddLimitOption(set, "--size", setting.byte_count, ParseSize, "Bytes, such as 80T, or none");
  AddLimitOption(set, "--files", setting.inode_count, ParseCount,
                 "Files and directories, such as 500M, or none");
  SetAction(set, [&setting]() -> Result<> {
    if (setting.byte_count || setting.inode_count) return ChangeQuota(setting);
    return MakeError(ErrorCode::kInvalidArgument, "give --size, --files or both");
  });

  CLI::App& list = *parent.add_subcommand("list", "Show the quotas and their usage");
  list.footer("Example:\n  wutong quota list /farm");
  auto& listing = CreateArguments<QuotaArguments>(list);
  listing.node.AddOptions(list);
  AddJsonFlag(list, listing.prints_json);
  SetAction(list, [&listing] { return ListQuotas(listing); });

  CLI::App& remove = *parent.add_subcommand("remove", "Remove the quota of a directory");
  remove.footer("Example:\n  wutong quota remove /farm/shows/dragon");
  const QuotaArguments& removal = AddDirectory(remove);
  SetAction(remove, [&removal] { return ChangeQuota(removal); });
}

}  // namespace wutong::cli
