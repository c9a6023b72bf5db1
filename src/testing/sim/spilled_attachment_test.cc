// Both replicas of the log of a node without a disk lose power.
#include <fcntl.h>

#include "sim/scoped_old_feature_level.h"
#include "sim/snapshot_farm.h"

namespace wutong::sim {
namespace {

constexpr size_t kPeer = 0;
constexpr size_t kWriter = 9;

class FailedLogReplicas : public SnapshotFarm {
 public:
  explicit FailedLogReplicas(uint64_t seed = 1, bool has_snapshot = false)
      : SnapshotFarm({.seed = seed, .node_count = kWriter + 1, .diskless_node_count = 1}) {
    for (const char* path : {"/shot", "/other"}) Call(kPeer, &PathClient::MakeDirectory, path);
    Call(kPeer, &PathClient::WriteFile, "/other/scene", "scene");
    while (!IsIndependent(group_)) ++group_;
    SwitchLogGroup();
    // This reserves numbers in the group, and starts a rotation to a preferred one.
    Call(kWriter, &PathClient::WriteFile, "/shot/probe", GenerateBytes(1, 10'000));
    RunFor(5s);
    SwitchLogGroup();
    if (has_snapshot) Create();
    RunFor(5s);
  }

  void CutPower() {
    failed_indexes_ = ListReplicaIndexes(group_);
    for (const size_t index : failed_indexes_) KillNode(index, /*is_power_loss=*/true);
  }
  void RestorePower() {
    for (const size_t index : failed_indexes_) StartNode(index);
  }

  template <typename T>
  bool ReturnsSoon(const PendingCall<T>& call) {
    return GetSimulator().RunUntil([&] { return call->has_value(); }, 6s) && (*call)->has_value();
  }
  bool CompletesUnrelatedCalls() {
    return ReturnsSoon(StartCall(kWriter, &PathClient::MakeDirectory, "/other/new")) &&
           ReturnsSoon(StartCall(kPeer, &PathClient::ListDirectory, "/other"));
  }

 private:
  wal::WriteAheadLog& GetLog() { return *GetNode(kWriter)->GetIncarnation()->log; }

  void SwitchLogGroup() {
    GetMachine(kWriter).GetScope().Spawn(GetLog().SwitchGroup(group_));
    GetMachine(kWriter).GetScope().Spawn(GetLog().WaitUntilDurable(GetLog().Append({}).sequence));
    CHECK(WaitUntil([&] { return GetLog().GetGroup() == group_; }));
  }

  // Whether its nodes are no controllers, and the logs of both stay available.
  bool IsIndependent(GroupId group) {
    const std::vector<size_t> replicas = ListReplicaIndexes(group);
    const auto is_replica = [&](size_t index) { return std::ranges::count(replicas, index) > 0; };
    return std::ranges::all_of(replicas, [&](size_t index) {
      const auto& record = GetLatestMap().incarnations.at(GetMembership(index).GetIncarnation());
      return index >= 3 &&
             !std::ranges::all_of(ListReplicaIndexes(record.log_group.value()), is_replica);
    });
  }

  GroupId group_ = 0;
  std::vector<size_t> failed_indexes_;
};

// Returns whether other calls complete while the group of a closed file's data is unavailable.
bool ClosesFileDuringFailure() {
  FailedLogReplicas farm;
  const std::string contents = GenerateBytes(2, 20'000);
  const fs::HandleId handle =
      farm.Call(kWriter, &PathClient::Open, "/shot/frame", O_WRONLY | O_CREAT);
  farm.RunFor(1s);
  farm.Call(kWriter, &PathClient::Write, handle, 0, contents);
  farm.CutPower();
  const auto close = farm.StartCall(kWriter, &PathClient::Close, handle);
  farm.RunFor(5s);
  const bool has_completed = farm.CompletesUnrelatedCalls();
  const auto read = farm.StartCall(kPeer, &PathClient::ReadFile, "/shot/frame");
  farm.RunFor(1s);
  farm.RestorePower();
  EXPECT_TRUE(farm.WaitForCall(close));
  EXPECT_EQ(farm.WaitForCall(read), contents);
  EXPECT_TRUE(farm.WaitUntilHealthy());
  farm.ExpectClean();
  return has_completed;
}

TEST(SpilledAttachmentTest, SmallFileStopsNoOtherCall) {
  EXPECT_TRUE(ClosesFileDuringFailure());
  const ScopedOldFeatureLevel level(3);
  EXPECT_FALSE(ClosesFileDuringFailure());
}

// No close rewrites the data to another group, so `reader` needs the spilled block.
bool ReadsOpenFileAfterFailure(size_t reader, uint64_t seed) {
  // The read of a small part uses another connection than the write.
  constexpr uint64_t kOffset = 199'000;
  FailedLogReplicas farm(seed);
  const std::string contents = GenerateBytes(2, 200'000);
  const fs::HandleId handle =
      farm.Call(kWriter, &PathClient::Open, "/shot/frame", O_RDWR | O_CREAT);
  farm.RunFor(1s);
  farm.Call(kWriter, &PathClient::Write, handle, 0, contents);
  farm.CutPower();
  farm.StartTask(kWriter, farm.GetFileSystem(kWriter).SetAttributes(
                              farm.Call(kWriter, &PathClient::GetAttributes, "/shot/frame").inode,
                              {.size = contents.size()}));
  farm.RunFor(10s);
  EXPECT_GT(farm.SumMetric("wal_spilled_attachments_total"), 0);
  const auto read = reader == kWriter
                        ? farm.StartCall(reader, &PathClient::Read, handle, kOffset, kMiB)
                        : farm.StartCall(reader, &PathClient::ReadFile, "/shot/frame");
  farm.RunFor(1s);
  // With this jitter, the read can overtake the home write.
  farm.GetSimulator().GetNetwork().GetOptions().max_latency = 20ms;
  farm.RestorePower();
  return farm.WaitForCall(read) == contents.substr(reader == kWriter ? kOffset : 0);
}

bool ReadsOpenFilesAfterFailures(size_t reader) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    if (!ReadsOpenFileAfterFailure(reader, seed)) return false;
  }
  return true;
}

// A read that has stalled is repeated, which would hide the absent block without the rule.
TEST(SpilledAttachmentTest, PeerWaitsForSpilledData) {
  EXPECT_TRUE(ReadsOpenFilesAfterFailures(kPeer));
  const ScopedRuleRemoval no_repetition("stall_holds_no_pin");
  ExpectRuleIsNeeded("attachment_precedes_reference",
                     [] { return ReadsOpenFilesAfterFailures(kPeer); });
}

TEST(SpilledAttachmentTest, WriterWaitsForSpilledData) {
  EXPECT_TRUE(ReadsOpenFilesAfterFailures(kWriter));
  const ScopedRuleRemoval no_repetition("stall_holds_no_pin");
  ExpectRuleIsNeeded("read_waits_for_spilled_attachment",
                     [] { return ReadsOpenFilesAfterFailures(kWriter); });
}

// With `is_in_flight`, another pre-image has been sent to the failed group.
TEST(SpilledAttachmentTest, PreImagesStopNoOtherCall) {
  for (const bool is_in_flight : {false, true}) {
    FailedLogReplicas farm(/*seed=*/1, /*has_snapshot=*/true);
    farm.CutPower();
    if (is_in_flight) farm.StartCall(kWriter, &PathClient::Unlink, "/shot/probe");
    farm.RunFor(5s);
    EXPECT_TRUE(farm.CompletesUnrelatedCalls()) << "is_in_flight=" << is_in_flight;
    EXPECT_EQ(farm.SumMetric("wal_spilled_attachments_total") > 0, is_in_flight);
    farm.RestorePower();
    EXPECT_EQ(farm.Read(1, "/shot/probe"), GenerateBytes(1, 10'000));
    EXPECT_TRUE(farm.WaitUntilHealthy());
    farm.ExpectClean();
  }
}

}  // namespace
}  // namespace wutong::sim
