#include <future>

#include "cli/command.h"
#include "cli/progress_bar.h"
#include "cli/tree_remover.h"

namespace wutong::cli {
namespace {

struct RemoveArguments {
  std::vector<std::string> paths;
  bool is_recursive = false;
  size_t thread_count = 4;
  // A higher rate raises the latency of other calls (journal/131-pacing-deletion.md).
  size_t max_rate = 12'000;
};

Result<> RemovePaths(const RemoveArguments& arguments) {
  constexpr std::chrono::milliseconds kRedrawInterval{100};
  TreeRemover remover(static_cast<double>(arguments.max_rate));
  for (const std::string& path : arguments.paths) {
    TRY(remover.AddPath(path, arguments.is_recursive));
  }
  ProgressBar progress("removing", "entries");
  std::vector<std::future<void>> workers;
  while (workers.size() < arguments.thread_count) {
    workers.push_back(std::async(std::launch::async, &TreeRemover::RunWorker, &remover));
  }
  for (const std::future<void>& worker : workers) {
    do {
      // The total grows while directories are being listed.
      progress.Update(remover.GetRemovedCount(), remover.GetFoundCount());
    } while (worker.wait_for(kRedrawInterval) != std::future_status::ready);
  }
  if (remover.GetErrorCount() == 0) return {};
  return MakeError(ErrorCode::kIo, "{} entries could not be removed", remover.GetErrorCount());
}

}  // namespace

void AddRemoveCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("rm", "Delete files and directory trees in parallel");
  auto& arguments = CreateArguments<RemoveArguments>(command);
  // CLI11 splits "[a,b]" into two values if the option allows extra arguments. Without those, it
  // takes arguments up to the expected minimum, which take_all() does not enforce.
  command.add_option("paths", arguments.paths, "What to delete; symbolic links are not followed")
      ->required()
      ->expected(CLI::detail::expected_max_vector_size, CLI::detail::expected_max_vector_size)
      ->allow_extra_args(false)
      ->take_all();
  command.add_flag("-r,--recursive", arguments.is_recursive,
                   "Delete directories and their contents");
  command.add_option("--threads", arguments.thread_count, "Concurrent batches")
      ->capture_default_str()
      ->check(CLI::Range(1, 128));
  command.add_option("--rate", arguments.max_rate, "Files per second at most; 0 means no limit")
      ->capture_default_str()
      ->check(CLI::Range(size_t{0}, size_t{1'000'000'000}));
  command.footer("Example:\n  wutong rm -r /farm/renders/last-night");
  SetAction(command, [&arguments] { return RemovePaths(arguments); });
}

}  // namespace wutong::cli
