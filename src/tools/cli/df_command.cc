#include <fmt/format.h>

#include "cli/command.h"

namespace wutong::cli {
namespace {

constexpr size_t kListedDiskCount = 5;

struct DfArguments {
  NodeSelector node;
  bool prints_json = false;
};

monitor::Json MakeUsage(uint64_t capacity_bytes, const monitor::Json& used_bytes) {
  return {
      {"capacity_bytes", capacity_bytes},
      {"used_bytes", used_bytes},
      {"available_bytes",
       used_bytes.is_null()
           ? monitor::Json()
           : monitor::Json(capacity_bytes - std::min(used_bytes.get<uint64_t>(), capacity_bytes))}};
}

double GetUtilization(const monitor::Json& usage) {
  if (usage.at("used_bytes").is_null()) return 0;
  const double used_bytes = usage.at("used_bytes");
  return used_bytes / std::max(1.0, used_bytes + usage.at("available_bytes").get<double>());
}

monitor::Json SummarizeSpace(const monitor::Json& status) {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  bool has_all_reports = true;
  std::vector<monitor::Json> disks;
  for (const monitor::Json& node : status.at("nodes")) {
    for (const monitor::Json& disk : node.at("disks")) {
      if (disk.at("state") == "failed") continue;
      capacity_bytes += disk.at("capacity_bytes").get<uint64_t>();
      has_all_reports &= !disk.at("used_bytes").is_null();
      if (has_all_reports) used_bytes += disk.at("used_bytes").get<uint64_t>();
      disks.emplace_back(MakeUsage(disk.at("capacity_bytes"), disk.at("used_bytes")))
          .update({{"node", node.at("name")}, {"path", disk.at("path")}});
    }
  }
  std::ranges::sort(disks, std::greater(), GetUtilization);
  monitor::Json files = MakeUsage(status.at("capacity_bytes"), status.at("used_bytes"));
  files["available_bytes"] = status.at("available_bytes");
  return {{"replica_count", status.at("replica_count")},
          {"files", std::move(files)},
          {"raw", MakeUsage(capacity_bytes,
                            has_all_reports ? monitor::Json(used_bytes) : monitor::Json())},
          {"disks", std::move(disks)}};
}

void PrintSpace(const monitor::Json& space) {
  constexpr std::string_view kRow = "{:<28} {:>10} {:>10} {:>10} {:>5}\n";
  const auto print_row = [&](std::string_view label, const monitor::Json& usage) {
    fmt::print(kRow, label, FormatReportedBytes(usage.at("capacity_bytes")),
               FormatReportedBytes(usage.at("used_bytes")),
               FormatReportedBytes(usage.at("available_bytes")),
               usage.at("used_bytes").is_null()
                   ? ""
                   : fmt::format("{:.0f}%", 100 * GetUtilization(usage)));
  };
  const monitor::Json& disks = space.at("disks");
  fmt::print(kRow, "", "SIZE", "USED", "AVAILABLE", "USE");
  print_row(fmt::format("files, with {} replicas", space.value("replica_count", 0)),
            space.at("files"));
  print_row(fmt::format("raw, on {} disks", disks.size()), space.at("raw"));
  fmt::print("\nfullest disks\n");
  for (size_t index = 0; index < std::min(disks.size(), kListedDiskCount); ++index) {
    print_row(fmt::format("  {} {}", disks[index].value("node", ""),
                          host::Path(disks[index].value("path", "")).filename().string()),
              disks[index]);
  }
}

}  // namespace

void AddDfCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("df", "Show the cluster's space and its fullest disks");
  auto& arguments = CreateArguments<DfArguments>(command);
  arguments.node.AddOptions(command);
  AddJsonFlag(command, arguments.prints_json);
  command.footer("Example:\n  wutong df /farm");
  SetAction(command, [&arguments]() -> Result<> {
    const monitor::Json status = TRY(arguments.node.Call("status"));
    if (!status.contains("nodes")) {
      return MakeError(ErrorCode::kUnavailable, "{}; run 'wutong doctor'",
                       status.value("reason", ""));
    }
    PrintResult(SummarizeSpace(status), arguments.prints_json, PrintSpace);
    return {};
  });
}

}  // namespace wutong::cli
