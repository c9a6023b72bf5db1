#include <fmt/core.h>
#include <unistd.h>

#include <future>

#include "cli/command.h"
#include "cli/tree_remover.h"

namespace wutong {
namespace {

using Clock = std::chrono::steady_clock;

struct RemoveArguments {
  std::vector<std::string> paths;
  bool is_recursive = false;
  size_t thread_count = 4;
  size_t max_rate = 0;
};

// The total grows while directories are being listed.
void DrawProgressBar(const TreeRemover& remover, Clock::time_point start_time) {
  constexpr uint64_t kWidth = 30;
  const uint64_t removed_count = remover.GetRemovedCount();
  const uint64_t found_count = remover.GetFoundCount();
  const std::chrono::duration<double> elapsed = Clock::now() - start_time;
  // The cursor returns to the start of the line, so that an error message overwrites the bar.
  fmt::print(stderr, "[{:<{}}] {} of {} entries, {:.0f}/s\x1b[K\r",
             std::string(kWidth * removed_count / found_count, '#'), kWidth, removed_count,
             found_count, removed_count / elapsed.count());
}

Result<> RemovePaths(const RemoveArguments& arguments) {
  constexpr std::chrono::milliseconds kRedrawInterval{100};
  TreeRemover remover(static_cast<double>(arguments.max_rate));
  for (const std::string& path : arguments.paths)
    TRY(remover.AddPath(path, arguments.is_recursive));
  const Clock::time_point start_time = Clock::now();
  const bool shows_progress = isatty(STDERR_FILENO) != 0;
  std::vector<std::future<void>> workers;
  while (workers.size() < arguments.thread_count) {
    workers.push_back(std::async(std::launch::async, &TreeRemover::RunWorker, &remover));
  }
  for (const std::future<void>& worker : workers) {
    while (worker.wait_for(kRedrawInterval) != std::future_status::ready) {
      if (shows_progress) DrawProgressBar(remover, start_time);
    }
  }
  if (shows_progress) {
    DrawProgressBar(remover, start_time);
    fmt::print(stderr, "\n");
  }
  if (remover.GetErrorCount() == 0) return {};
  return MakeError(ErrorCode::kIo, "{} entries could not be removed", remover.GetErrorCount());
}

}  // namespace

void AddRemoveCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("rm", "Delete files and directory trees in parallel");
  auto& arguments = CreateArguments<RemoveArguments>(command);
  command.add_option("paths", arguments.paths, "What to delete; symbolic links are not followed")
      ->required();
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

}  // namespace wutong
