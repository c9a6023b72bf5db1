#include <fmt/core.h>

#include "cli/command.h"
#include "cli/progress_bar.h"
#include "daemon/remote_check_source.h"
#include "fsck/check_file_system.h"

namespace wutong::cli {
namespace {

struct FsckArguments {
  NodeSelector node;
  bool compares_data = false;
  bool prints_json = false;
};

void PrintReport(const fsck::CheckReport& report, bool prints_json) {
  if (!prints_json) {
    for (const fsck::Finding& finding : report.findings) {
      fmt::print("{}: {}\n", fsck::GetFindingName(finding.kind), finding.description);
    }
    fmt::print("{}: {} inodes, {} data blocks, {} inodes still to be freed\n",
               report.findings.empty() ? "clean" : "DAMAGED", report.inode_count,
               report.data_block_count, report.pending_free_count);
    return;
  }
  monitor::Json findings = monitor::Json::array();
  for (const fsck::Finding& finding : report.findings) {
    findings.push_back({{"kind", fsck::GetFindingName(finding.kind)},
                        {"block", finding.block},
                        {"path", monitor::EscapeName(finding.path)},
                        {"description", finding.description}});
  }
  fmt::print("{}\n", monitor::FormatJson({{"is_clean", report.findings.empty()},
                                          {"inode_count", report.inode_count},
                                          {"data_block_count", report.data_block_count},
                                          {"pending_free_count", report.pending_free_count},
                                          {"scan_count", report.scan_count},
                                          {"findings", std::move(findings)}},
                                         2));
}

Result<> RunFsck(const FsckArguments& arguments) {
  real_runtime::RealEventLoop loop;
  const std::unique_ptr<fsck::CheckSource> source =
      TRY(daemon::ConnectCheckSource(loop, TRY(arguments.node.FindRuntimeDirectory())));
  fsck::CheckOptions options{.compares_data = arguments.compares_data};
  ProgressBar progress("scanning", "groups");
  options.report_progress = [&](size_t count, size_t total) { progress.Update(count, total); };
  const fsck::CheckReport report = TRY(loop.RunTask(fsck::CheckFileSystem(*source, options)));
  progress.Erase();
  PrintReport(report, arguments.prints_json);
  if (report.findings.empty()) return {};
  return MakeError(ErrorCode::kCorrupt, "the file system has {} faults", report.findings.size());
}

}  // namespace

void AddFsckCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "fsck", "Check the whole file system while it is in use; changes nothing");
  auto& arguments = CreateArguments<FsckArguments>(command);
  arguments.node.AddOptions(command);
  command.add_flag("--data", arguments.compares_data,
                   "Also read and compare every copy of the data");
  AddJsonFlag(command, arguments.prints_json);
  command.footer("Exits with 0 only if the file system is clean.\n\nExample:\n  wutong fsck /farm");
  SetAction(command, [&arguments] { return RunFsck(arguments); });
}

}  // namespace wutong::cli
