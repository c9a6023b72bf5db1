// Tests the RocksDB index, alone and under a store on a real file.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <set>
#include <thread>

#include "real_runtime/direct_disk.h"
#include "real_runtime/posix.h"
#include "store/open_store.h"

namespace wutong::store {
namespace {

class RealDiskTest : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  Result<std::shared_ptr<Index>> OpenIndex() const {
    return OpenRocksDbIndex(directory_ + "/index", 8 * kMiB);
  }

  // Opens the store, runs `body`, and closes the store without a checkpoint.
  Result<> RunWithStore(Task<Result<>> (*body)(BlockStore&)) const {
    real_runtime::RealEventLoop loop;
    const auto disk = TRY(real_runtime::OpenDirectDisk(loop, directory_ + "/disk", 256 * kMiB));
    const auto store = TRY(
        loop.RunTask(OpenBlockStore(loop, *disk, TRY(OpenIndex()), {.journal_bytes = 4 * kMiB})));
    return loop.RunTask(body(*store));
  }

  // Stores `row_count` rows in a new index, closes it, and returns the rows.
  IndexChanges CreateIndex(uint64_t row_count, size_t value_size = 200) const {
    IndexChanges changes;
    for (uint64_t i = 0; i < row_count; ++i) {
      changes[{1, 0, i}] = Buffer::CopyFrom(std::string(value_size, 'v'));
    }
    const auto index = OpenIndex().value();
    EXPECT_TRUE(index->Apply(changes));
    EXPECT_TRUE(index->Sync());
    return changes;
  }

  std::set<std::filesystem::path> ListTables() const {
    std::set<std::filesystem::path> tables;
    for (const auto& entry : std::filesystem::directory_iterator(directory_ + "/index")) {
      if (entry.path().extension() == ".sst") tables.insert(entry.path());
    }
    return tables;
  }

  void EvictTablesFromPageCache() const {
    for (const std::filesystem::path& path : ListTables()) {
      const real_runtime::OwnedDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
      EXPECT_EQ(posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED), 0);
    }
  }

  // Not in /tmp, which may be a tmpfs without direct I/O.
  std::string directory_ = "/var/tmp/wutong_store_test_XXXXXX";
};

constexpr BlockNumber kBlockCount = 3000;
constexpr BlockRange kDiscarded{100, 900};

Block MakeNumberedBlock(BlockNumber number) {
  const size_t size = number % 100 == 0 ? kMiB - number : 1 + number * 7 % 9000;
  return MakeBlock(number, 1, Buffer::CopyFrom(std::string(size, static_cast<char>(number))));
}

Task<Result<>> WriteBlocks(BlockStore& store) {
  for (BlockNumber number = 0; number < kBlockCount; ++number) {
    CO_TRY(co_await store.Write({MakeNumberedBlock(number)}, {Durability::kVisible}));
  }
  co_return co_await store.Write({MakeTombstone(kDiscarded, 2)}, {});
}

Task<Result<>> CheckBlocks(BlockStore& store) {
  uint64_t scanned_count = 0;
  for (ScanRequest request{{0, kBlockCount}}; request.range.count > 0;) {
    const ScanPage page = CO_TRY(co_await store.Scan(request));
    scanned_count += page.blocks.size();
    request.range = page.remainder;
  }
  EXPECT_EQ(scanned_count, kBlockCount - kDiscarded.count);
  for (BlockNumber number = 0; number < kBlockCount; ++number) {
    const Block block = CO_TRY(co_await store.Read({number}));
    EXPECT_TRUE(block.data ==
                (kDiscarded.Contains(number) ? Buffer() : MakeNumberedBlock(number).data))
        << "number=" << number;
  }
  co_return {};
}

TEST_F(RealDiskTest, KeepsBlocksAcrossRestartsAndRefusesLostIndex) {
  ASSERT_TRUE(RunWithStore(WriteBlocks));
  ASSERT_TRUE(RunWithStore(CheckBlocks));
  ASSERT_TRUE(RunWithStore(CheckBlocks));
  std::filesystem::remove_all(directory_ + "/index");
  EXPECT_EQ(RunWithStore(CheckBlocks).error().code, ErrorCode::kConflict);
}

TEST_F(RealDiskTest, CacheOnlyLookupNeverReportsAStoredKeyAsAbsent) {
  const IndexChanges changes = CreateIndex(50'000);
  const auto index = OpenIndex().value();
  EvictTablesFromPageCache();
  int miss_count = 0;
  for (const auto& [key, value] : changes) {
    const std::optional<Buffer> cached = index->GetIfCached(key);
    miss_count += !cached;
    ASSERT_TRUE((cached ? *cached : index->Get(key).value()) == value) << "key=" << key.low;
  }
  EXPECT_GT(miss_count, 0);
}

TEST_F(RealDiskTest, CacheOnlyLookupReadsThePageCache) {
  const IndexChanges changes = CreateIndex(50'000);
  const auto index = OpenIndex().value();
  for (const auto& [key, value] : changes) {
    ASSERT_TRUE(index->GetIfCached(key) == value) << "key=" << key.low;
  }
}

TEST_F(RealDiskTest, CompactsOnlyForDeletionsComparableToTheRowCount) {
  constexpr uint64_t kRowCount = 100'000;
  CreateIndex(kRowCount, /*value_size=*/30);
  const std::filesystem::path first_table = *ListTables().begin();
  const auto index = OpenIndex().value();
  const auto delete_rows = [&](uint64_t first, uint64_t end) {
    IndexChanges changes;
    for (uint64_t i = first; i < end; ++i) changes[{1, 0, i}] = Buffer();
    EXPECT_TRUE(index->Apply(changes));
    EXPECT_TRUE(index->Sync());
  };
  const auto wait_for_compaction = [&](Duration timeout) {
    for (; timeout > 0ns && std::filesystem::exists(first_table); timeout -= 10ms) {
      std::this_thread::sleep_for(10ms);
    }
    return !std::filesystem::exists(first_table);
  };
  delete_rows(0, kRowCount / 10);
  EXPECT_FALSE(wait_for_compaction(1s));
  delete_rows(kRowCount / 10, kRowCount);
  EXPECT_TRUE(wait_for_compaction(120s));
}

TEST_F(RealDiskTest, ScanResumesAcrossDeletedKeys) {
  // The deletions stay in the memtable, and the surviving keys fall on and around a page boundary.
  const auto index = OpenRocksDbIndex(directory_ + "/index", 256 * kMiB).value();
  int page_count = 0;
  IndexChanges changes;
  for (uint64_t i = 0; i < 60'000; ++i) changes[{1, 0, i}] = Buffer();
  for (uint64_t kept_index = 49'998; kept_index < 50'005; ++kept_index) {
    changes[{1, 0, kept_index - 1}] = Buffer();
    changes[{1, 0, kept_index}] = changes[{1, 0, 60'000}] = changes[{2, 0, 0}] =
        Buffer::CopyFrom("v");
    const uint8_t table = kept_index - 49'990;
    IndexChanges table_changes;
    for (const auto& [key, value] : changes) table_changes[{table, key.table, key.low}] = value;
    ASSERT_TRUE(index->Apply(table_changes));

    std::vector<uint64_t> actual;
    for (std::optional<IndexKey> next = IndexKey{table}; next;) {
      const IndexPage page = index->Scan(*next, {table, 1, 60'000}, 100).value();
      for (const auto& [key, value] : page.rows) actual.push_back(key.low);
      next = page.resume_key;
      ++page_count;
    }
    EXPECT_EQ(actual, (std::vector<uint64_t>{kept_index, 60'000}));
  }
  EXPECT_GT(page_count, 7);
}

}  // namespace
}  // namespace wutong::store
