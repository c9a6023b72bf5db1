#include "fs/layout.h"
#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

// The store journals the first 512 KiB of a write, and every block of up to 512 bytes.
TEST(BatchLimitsTest, WriteOfManySmallBlocksFitsJournalOfSmallestDisk) {
  FaultTestFarm farm({.disk_size = 64 * kMiB, .node = {.journal_bytes = 8 * kMiB}});
  const Version version = farm.GetMembership(0).GetVersionClock().IssueVersion();
  constexpr uint64_t kBlockCount = 3072;
  std::vector<Block> blocks;
  blocks.reserve(kBlockCount);
  for (uint64_t i = 0; i < kBlockCount; ++i) {
    blocks.push_back(MakeBlock(MakeBlockNumber(0, fs::kFirstDataIndex + i), version,
                               Buffer::CopyFrom(std::string(i < 131 ? 4000 : 512, 'x'))));
  }
  block::BlockClient& client = *farm.GetNode(0)->GetIncarnation()->block_client;
  const Result<Epoch> result = farm.RunTask(0, client.Write(std::move(blocks)));
  EXPECT_TRUE(result) << result.error().message;
}

// Otherwise a record could survive a crash without the file data that it refers to.
TEST(BatchLimitsTest, RecordAndItsAttachmentsAreOneWrite) {
  constexpr uint64_t kAttachmentCount = 4000;
  FaultTestFarm farm;
  farm.Call(0, &PathClient::WriteFile, "/file", "contents");
  wal::WriteAheadLog& log = *farm.GetNode(0)->GetIncarnation()->log;
  std::map<wal::Sequence, size_t> attachment_counts;
  farm.RunTask(0, [](wal::WriteAheadLog& log, std::map<wal::Sequence, size_t>& counts) -> Task<> {
    for (uint64_t i = 0; i < kAttachmentCount; ++i) {
      wal::Transaction transaction;
      transaction.attachments.emplace_back(
          MakeBlockNumber(*log.GetGroup(), fs::kFirstDataIndex + i), Buffer::CopyFrom("x"));
      ++counts[log.Append(std::move(transaction)).sequence];
    }
    co_await log.WaitUntilDurable(counts.rbegin()->first);
  }(log, attachment_counts));
  // The block client splits a write at about 2,400 blocks.
  for (const auto& [sequence, count] : attachment_counts) EXPECT_LE(count, 1024);
}

}  // namespace
}  // namespace wutong::sim
