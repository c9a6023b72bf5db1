#include "sim/unreadable_logs.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "block/block_regions.h"
#include "sim/fault_test_fixture.h"
#include "store/damaged_ranges.h"
#include "wal/log_format.h"

namespace wutong::sim {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr size_t kWriter = 5;
constexpr size_t kFileBytes = 64 * kKiB;

enum class Damage : uint8_t { kCorruptRecord, kCorruptAttachment, kAbsentAttachment };

class UnreadableLogTest : public testing::TestWithParam<Damage> {
 protected:
  // Afterwards, the last contents of /frame are only in the writer's log.
  UnreadableLogTest() {
    farm_.Call(kWriter, &PathClient::WriteFile, "/frame", "old");
    handle_ = farm_.Call(kWriter, &PathClient::Open, "/next", O_WRONLY | O_CREAT);
    // Reserves the block numbers of the next attachment.
    farm_.Call(kWriter, &PathClient::WriteFile, "/first", GenerateBytes(1, kFileBytes));
    farm_.RunFor(10s);
    farm_.Call(kWriter, &PathClient::WriteFile, "/frame", "new");
    const wal::WriteAheadLog& log = *farm_.GetNode(kWriter)->GetIncarnation()->log;
    location_ = {farm_.GetMembership(kWriter).GetIncarnation(), *log.GetGroup()};
    replicas_ = farm_.ListReplicaIndexes(location_.group);
  }

  store::BlockSummary FindLatestBlock(size_t index, BlockRange range) {
    const store::SummaryPage page =
        farm_.RunTask(index, farm_.GetStore(index).ListSummaries(range, 1024)).value();
    if (page.summaries.empty()) return {};
    return std::ranges::max(page.summaries, {}, &store::BlockSummary::version);
  }

  // The record has an attachment, and reaches both replicas.
  void WriteRecordAndKillWriter(bool is_acknowledged) {
    farm_.Call(kWriter, &PathClient::Write, handle_, 0, GenerateBytes(2, kFileBytes));
    const wal::WriteAheadLog& log = *farm_.GetNode(kWriter)->GetIncarnation()->log;
    record_ = location_.GetRecordSlot(log.GetDurableSequence() + 1).first;
    for (const size_t index : replicas_) {
      farm_.GetMachine(index).GetDisk().SetHung(!is_acknowledged);
    }
    const auto close = farm_.StartCall(kWriter, &PathClient::Close, handle_);
    farm_.RunFor(50ms);
    ASSERT_EQ(close->has_value(), is_acknowledged);
    farm_.KillNode(kWriter, /*is_power_loss=*/true);
    for (const size_t index : replicas_) farm_.GetMachine(index).GetDisk().SetHung(false);
    farm_.RunFor(200ms);
    for (const size_t index : replicas_) DamageRecord(index);
  }

  void DamageRecord(size_t index) {
    const BlockRange file_data{MakeBlockNumber(location_.group, block::kFirstFileDataIndex),
                               block::kFirstCommitRecordIndex - block::kFirstFileDataIndex};
    const store::BlockSummary summary = FindLatestBlock(
        index, GetParam() == Damage::kCorruptRecord ? BlockRange{record_, 1} : file_data);
    ASSERT_GT(summary.size, 0);
    store::BlockStore& store = farm_.GetStore(index);
    ASSERT_TRUE(farm_.RunTask(
        index, GetParam() == Damage::kAbsentAttachment
                   ? store.Prune({summary})
                   : store.Write({store::MakeCorruptBlock(summary)}, {.is_repair = true})));
    ASSERT_TRUE(farm_.RunTask(index, store.RefreshDigests()));
  }

  void RestartNodes(size_t crashed_replica_count) {
    const std::span crashed = std::span(replicas_).first(crashed_replica_count);
    for (const size_t index : crashed) farm_.KillNode(index, /*is_power_loss=*/true);
    for (const size_t index : crashed) farm_.StartNode(index);
    farm_.StartNode(kWriter);
    farm_.RunFor(1min);
    ASSERT_TRUE(farm_.GetLatestMap().MayHoldLocks(location_.incarnation));
  }

  FaultTestFarm farm_{{.node_count = 6, .diskless_node_count = 1}};
  fs::HandleId handle_{};
  wal::LogLocation location_;
  BlockNumber record_ = 0;
  std::vector<size_t> replicas_;
};

TEST_P(UnreadableLogTest, OperatorLosesOnlyTheUnacknowledgedRecord) {
  WriteRecordAndKillWriter(/*is_acknowledged=*/false);
  RestartNodes(/*crashed_replica_count=*/2);
  ASSERT_THAT(ListUnreadableLogs(farm_), ElementsAre(location_.incarnation));
  const Result<> result = AcceptLossOfLogs(farm_, {location_.incarnation});
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_EQ(farm_.Call(0, &PathClient::ReadFile, "/frame"), "new");
  EXPECT_EQ(farm_.Call(0, &PathClient::ReadFile, "/next"), "");
  EXPECT_TRUE(farm_.IsClean());
}

TEST_P(UnreadableLogTest, StallAtAcknowledgedRecordIsNotAccepted) {
  WriteRecordAndKillWriter(/*is_acknowledged=*/true);
  RestartNodes(/*crashed_replica_count=*/2);
  EXPECT_THAT(ListUnreadableLogs(farm_), IsEmpty());
}

TEST_P(UnreadableLogTest, StallBesideReplicaThatHasNotCrashedIsNotAccepted) {
  WriteRecordAndKillWriter(/*is_acknowledged=*/false);
  RestartNodes(/*crashed_replica_count=*/1);
  EXPECT_THAT(ListUnreadableLogs(farm_), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Damages, UnreadableLogTest,
                         testing::Values(Damage::kCorruptRecord, Damage::kCorruptAttachment,
                                         Damage::kAbsentAttachment));

}  // namespace
}  // namespace wutong::sim
