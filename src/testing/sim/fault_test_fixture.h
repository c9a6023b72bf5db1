#pragma once

#include <sys/stat.h>

#include "base/safety_rules.h"
#include "sim/farm_test_fixture.h"

namespace wutong::sim {

// The contents by path. A directory's path ends with a slash.
using Tree = std::map<std::string, std::string>;

// The result of a call that runs in the background; unset until it returns.
template <typename T>
using PendingCall = std::shared_ptr<std::optional<Result<T>>>;

// A farm for tests of one fault at a chosen moment.
class FaultTestFarm : public TestFarm {
 public:
  using TestFarm::TestFarm;

  template <typename T>
  PendingCall<T> StartTask(size_t index, Task<Result<T>> task) {
    const auto call = std::make_shared<std::optional<Result<T>>>();
    GetMachine(index).GetScope().Spawn([](Task<Result<T>> task, PendingCall<T> call) -> Task<> {
      *call = co_await task;
    }(std::move(task), call));
    return call;
  }

  // Starts a method of PathClient on node `index`.
  template <typename Method, typename... Arguments>
  auto StartCall(size_t index, Method method, Arguments... arguments) {
    const PathClient& client =
        GetMachine(index).Adopt(std::make_unique<PathClient>(GetFileSystem(index)));
    return StartTask(index, (client.*method)(std::move(arguments)...));
  }

  template <typename T>
  Result<T> WaitForCall(const PendingCall<T>& call) {
    CHECK(GetSimulator().RunUntil([&] { return call->has_value(); }, 2min));
    return **call;
  }

  void RunFor(Duration duration) { GetSimulator().RunFor(duration); }

  void SetIsolated(size_t index, bool is_isolated) {
    GetSimulator().GetNetwork().SetIsolated(GetMachine(index).GetNetwork(), is_isolated);
  }

  // Waits until the map of `observer` no longer has `incarnation`.
  void WaitForRecovery(Incarnation incarnation, size_t observer) {
    CHECK(WaitUntil([&] {
      return IsReady(observer) &&
             !GetMembership(observer).GetMap().incarnations.contains(incarnation);
    }));
  }

  // Kills the node, and waits until its log has been recovered.
  void KillAndRecover(size_t index, size_t observer) {
    const Incarnation incarnation = GetMembership(index).GetIncarnation();
    KillNode(index, /*is_power_loss=*/true);
    WaitForRecovery(incarnation, observer);
  }

  // Has two nodes contend for the directory, which stripes and shares it. Leaves it as it was.
  void ShareDirectory(const std::string& path, size_t first, size_t second) {
    const ScopedRuleRemoval no_removal("");
    const fs::InodeNumber directory = Call(first, &PathClient::GetAttributes, path).inode;
    for (int i = 0; i < 2; ++i) {
      EXPECT_TRUE(RunTask(first, GetFileSystem(first).MakeInode(directory, "fifo", {S_IFIFO})));
      EXPECT_TRUE(RunTask(second, GetFileSystem(second).Unlink(directory, "fifo")));
    }
    EXPECT_GT(SumMetric("fs_directories_striped_total"), 0);
  }

  Tree ReadTree(size_t index, const std::string& directory = "") {
    Tree tree;
    for (const std::string& name :
         Call(index, &PathClient::ListDirectory, directory.empty() ? "/" : directory)) {
      const std::string path = fmt::format("{}/{}", directory, name);
      if (S_ISDIR(Call(index, &PathClient::GetAttributes, path).status.mode)) {
        tree[path + "/"];
        tree.merge(ReadTree(index, path));
      } else {
        tree[path] = Call(index, &PathClient::ReadFile, path);
      }
    }
    return tree;
  }

  // Whether fsck finds nothing.
  bool IsClean(size_t index = 0) { return RunFileSystemCheck(index).value().findings.empty(); }
};

// Expects `scenario` to return true with all rules, and false without `rule`.
inline void ExpectRuleIsNeeded(std::string_view rule, bool (*scenario)()) {
  EXPECT_TRUE(scenario());
  const ScopedRuleRemoval removal(rule);
  EXPECT_FALSE(scenario()) << "the scenario does not depend on rule " << rule;
}

}  // namespace wutong::sim
