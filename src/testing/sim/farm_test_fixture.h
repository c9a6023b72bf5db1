#pragma once

#include <gtest/gtest.h>

#include "base/posix_errno.h"
#include "runtime/random.h"
#include "sim/path_client.h"
#include "sim/simulated_farm.h"

namespace wutong::sim {

// Returns `size` bytes that depend only on `seed`.
inline std::string GenerateBytes(uint64_t seed, size_t size) {
  return Random(seed).GenerateBytes(size);
}

// 0 on success.
template <typename T>
int GetErrno(const Result<T>& result) {
  return result ? 0 : GetPosixErrno(result.error());
}

// A farm whose file operations a test calls synchronously.
class TestFarm : public SimulatedFarm {
 public:
  using SimulatedFarm::SimulatedFarm;

  // Runs a method of PathClient on node `index`.
  template <typename Method, typename... Arguments>
  auto TryCall(size_t index, Method method, Arguments... arguments) {
    const PathClient client(GetFileSystem(index));
    return RunTask(index, (client.*method)(std::move(arguments)...));
  }

  // Like TryCall, but the call must succeed.
  template <typename Method, typename... Arguments>
  auto Call(size_t index, Method method, Arguments... arguments) {
    auto result = TryCall(index, method, std::move(arguments)...);
    EXPECT_TRUE(result) << DescribeError(result.error()) << " seed=" << GetSimulator().GetSeed();
    return std::move(result).value();
  }

  void ExpectClean(size_t index = 0) {
    const Result<fsck::CheckReport> report = RunFileSystemCheck(index);
    ASSERT_TRUE(report) << report.error().message;
    for (const fsck::Finding& finding : report->findings) {
      ADD_FAILURE() << finding.description << " seed=" << GetSimulator().GetSeed();
    }
  }

  void ExpectOnlyRootAfterFrees() {
    GetSimulator().RunFor(10s);
    const fsck::CheckReport report = RunFileSystemCheck().value();
    EXPECT_EQ(report.findings.size(), 0);
    EXPECT_EQ(report.inode_count, 1);
    EXPECT_EQ(report.data_block_count, 0);
  }
};

}  // namespace wutong::sim
