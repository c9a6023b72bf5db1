// Kills a node after each simulator event of an operation, or of a recovery.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <set>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kObserver = 0;
constexpr size_t kCrashingNode = 3;

// Without large contents, for failure messages.
std::string DescribeTree(const Tree& tree) {
  std::string text;
  for (const auto& [path, contents] : tree) text += fmt::format(" {}({})", path, contents.size());
  return text;
}

struct CrashCase {
  std::string name;
  std::function<Task<Result<>>(const PathClient&)> operation;
  // The states that the operation may leave besides the initial one, as changes to that one. The
  // last is the final state.
  std::vector<std::function<void(Tree&)>> states;
};

std::string GetSmallContents() { return GenerateBytes(1, 100); }
std::string GetMediumContents() { return GenerateBytes(2, 20 * kKiB); }

CrashCase MakeWriteCase(std::string name, const std::string& path, const std::string& contents) {
  return {std::move(name),
          [=](const PathClient& client) { return client.WriteFile(path, contents); },
          {[=](Tree& tree) { tree[path] = ""; }, [=](Tree& tree) { tree[path] = contents; }}};
}

CrashCase MakeRenameCase(std::string name, const std::string& source, const std::string& target) {
  return {std::move(name),
          [=](const PathClient& client) { return client.Rename(source, target); },
          {[=](Tree& tree) {
            for (const auto& [path, contents] : Tree(tree)) {
              if (!path.starts_with(source)) continue;
              tree.erase(path);
              tree[target + path.substr(source.size())] = contents;
            }
          }}};
}

std::vector<CrashCase> ListCrashCases() {
  return {MakeWriteCase("CreateInline", "/inline/new", GetSmallContents()),
          MakeWriteCase("CreateWithAttachedData", "/shared/new", GetMediumContents()),
          MakeWriteCase("CreateWithStreamedData", "/shared/new", GenerateBytes(3, 520 * kKiB)),
          MakeWriteCase("Overwrite", "/shared/first", GenerateBytes(4, 30 * kKiB)),
          {"Unlink",
           [](const PathClient& client) { return client.Unlink("/shared/first"); },
           {[](Tree& tree) { tree.erase("/shared/first"); }}},
          MakeRenameCase("RenameWithinDirectory", "/shared/first", "/shared/second"),
          MakeRenameCase("RenameAcrossDirectories", "/inline/file", "/shared/first"),
          MakeRenameCase("RenameDirectory", "/inline", "/shared/moved")};
}

Tree CreateInitialTree(FaultTestFarm& farm) {
  const Tree tree{{"/inline/", ""},
                  {"/inline/file", GetSmallContents()},
                  {"/shared/", ""},
                  {"/shared/first", GetMediumContents()},
                  {"/shared/second", "second"}};
  size_t index = 0;
  for (const auto& [path, contents] : tree) {
    if (path.ends_with('/')) {
      farm.Call(kObserver, &PathClient::MakeDirectory, path.substr(0, path.size() - 1));
    } else {
      farm.Call(++index, &PathClient::WriteFile, path, contents);
    }
  }
  farm.ShareDirectory("/shared", 1, 2);
  return tree;
}

class CrashPointTest : public testing::TestWithParam<CrashCase> {};

TEST_P(CrashPointTest, OperationIsAllOrNothing) {
  // This many events after the reply cover the write-back of the operation's blocks.
  constexpr size_t kTrailingEventCount = 40;
  std::set<size_t> observed_states;
  for (size_t event_count = 0, replied_count = 0; replied_count < kTrailingEventCount;
       ++event_count) {
    SCOPED_TRACE(fmt::format("event_count={}", event_count));
    FaultTestFarm farm({.node = {.journal_bytes = 256 * kKiB, .file_system = {.stripe_count = 2}}});
    std::vector<Tree> states{CreateInitialTree(farm)};
    for (const auto& change : GetParam().states) change(states.emplace_back(Tree(states.front())));

    const PathClient client(farm.GetFileSystem(kCrashingNode));
    const PendingCall<void> call = farm.StartTask(kCrashingNode, GetParam().operation(client));
    for (size_t i = 0; i < event_count; ++i) farm.GetSimulator().Step();
    farm.KillAndRecover(kCrashingNode, kObserver);

    const Tree tree = farm.ReadTree(kObserver);
    const size_t state = std::ranges::find(states, tree) - states.begin();
    ASSERT_LT(state, states.size()) << DescribeTree(tree);
    observed_states.insert(state);
    if (call->has_value()) {
      ++replied_count;
      ASSERT_TRUE(**call);
      ASSERT_EQ(state, states.size() - 1);
    }
    ASSERT_TRUE(farm.IsClean(kObserver));
  }
  EXPECT_GE(observed_states.size(), 2);
}

INSTANTIATE_TEST_SUITE_P(Operations, CrashPointTest, testing::ValuesIn(ListCrashCases()),
                         [](const auto& info) { return info.param.name; });

TEST(HolePunchCrashPointTest, HoleInManyMapPagesIsAllOrNothing) {
  constexpr uint64_t kPageCount = 20;  // More than one step frees.
  constexpr size_t kTrailingEventCount = 10;
  std::set<std::string> observed_states;
  for (size_t event_count = 0, replied_count = 0; replied_count < kTrailingEventCount;
       ++event_count) {
    SCOPED_TRACE(fmt::format("event_count={}", event_count));
    FaultTestFarm farm({.node = {.journal_bytes = 256 * kKiB}});
    const fs::HandleId handle =
        farm.Call(kCrashingNode, &PathClient::Open, "/file", O_RDWR | O_CREAT);
    for (uint64_t page = 0; page < kPageCount; ++page) {
      farm.Call(kCrashingNode, &PathClient::Write, handle, page * fs::kPageSpan, "ab");
    }
    fs::FileSystem& file_system = farm.GetFileSystem(kCrashingNode);
    ASSERT_TRUE(farm.RunTask(kCrashingNode, file_system.Flush(handle)));
    const PendingCall<void> call = farm.StartTask(
        kCrashingNode, file_system.Allocate(handle, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1,
                                            (kPageCount - 1) * fs::kPageSpan));
    for (size_t i = 0; i < event_count; ++i) farm.GetSimulator().Step();
    farm.KillAndRecover(kCrashingNode, kObserver);

    const fs::HandleId reader = farm.Call(kObserver, &PathClient::Open, "/file", O_RDONLY);
    std::string bytes;
    std::string unchanged_bytes;
    for (uint64_t page = 0; page < kPageCount; ++page) {
      bytes += farm.Call(kObserver, &PathClient::Read, reader, page * fs::kPageSpan, 2);
      unchanged_bytes += "ab";
    }
    replied_count += call->has_value();
    const bool is_punched = bytes == 'a' + std::string((2 * kPageCount) - 2, '\0') + 'b';
    ASSERT_TRUE(is_punched || (bytes == unchanged_bytes && !call->has_value()))
        << testing::PrintToString(bytes);
    observed_states.insert(bytes);
    const fsck::CheckReport report = farm.RunFileSystemCheck(kObserver).value();
    ASSERT_THAT(report.findings, testing::IsEmpty());
    ASSERT_EQ(report.data_block_count, is_punched ? 2 : kPageCount);
  }
  EXPECT_EQ(observed_states.size(), 2);
}

std::optional<size_t> FindRecoverer(FaultTestFarm& farm, Incarnation fenced) {
  for (size_t index = 0; index < farm.GetNodeCount(); ++index) {
    if (!farm.IsReady(index)) continue;
    const cluster::Membership& membership = farm.GetMembership(index);
    const auto record = membership.GetMap().incarnations.find(fenced);
    if (record != membership.GetMap().incarnations.end() &&
        record->second.recoverer == membership.GetIncarnation()) {
      return index;
    }
  }
  return std::nullopt;
}

TEST(RecoveryCrashPointTest, SuccessorCompletesRecovery) {
  for (size_t event_count = 0;; ++event_count) {
    SCOPED_TRACE(fmt::format("event_count={}", event_count));
    FaultTestFarm farm({.node = {.journal_bytes = 256 * kKiB, .file_system = {.stripe_count = 2}}});
    Tree expected = CreateInitialTree(farm);
    // The log has records that are not home, an orphan, and a record that may be on one replica.
    farm.Call(kCrashingNode, &PathClient::WriteFile, "/shared/temporary",
              GetMediumContents() + "new");
    farm.Call(kCrashingNode, &PathClient::Rename, "/shared/temporary", "/shared/first",
              fs::RenameMode::kReplace);
    expected["/shared/first"] = GetMediumContents() + "new";
    farm.StartCall(kCrashingNode, &PathClient::MakeDirectory, "/shared/optional");
    farm.RunFor(600us);
    const Incarnation fenced = farm.GetMembership(kCrashingNode).GetIncarnation();
    farm.KillNode(kCrashingNode, /*is_power_loss=*/true);

    std::optional<size_t> recoverer;
    ASSERT_TRUE(farm.GetSimulator().RunUntil(
        [&] { return (recoverer = FindRecoverer(farm, fenced)).has_value(); }, 10s));
    for (size_t i = 0; i < event_count; ++i) farm.GetSimulator().Step();
    const bool is_recovered = !FindRecoverer(farm, fenced);
    farm.KillNode(*recoverer, /*is_power_loss=*/true);
    for (const size_t index : {kCrashingNode, *recoverer}) farm.StartNode(index);

    Tree tree = farm.ReadTree(kCrashingNode);
    tree.erase("/shared/optional/");
    ASSERT_TRUE(tree == expected) << DescribeTree(tree);
    ASSERT_TRUE(farm.WaitUntilHealthy());
    ASSERT_TRUE(farm.IsClean());
    if (!is_recovered) continue;
    EXPECT_GT(event_count, 20);
    break;
  }
}

}  // namespace
}  // namespace wutong::sim
