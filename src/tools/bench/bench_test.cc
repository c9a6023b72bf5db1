#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "base/buffer.h"
#include "bench/bench_commands.h"
#include "bench/publish_results.h"
#include "bench/remote_reader.h"
#include "bench/workloads.h"

namespace wutong::bench {
namespace {

class BenchTest : public testing::Test {
 protected:
  struct CommandResult {
    int exit_code = -1;
    std::vector<nlohmann::json> lines;
  };

  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { RemoveTree(directory_); }

  static CommandResult RunCommand(const std::string& arguments) {
    CommandResult result;
    CLI::App app;
    AddBenchCommands(app, result.exit_code);
    testing::internal::CaptureStdout();
    EXPECT_NO_THROW(app.parse("bench " + arguments));
    std::istringstream output(testing::internal::GetCapturedStdout());
    for (std::string line; std::getline(output, line);) {
      result.lines.push_back(nlohmann::json::parse(line));
    }
    return result;
  }

  std::string directory_ = testing::TempDir() + "bench_test.XXXXXX";
  FileVerifier verifier_{/*uses_fsync=*/false};
};

TEST_F(BenchTest, VerifierDetectsOneFlippedBitAtAnyOffset) {
  const FileContent content{7, 2 * kMiB + 3};
  const std::string path = directory_ + "/file";
  for (const size_t offset : {size_t{0}, kMiB - 1, kMiB, content.size - 1}) {
    ASSERT_TRUE(verifier_.WriteFile(path, content));
    ASSERT_TRUE(verifier_.VerifyFile(path, content));
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ 1)).flush();
    EXPECT_FALSE(verifier_.VerifyFile(path, content)) << "offset " << offset;
  }
  EXPECT_EQ(verifier_.GetWrongAnswerCount(), 4);
  EXPECT_EQ(verifier_.GetErrorCount(), 0);
}

TEST_F(BenchTest, VariantsOfEndToEndVerifyAndRemoveTheirFiles) {
  std::filesystem::permissions(directory_, std::filesystem::perms::all);
  const CommandResult result =
      RunCommand(fmt::format("suite {0},{0} mkstemp renderer one-mount {1} --files 64", directory_,
                             geteuid() == 0 ? "other-user" : ""));
  EXPECT_EQ(result.exit_code, 0);
  ASSERT_GE(result.lines.size(), 3);
  for (const nlohmann::json& line : result.lines) EXPECT_EQ(line.at("count"), 64) << line;
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

TEST_F(BenchTest, VerifierDetectsWrongSizeStaleContentAndWrongExistence) {
  const std::string path = directory_ + "/file";
  ASSERT_TRUE(verifier_.WriteFile(path, {7, 4096}));
  EXPECT_FALSE(verifier_.VerifyFile(path, {7, 4095}));
  EXPECT_FALSE(verifier_.VerifyFile(path, {7, 4097}));
  EXPECT_FALSE(verifier_.VerifyFile(path, {8, 4096}));
  EXPECT_FALSE(verifier_.VerifyOpenFails(path));
  EXPECT_FALSE(verifier_.VerifyStatFails(path));
  EXPECT_FALSE(verifier_.VerifyFile(path + ".absent", {7, 4096}));
  EXPECT_EQ(verifier_.GetWrongAnswerCount(), 6);
  EXPECT_FALSE(verifier_.WriteFile(path + "/child", {7, 1}));
  EXPECT_EQ(verifier_.GetErrorCount(), 1);
}

TEST_F(BenchTest, SuiteIsCleanOnOneDirectoryAndRemovesItsFiles) {
  const CommandResult result = RunCommand(fmt::format(
      "suite {0},{0} hot-directory shots handoff stream --seconds 0.05 --max-mib 4", directory_));
  EXPECT_EQ(result.exit_code, 0);
  ASSERT_EQ(result.lines.size(), 4);
  EXPECT_EQ(result.lines[1]["case"], "shots");
  EXPECT_EQ(result.lines[1]["mounts"], 2);
  EXPECT_GT(result.lines[1]["count"], 0);
  EXPECT_TRUE(result.lines[1].contains("list_max_ms"));
  EXPECT_TRUE(result.lines[3].contains("shared_read_mib_per_second"));
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

TEST_F(BenchTest, SingleMountCasesReportEveryFigureAndRemoveTheirFiles) {
  const CommandResult result = RunCommand(fmt::format(
      "suite {0},{0} large-files everyday --seconds 0.05 --max-mib 4 --files 130", directory_));
  EXPECT_EQ(result.exit_code, 0);
  ASSERT_EQ(result.lines.size(), 2);
  EXPECT_GT(result.lines[0].at("sequence_read_mib_per_second"), 0);
  EXPECT_GT(result.lines[0].at("publish_beside_streams_p50_ms"), 0);
  EXPECT_GT(result.lines[1].at("open_append_close_per_second"), 0);
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

TEST_F(BenchTest, ThreadThatStartsAfterDeadlineRunsOneOperation) {
  for (const std::string& command :
       {std::string("publish"), std::string("handoff"),
        fmt::format("night --asset-loads 0 --state-directory {}/state", directory_)}) {
    const CommandResult result =
        RunCommand(fmt::format("{} --mounts {} --seconds 0", command, directory_));
    EXPECT_EQ(result.exit_code, 0) << command;
    EXPECT_GT(result.lines.at(0).at("count"), 0) << command;
  }
}

TEST_F(BenchTest, ReportsWrongAnswersIfMountsDoNotShareATree) {
  std::filesystem::create_directories(directory_ + "/other/bench-1");
  for (const char* name : {"hot-directory", "handoff", "stream", "large-files"}) {
    const CommandResult result = RunCommand(fmt::format(
        "suite {0},{0}/other {1} --seed 1 --seconds 0.05 --max-mib 4", directory_, name));
    EXPECT_EQ(result.exit_code, 1) << name;
    EXPECT_GT(result.lines.at(0)["wrong_answer_count"], 0) << name;
  }
}

TEST_F(BenchTest, HostsReportTheSameCombinedCount) {
  WorkloadOptions options{.mounts = {directory_}, .seconds = 0.05, .max_mib = 1, .host_count = 2};
  WorkloadOptions second_options = options;
  second_options.host_index = 1;
  Result<Report> second;
  std::thread second_host([&] { second = RunPublish(second_options, verifier_); });
  const Result<Report> first = RunPublish(options, verifier_);
  second_host.join();
  ASSERT_TRUE(first && second);
  EXPECT_EQ(first->values.at(1).first, "count");
  EXPECT_EQ(first->values.at(1), second->values.at(1));
  EXPECT_EQ(verifier_.GetWrongAnswerCount() + verifier_.GetErrorCount(), 0);
}

TEST_F(BenchTest, ReadBackCountsAFileThatTheNextMountLacksOnceMore) {
  std::filesystem::create_directories(directory_ + "/other");
  const auto count_wrong_answers = [&](std::string_view options) -> int {
    return RunCommand(fmt::format("publish --mounts {0},{0}/other --writer-mounts 1 --files 8 "
                                  "--rename --random-names --write-size 100 {1}",
                                  directory_, options))
        .lines.at(0)["wrong_answer_count"];
  };
  EXPECT_EQ(count_wrong_answers("--read-back"), count_wrong_answers("") + 8);
}

TEST_F(BenchTest, RemoteReaderVerifiesOnTheNextHost) {
  std::array<std::atomic<uint64_t>, 2> verified_indexes{};
  std::array<std::unique_ptr<RemoteReader>, 2> readers;
  const auto run_host = [&](size_t index) {
    const WorkloadOptions options{.mounts = {directory_}, .host_index = index, .host_count = 2};
    ASSERT_TRUE(MakeDirectory(options.GetRoot(0)));
    readers[index] = StartRemoteReader(options, verifier_, 1,
                                       [&verified_indexes, index](size_t, uint64_t file_index) {
                                         verified_indexes[index] = file_index;
                                       })
                         .value();
    readers[index]->VerifyFile(index, 10 + index);
    EXPECT_EQ(verified_indexes[1 - index], 10 + index);
  };
  const std::jthread second_host(run_host, 1);
  run_host(0);
}

TEST_F(BenchTest, PublishesAFixedCountAndWritesItsTimeline) {
  const CommandResult result = RunCommand(
      fmt::format("publish --mounts {0},{0} --seed 1 --files 101 --seconds 60 --size 10-20 --keep "
                  "--list-interval-ms 1 --list-stat --timeline {0}/timeline.csv",
                  directory_));
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_EQ(result.lines.at(0)["count"], 101);
  EXPECT_GT(result.lines.at(0)["first_max_ms"], 0);
  std::set<size_t> sizes;
  for (const auto& entry : std::filesystem::directory_iterator(directory_ + "/bench-1/shot0")) {
    sizes.insert(entry.file_size());
  }
  EXPECT_THAT(sizes, testing::ElementsAre(10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20));

  std::ifstream timeline(directory_ + "/timeline.csv");
  double rate_sum = 0;
  std::string row;
  for (std::getline(timeline, row); std::getline(timeline, row);) {
    rate_sum += std::stod(row.substr(row.find(',') + 1));
  }
  EXPECT_EQ(rate_sum * PublishResults::kIntervalSeconds, 101);
}

TEST_F(BenchTest, RaceRequiresExactlyOneExclusiveCreatePerRound) {
  EXPECT_EQ(RunCommand(fmt::format("race --mounts {0},{0} --seconds 0", directory_)).exit_code, 0);
  std::filesystem::create_directories(directory_ + "/other");
  const CommandResult result =
      RunCommand(fmt::format("race --mounts {0},{0}/other --seconds 0", directory_));
  EXPECT_EQ(result.lines.at(0)["wrong_answer_count"], 5);
}

TEST_F(BenchTest, NightVerifiesEveryFrameAndDetectsALossAfterARestart) {
  const std::string command = fmt::format(
      "night --mounts {0} --state-directory {0}/state --seconds 0.2 --rate 1000 --retain 4 "
      "--asset-loads 0 --directories 3 --threads 1",
      directory_);
  const CommandResult clean = RunCommand(command + " --seed 1");
  EXPECT_EQ(clean.exit_code, 0);
  EXPECT_GT(clean.lines.at(0)["total_verified_count"], 0);
  EXPECT_EQ(clean.lines.at(0)["total_verified_count"], clean.lines.at(0)["total_published_count"]);

  // The state of a killed process that had published 5 frames, which the tree does not have.
  for (const char* name : {"shot0", "shot1", "shot2", "progress"}) {
    std::filesystem::create_directories(directory_ + "/bench-2/" + name);
  }
  ASSERT_TRUE(
      WriteRecord(directory_ + "/state/2.start", {static_cast<uint64_t>(GetUnixTime().count())}));
  ASSERT_TRUE(WriteRecord(directory_ + "/state/2.0", {5}));
  const CommandResult resumed = RunCommand(command + " --seed 2");
  EXPECT_EQ(resumed.exit_code, 1);
  EXPECT_EQ(resumed.lines.at(0)["total_wrong_answer_count"], 10);  // Each open and each unlink.
}

TEST_F(BenchTest, TcpLimitCompletesEveryRoundTrip) {
  const CommandResult result =
      RunCommand(fmt::format("tcp-limit --mounts {} --files 101", directory_));
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_EQ(result.lines.at(0)["count"], 101);
  EXPECT_EQ(RunCommand(fmt::format("tcp-limit --mounts {} --address x", directory_)).exit_code, 2);
}

TEST_F(BenchTest, RefusesInvalidOptions) {
  for (const char* arguments :
       {"--threads 0", "--size -1", "--size large", "--size 2-1", "--directories 0"}) {
    int exit_code = 0;
    CLI::App app;
    AddBenchCommands(app, exit_code);
    EXPECT_THROW(app.parse(fmt::format("bench publish --mounts {} {}", directory_, arguments)),
                 CLI::ValidationError)
        << arguments;
  }
  EXPECT_EQ(RunCommand(fmt::format("publish --mounts {} --host-index 1", directory_)).exit_code, 2);
}

// The hosts would overwrite and remove each other's files, and report that as wrong answers.
TEST_F(BenchTest, RefusesSeveralHostsForWorkloadsOfOneHost) {
  for (const char* name : {"handoff", "assets", "stream"}) {
    const CommandResult result = RunCommand(
        fmt::format("{} --mounts {} --host-count 2 --seconds 0 --max-mib 1", name, directory_));
    EXPECT_EQ(result.exit_code, 2) << name;
  }
}

TEST_F(BenchTest, RateIsNullIfEveryHostOmitsItsLatency) {
  const CommandResult result =
      RunCommand(fmt::format("publish --mounts {} --files 4 --omit-latency", directory_));
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_EQ(result.lines.at(0).at("mib_per_second"), nullptr);
}

TEST(HistogramTest, QuantilesAreWithinTheResolution) {
  Histogram histogram;
  for (int milliseconds = 1; milliseconds <= 100; ++milliseconds) {
    histogram.RecordSeconds(milliseconds / 1e3);
  }
  EXPECT_NEAR(histogram.GetQuantileMs(0.5), 50, 1.2);
  EXPECT_NEAR(histogram.GetQuantileMs(1), 100, 2.4);
}

}  // namespace
}  // namespace wutong::bench
