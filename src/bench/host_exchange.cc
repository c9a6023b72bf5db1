#include "bench/host_exchange.h"

#include <fmt/format.h>

#include <cstdio>
#include <fstream>
#include <thread>

namespace wutong::bench {
namespace {

constexpr double kTimeoutSeconds = 300;
constexpr std::chrono::milliseconds kPollInterval{200};

}  // namespace

Result<std::vector<HostRecord>> ExchangeRecords(const WorkloadOptions& options,
                                                const std::string& phase,
                                                const HostRecord& record) {
  const auto get_path = [&](size_t host_index) {
    return fmt::format("{}/{}.{}", options.GetRoot(0), phase, host_index);
  };
  const std::string own_path = get_path(options.host_index);
  const std::string temporary_path = own_path + ".tmp";
  std::ofstream output(temporary_path);
  for (const uint64_t value : record) output << value << '\n';
  output.close();
  if (!output || std::rename(temporary_path.c_str(), own_path.c_str()) != 0) {
    return MakeError(ErrorCode::kIo, "cannot write {:?}", own_path);
  }

  std::vector<HostRecord> records(options.host_count);
  const Clock::time_point start = Clock::now();
  for (size_t host_index = 0; host_index < options.host_count; ++host_index) {
    std::ifstream input(get_path(host_index));
    while (!input.is_open()) {
      if (GetSecondsSince(start) > kTimeoutSeconds) {
        return MakeError(ErrorCode::kTimeout, "no {} record from host {} after {} s", phase,
                         host_index, kTimeoutSeconds);
      }
      std::this_thread::sleep_for(kPollInterval);
      input.open(get_path(host_index));
    }
    for (uint64_t value = 0; input >> value;) records[host_index].push_back(value);
  }
  return records;
}

}  // namespace wutong::bench
