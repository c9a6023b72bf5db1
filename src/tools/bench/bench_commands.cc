#include "bench/bench_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <memory>
#include <nlohmann/json.hpp>
#include <random>
#include <regex>

#include "bench/workloads.h"

namespace wutong::bench {
namespace {

enum ExitCode { kClean, kWrongAnswers, kSetUpFailure, kFailedCalls };

struct Workload {
  const char* name;
  const char* description;
  Result<Report> (*run)(const WorkloadOptions&, FileVerifier&);
  bool supports_several_hosts = true;
};

constexpr Workload kPublish{
    "publish", "Create files in shared directories; list, read, unlink them", RunPublish};
constexpr Workload kNight{"night", "Load assets, publish, verify and delete; resume after a crash",
                          RunNight};
constexpr Workload kRace{"race", "Run mkdir -p and an exclusive create on all mounts at once",
                         RunRace};
constexpr Workload kHandoff{"handoff", "Change a file on one mount and open it on the next",
                            RunHandoff, /*supports_several_hosts=*/false};
constexpr Workload kAssets{"assets", "Load shared assets through a search path", RunAssets,
                           /*supports_several_hosts=*/false};
constexpr Workload kStream{"stream", "Write and read one large file per mount", RunStream,
                           /*supports_several_hosts=*/false};
constexpr Workload kLargeFiles{"large-files", "Stream through one mount, and play a sequence",
                               RunLargeFiles, /*supports_several_hosts=*/false};
constexpr Workload kEveryday{"everyday", "Make the calls of tar, ls -l, rm and a renderer",
                             RunEveryday, /*supports_several_hosts=*/false};
constexpr Workload kColdRead{"cold-read", "Read a new file from one mount, then another from all",
                             RunColdRead};
constexpr Workload kTcpLimit{"tcp-limit", "Make the round trips of publish over plain TCP",
                             RunTcpLimit};

struct StandardCase {
  const char* name;
  const Workload* workload;
  const char* arguments;
  // Set for a variant of a case, which runs only if it is named.
  const char* further_arguments = nullptr;
};

constexpr const char* kEndToEnd =
    "--directories 32 --size 65536 --write-size 8192 --rename --read-back";

constexpr StandardCase kStandardCases[] = {
    {"hot-directory", &kPublish, "--directories 1 --size 4096"},
    {"shots", &kPublish, "--directories 32 --size 65536 --rename --list-interval-ms 1000"},
    {"frames", &kPublish, "--directories 32 --size mix"},
    {"end-to-end", &kPublish, kEndToEnd},
    {"small-writes", &kPublish,
     "--size 8388608 --write-size 4096 --rename --read-back --writer-mounts 1 --threads 1 "
     "--seconds 4 --max-mib 1024"},
    {"single-task", &kPublish, "--size 65536 --writer-mounts 1 --threads 1 --seconds 3"},
    {"handoff", &kHandoff, "--seconds 5"},
    {"assets", &kAssets, "--seconds 5 --threads 2"},
    {"stream", &kStream, "--max-mib 2048"},
    {"large-files", &kLargeFiles, "--max-mib 2048"},
    {"everyday", &kEveryday, "--files 1000"},
    {"other-user", &kPublish, kEndToEnd, "--uid 65534 --parents 5"},
    {"mkstemp", &kPublish, kEndToEnd, "--mkstemp"},
    {"renderer", &kPublish, kEndToEnd, "--renderer"},
    {"one-mount", &kPublish, kEndToEnd, "--writer-mounts 1 --threads 32"},
};

SizeRange ParseSizeRange(const std::string& text) {
  std::smatch match;
  if (std::regex_match(text, match, std::regex(R"((?:(\d{1,12})-)?(\d{1,12}))"))) {
    const SizeRange range{std::stoull(match[match[1].matched ? 1 : 2]), std::stoull(match[2])};
    if (range.minimum <= range.maximum) return range;
  }
  throw CLI::ValidationError("--size", "expected BYTES, MIN-MAX or mix, but got " + text);
}

void AddWorkloadOptions(CLI::App& command, WorkloadOptions& options) {
  const auto add_number = [&](const char* name, auto& value, int64_t minimum, int64_t maximum,
                              const char* description) {
    using Number = std::remove_reference_t<decltype(value)>;
    command.add_option(name, value, description)
        ->capture_default_str()
        ->check(CLI::Range(static_cast<Number>(minimum), static_cast<Number>(maximum)));
  };
  const auto set_file_size = [&options](const std::string& text) {
    options.file_size = text == "mix" ? std::nullopt : std::optional(ParseSizeRange(text));
  };

  command.option_defaults()->take_last();
  command.add_option("--label", options.label, "Value of the JSON key \"case\"");
  options.seed = std::random_device()();
  command.add_option("--seed", options.seed,
                     "Seed of the contents and the directory name (random)");
  add_number("--seconds", options.seconds, 0, 1'000'000, "Duration of the main phase");
  add_number("--threads", options.threads_per_mount, 1, 1024, "Threads per mount");
  add_number("--writer-mounts", options.writer_mount_count, 0, 4096,
             "publish: only the first N mounts write; 0 means all");
  add_number("--directories", options.directory_count, 1, 1'000'000, "publish: directory count");
  add_number("--parents", options.parent_count, 0, 100,
             "publish: further directories above those of the files");
  add_number("--uid", options.uid, 0, INT32_MAX,
             "publish and everyday: as this user; 0 means the caller");
  command.add_option_function<std::string>("--size", set_file_size, "publish: file size (4096)")
      ->type_name("BYTES|MIN-MAX|mix");
  add_number("--files", options.file_count, 0, int64_t{1} << 40,
             "publish: stop after this many files over all hosts; 0 means no limit. "
             "everyday: files of each tree");
  add_number("--max-mib", options.max_mib, 1, 1 << 30, "MiB that this host writes at most");
  add_number("--write-size", options.write_size, 1, 1 << 30, "Bytes per write call");
  add_number("--rate", options.rate, 0, 1'000'000'000,
             "publish: files per second over all hosts; 0 means a closed loop");
  add_number("--list-interval-ms", options.list_interval_ms, 0, 3'600'000,
             "publish: list the busiest directory at this interval; 0 means never");
  add_number("--host-index", options.host_index, 0, 4095, "Index of this host");
  add_number("--host-count", options.host_count, 1, 4096,
             "Hosts that run together; only for publish, night, race, cold-read and tcp-limit");
  add_number("--start-at", options.start_time, 0, int64_t{1} << 33,
             "Unix time to start at; 0 means when every host is ready");
  command.add_option("--timeline", options.timeline_path,
                     "publish: host 0 writes rate and latency over time to this CSV file");
  command
      .add_option("--address", options.address,
                  "tcp-limit and --read-back: where this host listens")
      ->capture_default_str()
      ->type_name("IP[:PORT]");
  command.add_option("--state-directory", options.state_directory,
                     "night: a local directory for this host's progress");
  add_number("--retain", options.retained_count, 0, int64_t{1} << 40,
             "night: how many of each thread's latest frames are not yet deleted");
  add_number("--asset-loads", options.asset_load_count, 0, 1000, "night: assets loaded per frame");
  add_number("--servers", options.server_count, 1, 4096, "tcp-limit: servers per directory");
  command.add_flag("--list-stat", options.lists_attributes,
                   "publish: each listing also stats its entries, like ls -l");
  command.add_flag("--omit-latency", options.omits_latency,
                   "publish: verify this host's files, but leave them out of rate and latency");
  command.add_flag("--fsync", options.uses_fsync, "Call fsync before close");
  command.add_flag("--rename", options.uses_rename, "publish: write a temporary name, then rename");
  command.add_flag("--mkstemp", options.uses_mkstemp,
                   "publish: write a file of mkstemp, then rename");
  command.add_flag("--renderer", options.has_renderer_state,
                   "publish: with 256 idle threads, 5,000 descriptors and a mapped file per mount");
  command.add_flag("--random-names", options.uses_random_names,
                   "publish: temporary names are unrelated to the final ones");
  command.add_flag("--read-back", options.reads_back,
                   "publish: ends only when the next mount or host has verified the file");
  command.add_flag("--busy", options.keeps_cores_busy, "Run one spinning thread per core");
  command.add_flag("--keep", options.keeps_files, "publish: do not unlink the files");
}

// Four significant digits, or an integer if that has more. A rate over no time is null.
nlohmann::ordered_json RoundValue(double value) {
  if (!std::isfinite(value)) return nullptr;
  if (value >= 1000 || value == std::floor(value)) return std::llround(value);
  return std::stod(fmt::format("{:.4g}", value));
}

Result<Report> ValidateAndRunWorkload(const Workload& workload, const WorkloadOptions& options,
                                      FileVerifier& verifier) {
  if (options.host_index >= options.host_count) {
    return MakeError(ErrorCode::kInvalidArgument, "--host-index {} must be below --host-count {}",
                     options.host_index, options.host_count);
  }
  if (options.host_count == 1 || workload.supports_several_hosts)
    return workload.run(options, verifier);
  return MakeError(ErrorCode::kInvalidArgument,
                   "--host-count is {}, but this workload runs on one host", options.host_count);
}

ExitCode RunWorkload(const Workload& workload, const WorkloadOptions& options) {
  FileVerifier verifier(options.uses_fsync, options.write_size);
  std::vector<std::jthread> busy_threads;
  if (options.keeps_cores_busy) busy_threads = StartBusyThreads();
  const Result<Report> report = ValidateAndRunWorkload(workload, options, verifier);
  if (!report) {
    fmt::print(stderr, "wutong bench {}: {}\n", workload.name, report.error().message);
    return kSetUpFailure;
  }
  nlohmann::ordered_json line = {{"case", options.label.empty() ? workload.name : options.label},
                                 {"mounts", options.mounts.size() * options.host_count},
                                 {"seed", options.seed}};
  for (const auto& [key, value] : report->values) line[key] = RoundValue(value);
  line["error_count"] = verifier.GetErrorCount();
  line["wrong_answer_count"] = verifier.GetWrongAnswerCount();
  fmt::print("{}\n", line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  std::fflush(stdout);
  if (verifier.GetWrongAnswerCount() > 0) return kWrongAnswers;
  return verifier.GetErrorCount() > 0 ? kFailedCalls : kClean;
}

// The options that were given to `suite` override those of the case.
ExitCode RunStandardCase(const StandardCase& standard_case, const CLI::App& suite,
                         const std::vector<std::string>& mounts) {
  WorkloadOptions options{.mounts = mounts, .label = standard_case.name};
  CLI::App parser;
  AddWorkloadOptions(parser, options);
  std::string text = standard_case.arguments;
  if (standard_case.further_arguments != nullptr)
    text.append(" ").append(standard_case.further_arguments);
  std::vector<std::string> arguments = CLI::detail::split(text, ' ');
  for (const CLI::Option* option : suite.parse_order()) {
    if (option->get_positional()) continue;
    arguments.push_back(option->get_name() + "=" + option->results().back());
  }
  std::ranges::reverse(arguments);  // CLI11 consumes the vector from its end.
  parser.parse(arguments);
  return RunWorkload(*standard_case.workload, options);
}

CLI::Validator MakeMountListValidator() {
  return {[](const std::string& list) {
            if (list.empty()) return std::string("the list of mount points is empty");
            for (std::string mount : CLI::detail::split(list, ',')) {
              if (std::string error = CLI::ExistingDirectory(mount); !error.empty()) return error;
            }
            return std::string();
          },
          "DIRECTORY,..."};
}

void AddMountsOption(CLI::App& command, const char* name, WorkloadOptions& options) {
  command
      .add_option_function<std::string>(
          name,
          [&options](const std::string& list) { options.mounts = CLI::detail::split(list, ','); },
          "Mount points of one shared tree, one per node")
      ->required()
      ->check(MakeMountListValidator());
}

void AddSuiteCommand(CLI::App& bench, int& exit_code) {
  CLI::App* const suite = bench.add_subcommand("suite", "Run the standard cases");
  const auto options = std::make_shared<WorkloadOptions>();
  const auto names = std::make_shared<std::vector<std::string>>();
  std::vector<std::string> all_names;
  for (const StandardCase& standard_case : kStandardCases) {
    all_names.emplace_back(standard_case.name);
    if (standard_case.further_arguments == nullptr) names->emplace_back(standard_case.name);
  }
  AddMountsOption(*suite, "mounts", *options);
  suite->add_option("cases", *names, "Cases to run (all but the variants of end-to-end)")
      ->check(CLI::IsMember(all_names));
  AddWorkloadOptions(*suite, *options);
  suite->callback([suite, options, names, &exit_code] {
    exit_code = kClean;
    for (const std::string& name : *names) {
      const ExitCode code = RunStandardCase(
          *std::ranges::find(kStandardCases, name, &StandardCase::name), *suite, options->mounts);
      if (code != kClean && exit_code != kWrongAnswers) exit_code = code;
    }
  });
}

}  // namespace

void AddBenchCommands(CLI::App& app, int& exit_code) {
  CLI::App* const bench =
      app.add_subcommand("bench", "Measure and verify a shared file system through its mounts");
  bench->require_subcommand(1);
  bench->footer("Example: wutong bench suite /mnt/0,/mnt/1,/mnt/2 hot-directory --fsync");
  for (const Workload& workload : {kPublish, kNight, kRace, kHandoff, kAssets, kStream, kLargeFiles,
                                   kEveryday, kColdRead, kTcpLimit}) {
    CLI::App* const command = bench->add_subcommand(workload.name, workload.description);
    command->footer(fmt::format("Example: wutong bench {} --mounts /mnt/0,/mnt/1", workload.name));
    const auto options = std::make_shared<WorkloadOptions>();
    AddMountsOption(*command, "--mounts", *options);
    AddWorkloadOptions(*command, *options);
    command->callback(
        [workload, options, &exit_code] { exit_code = RunWorkload(workload, *options); });
  }
  AddSuiteCommand(*bench, exit_code);
}

}  // namespace wutong::bench
