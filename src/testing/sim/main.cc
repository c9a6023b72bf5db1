// Runs the fault campaign for a range of seeds.

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <thread>

#include "base/log.h"
#include "base/safety_rules.h"
#include "sim/fault_campaign.h"

namespace wutong::sim {
namespace {

struct Campaign {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1000;
  uint64_t max_failure_count = 20;
  size_t node_count = 0;
  bool takes_snapshots = false;
  std::string removed_rule;

  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> completed_count;
  std::atomic<uint64_t> failure_count;
  std::atomic<uint64_t> operation_count;
  std::atomic<uint64_t> simulated_seconds;
  std::atomic<uint64_t> demotion_count;
};

constexpr time_t kSeedCpuTimeoutSeconds = 120;

// Formatted ahead, because a signal handler must not allocate.
thread_local std::string crash_message;

void ReportCrash(int signal_number) {
  std::ignore = write(STDOUT_FILENO, crash_message.data(), crash_message.size());
  std::ignore = std::signal(signal_number, SIG_DFL);
  std::ignore = std::raise(signal_number);
}

// Sends SIGXCPU to this thread if the object exists for kSeedCpuTimeoutSeconds of its CPU time.
class CpuTimeout {
 public:
  CpuTimeout() {
    sigevent event{.sigev_signo = SIGXCPU, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    const itimerspec timeout{.it_value = {kSeedCpuTimeoutSeconds, 0}};
    CHECK(timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_) == 0);
    CHECK(timer_settime(timer_, 0, &timeout, nullptr) == 0);
  }
  CpuTimeout(const CpuTimeout&) = delete;
  ~CpuTimeout() { timer_delete(timer_); }

 private:
  timer_t timer_{};
};

void RunSeeds(Campaign& campaign) {
  const ScopedRuleRemoval removal(campaign.removed_rule);
  while (campaign.failure_count < campaign.max_failure_count) {
    const uint64_t index = campaign.started_count++;
    if (index >= campaign.seed_count) return;
    const uint64_t seed = campaign.first_seed + index;
    crash_message = DescribeFailure(seed,
                                    {.violations = {"the simulation crashed or did not terminate"},
                                     .has_snapshots = campaign.takes_snapshots},
                                    campaign.node_count);
    const CpuTimeout timeout;
    const SeedResult result = RunSeed(seed, campaign.node_count, campaign.takes_snapshots);
    ++campaign.completed_count;
    campaign.operation_count += result.operation_count;
    campaign.simulated_seconds += result.simulated_time / 1s;
    campaign.demotion_count += result.demotion_count;
    if (result.violations.empty()) continue;
    ++campaign.failure_count;
    fmt::print("{}", DescribeFailure(seed, result, campaign.node_count));
    std::ignore = std::fflush(stdout);
  }
}

int RunProgram(int argument_count, char** arguments) {
  Campaign campaign;
  size_t thread_count = 1;
  int verbosity = 0;
  CLI::App app("Runs whole simulated clusters under random faults, and checks their promises.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", campaign.first_seed, "The first seed");
  app.add_option("--count", campaign.seed_count, "The number of consecutive seeds");
  app.add_option("--threads", thread_count, "The number of threads")->check(CLI::Range(1, 1024));
  app.add_option("--nodes", campaign.node_count, "The number of nodes, instead of 3 to 7")
      ->check(CLI::Range(3, 64))
      ->default_str("");
  app.add_option("--max-failures", campaign.max_failure_count, "Stop after this many failed seeds");
  app.add_flag("--snapshots", campaign.takes_snapshots, "Also create, read and delete snapshots");
  app.add_option("--remove-rule", campaign.removed_rule, "A safety rule to disable");
  app.add_flag("--verbose", verbosity, "Log faults and replies; if repeated, also requests");
  CLI11_PARSE(app, argument_count, arguments);

  SetLogLevel(verbosity == 0 ? LogLevel::kOff : LogLevel::kInfo);
  if (verbosity > 1) SetLogLevel(LogLevel::kDebug);
  for (const int signal_number : {SIGABRT, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGXCPU}) {
    std::ignore = std::signal(signal_number, ReportCrash);
  }
  std::vector<std::jthread> threads;
  while (threads.size() < thread_count) threads.emplace_back(RunSeeds, std::ref(campaign));
  threads.clear();
  fmt::print(
      "first_seed={} seed_count={} failure_count={} operation_count={} simulated_seconds={} "
      "demotion_count={}\n",
      campaign.first_seed, campaign.completed_count.load(), campaign.failure_count.load(),
      campaign.operation_count.load(), campaign.simulated_seconds.load(),
      campaign.demotion_count.load());
  return campaign.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace wutong::sim

int main(int argument_count, char** arguments) {
  return wutong::sim::RunProgram(argument_count, arguments);
}
