#include "bench/host_exchange.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <thread>

namespace wutong::bench {
namespace {

constexpr double kTimeoutSeconds = 600;
// Each record is on another machine, and the first contact with one is slow.
constexpr size_t kReaderCount = 16;

// Bounds the polls of all hosts together, which would otherwise disturb those that are measuring.
std::chrono::milliseconds GetPollInterval(const WorkloadOptions& options) {
  return std::chrono::milliseconds(20 + 2 * options.host_count);
}

Result<HostRecord> WaitForRecord(const WorkloadOptions& options, const std::string& path) {
  const Clock::time_point start = Clock::now();
  while (true) {
    if (std::optional<HostRecord> record = ReadRecord(path)) return *std::move(record);
    if (GetSecondsSince(start) > kTimeoutSeconds) {
      return MakeError(ErrorCode::kTimeout, "no host has written {:?} after {} s", path,
                       kTimeoutSeconds);
    }
    std::this_thread::sleep_for(GetPollInterval(options));
  }
}

}  // namespace

Result<> MakeRunDirectory(const WorkloadOptions& options) {
  const std::string path = options.GetRoot(0);
  if (options.host_index == 0) {
    if (mkdir(path.c_str(), 0755) == 0) return {};
    const int error = errno;
    return MakeError(ErrorCode::kIo, "mkdir {:?}: {}{}", path,
                     std::generic_category().message(error),
                     error == EEXIST ? "; choose another --seed" : "");
  }
  for (const Clock::time_point start = Clock::now(); access(path.c_str(), F_OK) != 0;) {
    if (GetSecondsSince(start) > kTimeoutSeconds) {
      return MakeError(ErrorCode::kTimeout, "host 0 has not created {:?} after {} s", path,
                       kTimeoutSeconds);
    }
    std::this_thread::sleep_for(GetPollInterval(options));
  }
  return {};
}

std::chrono::microseconds GetUnixTime() {
  return std::chrono::floor<std::chrono::microseconds>(
      std::chrono::system_clock::now().time_since_epoch());
}

Result<> WriteRecord(const std::string& path, const HostRecord& record) {
  const std::string temporary_path = path + ".tmp";
  std::ofstream output(temporary_path);
  for (const uint64_t value : record.GetValues()) output << value << '\n';
  output.close();
  if (output && std::rename(temporary_path.c_str(), path.c_str()) == 0) return {};
  return MakeError(ErrorCode::kIo, "cannot write {:?}", path);
}

std::optional<HostRecord> ReadRecord(const std::string& path) {
  std::ifstream input(path);
  if (!input.is_open()) return std::nullopt;
  HostRecord record;
  for (uint64_t value = 0; input >> value;) record.WriteValue(value);
  if (input.bad()) return std::nullopt;
  return record;
}

void HostRecord::WriteHistogram(const Histogram& histogram) {
  WriteValue(Histogram::kBucketCount - std::ranges::count(histogram.buckets, 0));
  for (size_t index = 0; index < Histogram::kBucketCount; ++index) {
    if (histogram.buckets[index] == 0) continue;
    WriteValue(index);
    WriteValue(histogram.buckets[index]);
  }
}

void HostRecord::ReadHistogram(Histogram& histogram) {
  for (uint64_t count = ReadValue(); count > 0 && !IsOverrun(); --count) {
    const size_t index = ReadValue() % Histogram::kBucketCount;
    histogram.buckets[index] += ReadValue();
  }
}

Result<HostRecord> CombineRecords(const WorkloadOptions& options, const std::string& phase,
                                  HostRecord record, const RecordCombiner& combine) {
  const std::string path = fmt::format("{}/{}", options.GetRoot(0), phase);
  if (options.host_index != 0) {
    TRY(WriteRecord(fmt::format("{}.{}", path, options.host_index), record));
    return WaitForRecord(options, path);
  }
  std::vector<Result<HostRecord>> results(options.host_count, std::move(record));
  RunPhase(std::min(kReaderCount, options.host_count - 1), [&](size_t thread_index, Histogram&) {
    for (size_t i = thread_index + 1; i < results.size(); i += kReaderCount) {
      results[i] = WaitForRecord(options, fmt::format("{}.{}", path, i));
      if (!results[i]) return;
    }
  });
  std::vector<HostRecord> records;
  records.reserve(results.size());
  for (Result<HostRecord>& result : results) records.push_back(TRY(std::move(result)));
  HostRecord combined = combine(std::move(records));
  if (options.host_count > 1) TRY(WriteRecord(path, combined));
  return combined;
}

Result<std::vector<uint64_t>> SumOverHosts(const WorkloadOptions& options, const std::string& phase,
                                           const std::vector<uint64_t>& values) {
  HostRecord own_record;
  for (const uint64_t value : values) own_record.WriteValue(value);
  const auto add_records = [&](std::vector<HostRecord> records) {
    HostRecord sums;
    for (size_t i = 0; i < values.size(); ++i) {
      uint64_t sum = 0;
      for (HostRecord& record : records) sum += record.ReadValue();
      sums.WriteValue(sum);
    }
    return sums;
  };
  std::vector<uint64_t> sums =
      TRY(CombineRecords(options, phase, own_record, add_records)).GetValues();
  sums.resize(values.size());
  return sums;
}

Result<Clock::time_point> AgreeOnStartTime(const WorkloadOptions& options,
                                           const std::string& phase) {
  if (options.start_time == 0 && options.host_count == 1) return Clock::now();
  std::chrono::microseconds unix_time(static_cast<int64_t>(options.start_time * 1e6));
  if (options.start_time == 0) {
    const auto choose_time = [&](const std::vector<HostRecord>& /*records*/) {
      HostRecord record;
      record.WriteValue((GetUnixTime() + 5 * GetPollInterval(options)).count());
      return record;
    };
    unix_time =
        std::chrono::microseconds(TRY(CombineRecords(options, phase, {}, choose_time)).ReadValue());
  }
  if (options.host_count > 1) fmt::print(stderr, "start_time={:.3f}\n", unix_time.count() / 1e6);
  return Clock::now() + (unix_time - GetUnixTime());
}

}  // namespace wutong::bench
