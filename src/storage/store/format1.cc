#include "store/format1.h"

#include <rocksdb/db.h>
#include <rocksdb/table.h>

#include <boost/endian/conversion.hpp>
#include <mutex>

namespace wutong::store {
namespace {

// A key is the table and two big-endian integers, of which the first is 0 in the tables read here.
constexpr size_t kPrefixSize = 1 + sizeof(uint64_t);
constexpr size_t kKeySize = kPrefixSize + sizeof(uint64_t);

std::string EncodeKey(uint8_t table, uint64_t key) {
  std::string bytes(kKeySize, 0);
  bytes[0] = static_cast<char>(table);
  StoreFixed(&bytes[kPrefixSize], boost::endian::native_to_big(key));
  return bytes;
}

class RocksDbIndex final : public Format1Index {
 public:
  explicit RocksDbIndex(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Result<Rows> ListRows(format1::Table table, uint64_t first_key, size_t max_row_count) override {
    const std::scoped_lock lock(mutex_);
    std::error_code error;
    if (!std::filesystem::exists(directory_ / "CURRENT", error) && !error) {
      std::filesystem::remove_all(GetDeletionPath(), error);
      return Rows();
    }
    if (!database_) TRY(OpenDatabase());
    const std::string end_key = EncodeKey(std::to_underlying(table) + 1, 0);
    const rocksdb::Slice upper_bound(end_key);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    Rows rows;
    for (iterator->Seek(EncodeKey(std::to_underlying(table), first_key));
         iterator->Valid() && rows.size() < max_row_count; iterator->Next()) {
      if (iterator->key().size() != kKeySize)
        TRY(ConvertStatus(rocksdb::Status::Corruption("key")));
      rows.emplace_back(
          boost::endian::big_to_native(LoadFixed<uint64_t>(iterator->key().data() + kPrefixSize)),
          Buffer::CopyFrom(iterator->value().ToStringView()));
    }
    TRY(ConvertStatus(iterator->status()));
    return rows;
  }

  Result<> Delete() override {
    const std::scoped_lock lock(mutex_);
    database_.reset();
    // After a crash, the new name shows that the remaining files belong to no disk.
    std::error_code error;
    std::filesystem::rename(directory_, GetDeletionPath(), error);
    if (!error) std::filesystem::remove_all(GetDeletionPath(), error);
    return ConvertStatus(error ? rocksdb::Status::IOError(error.message()) : rocksdb::Status());
  }

 private:
  std::filesystem::path GetDeletionPath() const { return directory_.string() + ".migrated"; }

  Result<> OpenDatabase() {
    // Its files hold the contents of small files, and every user may read them.
    std::error_code error;
    std::filesystem::permissions(directory_, std::filesystem::perms::owner_all, error);
    rocksdb::BlockBasedTableOptions table;
    table.cache_index_and_filter_blocks = true;  // Bounds the memory.
    rocksdb::Options options;
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    options.max_file_opening_threads = 1;
    rocksdb::DB* database = nullptr;
    TRY(ConvertStatus(rocksdb::DB::OpenForReadOnly(options, directory_, &database)));
    database_.reset(database);
    return {};
  }

  Result<> ConvertStatus(const rocksdb::Status& status) const {
    if (status.ok()) return {};
    return MakeError(status.IsCorruption() ? ErrorCode::kCorrupt : ErrorCode::kIo,
                     "the format-1 index in {:?} failed: {}", directory_.string(),
                     status.ToString());
  }

  std::filesystem::path directory_;
  std::mutex mutex_;
  std::unique_ptr<rocksdb::DB> database_;
};

}  // namespace

std::shared_ptr<Format1Index> MakeFormat1Index(std::filesystem::path directory) {
  return std::make_shared<RocksDbIndex>(std::move(directory));
}

}  // namespace wutong::store
