#include <cmath>
#include <future>
#include <iostream>

#include "cli/command.h"
#include "cli/path_list_reader.h"
#include "cli/progress_bar.h"
#include "cli/tree_remover.h"
#include "real_runtime/descriptor_limit.h"

namespace wutong::cli {
namespace {

struct RemoveArguments {
  std::vector<std::string> paths;
  bool reads_standard_input = false;
  bool uses_null_separator = false;
  size_t thread_count = 4;
  std::optional<double> min_age_seconds;
  RemovalOptions options;
};

void RunWorkers(TreeRemover& remover, size_t thread_count, std::optional<ProgressBar>& progress) {
  constexpr std::chrono::milliseconds kRedrawInterval{100};
  std::vector<std::future<void>> workers;
  while (workers.size() < thread_count) {
    workers.push_back(std::async(std::launch::async, &TreeRemover::RunWorker, &remover));
  }
  for (const std::future<void>& worker : workers) {
    do {
      // The total grows while directories are being listed.
      if (progress) progress->Update(remover.GetRemovedCount(), remover.GetFoundCount());
    } while (worker.wait_for(kRedrawInterval) != std::future_status::ready);
  }
}

// Returns the number of refused paths.
Result<uint64_t> RemoveListedPaths(const RemoveArguments& arguments, TreeRemover& remover,
                                   std::optional<ProgressBar>& progress) {
  // Bounds the memory for a list of any length.
  constexpr size_t kMaxPathCount = 200'000;
  uint64_t refused_count = 0;
  const auto report_refusal = [&refused_count](const Error& error) {
    ++refused_count;
    fmt::print(stderr, "wutong: {}\n", DescribeError(error));
  };
  for (PathListReader reader(std::cin, arguments.uses_null_separator);;) {
    std::vector<Result<std::string>> records = TRY(reader.ReadPaths(kMaxPathCount));
    if (records.empty()) return refused_count;
    std::vector<std::string> paths;
    for (Result<std::string>& record : records) {
      if (record) {
        paths.push_back(*std::move(record));
      } else {
        report_refusal(record.error());
      }
    }
    for (const Error& error : remover.AddPaths(paths)) report_refusal(error);
    RunWorkers(remover, arguments.thread_count, progress);
  }
}

Result<> RemovePaths(RemoveArguments arguments) {
  if (arguments.paths.empty() && !arguments.reads_standard_input) {
    return MakeError(ErrorCode::kInvalidArgument, "name the paths to remove, or add --stdin");
  }
  if (arguments.min_age_seconds) {
    arguments.options.min_kept_time =
        time(nullptr) - static_cast<time_t>(std::ceil(*arguments.min_age_seconds));
  }
  real_runtime::RaiseDescriptorLimit();  // Each level of a tree holds descriptors.
  TreeRemover remover(arguments.options);
  std::optional<ProgressBar> progress;
  if (!arguments.options.is_dry_run) progress.emplace("removing", "entries");
  if (const std::vector<Error> errors = remover.AddPaths(arguments.paths); !errors.empty()) {
    return std::unexpected(errors.front());
  }
  const uint64_t refused_count =
      arguments.reads_standard_input ? TRY(RemoveListedPaths(arguments, remover, progress)) : 0;
  remover.EndPaths();
  RunWorkers(remover, arguments.thread_count, progress);
  const uint64_t error_count = refused_count + remover.GetErrorCount();
  if (error_count == 0) return {};
  return MakeError(ErrorCode::kIo, "{} entries could not be removed", error_count);
}

}  // namespace

void AddRemoveCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("rm", "Delete files and directory trees in parallel");
  auto& arguments = CreateArguments<RemoveArguments>(command);
  // CLI11 splits "[a,b]" into two values if the option allows extra arguments. Without those, it
  // takes arguments up to the expected minimum, which take_all() does not enforce.
  command.add_option("paths", arguments.paths, "What to delete; symbolic links are not followed")
      ->expected(CLI::detail::expected_max_vector_size, CLI::detail::expected_max_vector_size)
      ->allow_extra_args(false)
      ->take_all();
  command.add_flag("-r,--recursive", arguments.options.is_recursive,
                   "Delete directories and their contents");
  CLI::Option* input = command
                           .add_flag("--stdin", arguments.reads_standard_input,
                                     "Read the paths from standard input, one on each line")
                           ->excludes("paths");
  command.add_flag("-0,--null", arguments.uses_null_separator, "Those paths end with a null byte")
      ->needs(input);
  AddAgeOption(command, "--older-than", arguments.min_age_seconds,
               "Delete only what has not been modified for this long, such as 7d");
  command.add_flag("-n,--dry-run", arguments.options.is_dry_run,
                   "Print what would be deleted, and delete nothing");
  command.add_option("--threads", arguments.thread_count, "Concurrent batches")
      ->capture_default_str()
      ->check(CLI::Range(1, 128));
  command
      .add_option("--rate", arguments.options.max_rate,
                  "Files per second at most; 0 means no limit")
      ->capture_default_str()
      ->check(CLI::Range(size_t{0}, size_t{1'000'000'000}));
  command.footer(
      "Examples:\n  wutong rm -r /farm/renders/last-night\n"
      "  wutong rm -r --older-than 7d /farm/cache\n"
      "  find /farm/renders -name '*.tmp' -print0 | wutong rm --stdin -0");
  SetAction(command, [&arguments] { return RemovePaths(arguments); });
}

}  // namespace wutong::cli
