#include <fcntl.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "store/cpu_yield.h"
#include "store/index.h"
#include "store/page_cache_reads.h"

namespace wutong::store {
namespace {

// The big-endian encoding, whose byte order is the order of IndexKey.
class EncodedKey {
 public:
  explicit EncodedKey(IndexKey key) {
    bytes_[0] = key.table;
    boost::endian::store_big_u64(&bytes_[1], key.high);
    boost::endian::store_big_u64(&bytes_[9], key.low);
  }

  rocksdb::Slice GetSlice() const { return {reinterpret_cast<const char*>(bytes_.data()), kSize}; }
  // The smallest byte string above this key.
  rocksdb::Slice GetSuccessor() const { return {GetSlice().data(), kSize + 1}; }

  static Result<IndexKey> Decode(rocksdb::Slice slice) {
    if (slice.size() != kSize) {
      return MakeError(ErrorCode::kCorrupt, "index key has {} bytes, expected {}", slice.size(),
                       kSize);
    }
    const auto* bytes = reinterpret_cast<const unsigned char*>(slice.data());
    return IndexKey{bytes[0], boost::endian::load_big_u64(bytes + 1),
                    boost::endian::load_big_u64(bytes + 9)};
  }

 private:
  static constexpr size_t kSize = 17;
  std::array<unsigned char, kSize + 1> bytes_{};
};

Result<> ConvertStatus(const rocksdb::Status& status, const std::string& directory) {
  if (status.ok()) return {};
  return MakeError(status.IsCorruption() ? ErrorCode::kCorrupt : ErrorCode::kIo,
                   "index in {:?} failed: {}", directory, status.ToString());
}

// Marks a new table for compaction if it has a long run of mostly deletions, which would slow
// scans.
using DeletionTrigger = rocksdb::CompactOnDeletionCollectorFactory;

class RocksDbIndex final : public Index {
 public:
  RocksDbIndex(rocksdb::DB* database, std::shared_ptr<DeletionTrigger> deletion_trigger)
      : database_(database), deletion_trigger_(std::move(deletion_trigger)) {
    UpdateDeletionTrigger();
  }

  std::optional<Buffer> GetIfCached(IndexKey key) override {
    Buffer value;
    rocksdb::Status status;
    const auto find = [&] { status = Find(key, value); };
    if (!RunWithoutDiskReads(std::ref(find)) || !status.ok()) return std::nullopt;
    return value;
  }

  Result<Buffer> Get(IndexKey key) override {
    Buffer value;
    TRY(Check(Find(key, value)));
    return value;
  }

  Result<IndexPage> Scan(IndexKey first, IndexKey last, size_t max_row_count) override {
    const EncodedKey last_key(last);
    const rocksdb::Slice upper_bound = last_key.GetSuccessor();
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    options.max_skippable_internal_keys = kMaxSkippedKeyCount;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    IndexPage page;
    for (iterator->Seek(EncodedKey(first).GetSlice()); iterator->Valid(); iterator->Next()) {
      const IndexKey key = TRY(EncodedKey::Decode(iterator->key()));
      if (page.rows.size() == max_row_count) {
        page.resume_key = key;
        return page;
      }
      page.rows.emplace_back(key, Buffer::CopyFrom(iterator->value().ToStringView()));
    }
    if (!iterator->status().IsIncomplete()) {
      TRY(Check(iterator->status()));
      return page;
    }
    // The property is the last key that was examined: a deleted key, or the last row.
    std::string examined_key;
    TRY(Check(iterator->GetProperty("rocksdb.iterator.internal-key", &examined_key)));
    IndexKey key = TRY(EncodedKey::Decode(examined_key));
    if (key < last) {
      if (++key.low == 0) ++key.high;
      page.resume_key = key;
    }
    return page;
  }

  Result<> Apply(const IndexChanges& changes) override {
    rocksdb::WriteBatch batch;
    for (const auto& [key, value] : changes) {
      const EncodedKey encoded(key);
      TRY(Check(value.empty() ? batch.Delete(encoded.GetSlice())
                              : batch.Put(encoded.GetSlice(), value.GetView())));
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return Check(database_->Write(options, &batch));
  }

  Result<> Sync() override {
    UpdateDeletionTrigger();
    return Check(database_->Flush({}));
  }

  void ProbeDevice() override {
    // Not a write, which could wait for the journal of a file system that is merely busy.
    const int file = open((database_->GetName() + "/CURRENT").c_str(),
                          O_RDONLY | O_DIRECT | O_NOATIME | O_CLOEXEC);
    if (file < 0) return;
    Buffer page = Buffer::AllocateAligned(Buffer::kPageSize);
    std::ignore = read(file, page.GetMutableData(), page.size());
    close(file);
  }

 private:
  static constexpr uint64_t kMaxSkippedKeyCount = 50'000;

  Result<> Check(const rocksdb::Status& status) const {
    return ConvertStatus(status, database_->GetName());
  }

  rocksdb::Status Find(IndexKey key, Buffer& value) const {
    rocksdb::ReadOptions options;
    options.ignore_range_deletions = true;
    rocksdb::PinnableSlice slice;
    rocksdb::Status status = database_->Get(options, database_->DefaultColumnFamily(),
                                            EncodedKey(key).GetSlice(), &slice);
    if (status.ok()) value = Buffer::CopyFrom(slice.ToStringView());
    return status.IsNotFound() ? rocksdb::Status::OK() : status;
  }

  // A flushed table overlaps nearly all others, so its compaction can rewrite the whole database.
  // That is done only for a comparable number of deletions, or for as many as take a scan 20 ms.
  void UpdateDeletionTrigger() {
    constexpr uint64_t kMinDeletionCount = 8192;
    constexpr uint64_t kMaxDeletionCount = 131'072;
    // RocksDB's own estimate of the row count is 0 after a restart.
    constexpr uint64_t kTypicalRowBytes = 50;
    uint64_t live_bytes = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &live_bytes);
    const uint64_t row_count = live_bytes / kTypicalRowBytes;
    const uint64_t deletion_count = std::clamp(row_count / 2, kMinDeletionCount, kMaxDeletionCount);
    deletion_trigger_->SetWindowSize(2 * deletion_count);
    deletion_trigger_->SetDeletionTrigger(deletion_count);
  }

  std::unique_ptr<rocksdb::DB> database_;
  std::shared_ptr<DeletionTrigger> deletion_trigger_;
};

// The cache keeps the blocks of deleted files until others displace them. After a mass deletion
// none do, so it is emptied once it has far more bytes than the database.
class DeadBlockEraser final : public rocksdb::EventListener {
 public:
  explicit DeadBlockEraser(std::shared_ptr<rocksdb::Cache> cache) : cache_(std::move(cache)) {}

  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo&) override {
    uint64_t live_bytes = 0;
    if (database->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &live_bytes) &&
        cache_->GetUsage() > (2 * live_bytes) + kMiB) {
      cache_->EraseUnRefEntries();
    }
  }

 private:
  std::shared_ptr<rocksdb::Cache> cache_;
};

// RocksDB calls a collector for each key that a flush or a compaction writes.
class CpuYieldingCollector final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice&, const rocksdb::Slice&, rocksdb::EntryType,
                             rocksdb::SequenceNumber, uint64_t) override {
    YieldCpuPeriodically();
    return {};
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties*) override { return {}; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return "CpuYieldingCollector"; }
};

class CpuYieldingCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new CpuYieldingCollector;
  }
  const char* Name() const override { return "CpuYieldingCollectorFactory"; }
};

rocksdb::Options MakeOptions(size_t memory_budget_bytes) {
  const size_t write_buffer_bytes = std::clamp(memory_budget_bytes / 4, kMiB, 64 * kMiB);

  // Partitioned filters and block indexes in the cache bound the memory at any database size.
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(std::max(memory_budget_bytes / 2, kMiB),
                                           /*num_shard_bits=*/1);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(12));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.listeners.push_back(std::make_shared<DeadBlockEraser>(table.block_cache));
  options.env = &GetPageCacheAwareEnvironment();
  options.create_if_missing = true;
  options.write_buffer_size = write_buffer_bytes;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  // A transaction is sorted, so each insertion starts from the previous one of its IndexKey::table.
  options.memtable_insert_with_hint_prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(1));
  options.compression = rocksdb::kNoCompression;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = 32 * kMiB;
  options.target_file_size_base = 32 * kMiB;
  options.table_properties_collector_factories.push_back(
      std::make_shared<CpuYieldingCollectorFactory>());
  // Otherwise the fsync of a new file writes all of it at once, and delays the journal's flushes.
  options.bytes_per_sync = 256 * kKiB;
  // Otherwise GetIfCached could wait for another thread that is opening a table.
  options.max_open_files = -1;
  options.max_file_opening_threads = 1;
  options.skip_stats_update_on_db_open = true;
  options.avoid_flush_during_shutdown = true;
  // Preallocation would take tens of MiB of the host's disk per file.
  options.allow_fallocate = false;
  options.max_manifest_file_size = 4 * kMiB;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.max_log_file_size = kMiB;
  options.keep_log_file_num = 2;
  return options;
}

}  // namespace

Result<std::shared_ptr<Index>> OpenRocksDbIndex(const std::string& directory,
                                                size_t memory_budget_bytes) {
  rocksdb::Options options = MakeOptions(memory_budget_bytes);
  const auto deletion_trigger = rocksdb::NewCompactOnDeletionCollectorFactory(
      /*sliding_window_size=*/0, /*deletion_trigger=*/0);
  options.table_properties_collector_factories.push_back(deletion_trigger);
  rocksdb::DB* database = nullptr;
  TRY(ConvertStatus(rocksdb::DB::Open(options, directory, &database), directory));
  return std::make_shared<RocksDbIndex>(database, deletion_trigger);
}

}  // namespace wutong::store
