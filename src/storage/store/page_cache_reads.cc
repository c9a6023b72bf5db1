#include "store/page_cache_reads.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>
#include <unistd.h>

#include <utility>

namespace wutong::store {
namespace {

enum class ReadMode : uint8_t { kBlocking, kNonblocking, kFailed };

thread_local ReadMode read_mode = ReadMode::kBlocking;

rocksdb::IOStatus FailRead() {
  read_mode = ReadMode::kFailed;
  return rocksdb::IOStatus::IOError("the read would wait for the disk");
}

class TableFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  // RocksDB does not expose its descriptor. Without this one, every nonblocking read fails.
  TableFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, const std::string& path)
      : FSRandomAccessFileOwnerWrapper(std::move(file)),
        descriptor_(open(path.c_str(), O_RDONLY | O_NOATIME | O_CLOEXEC)) {
    if (descriptor_ >= 0) posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
  }
  TableFile(const TableFile&) = delete;
  ~TableFile() override {
    if (descriptor_ >= 0) close(descriptor_);
  }

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* context) const override {
    if (read_mode == ReadMode::kBlocking) {
      return target()->Read(offset, size, options, result, scratch, context);
    }
    const iovec segment{scratch, size};
    if (read_mode == ReadMode::kFailed ||
        std::cmp_not_equal(preadv2(descriptor_, &segment, 1, offset, RWF_NOWAIT), size)) {
      return FailRead();
    }
    *result = {scratch, size};
    return rocksdb::IOStatus::OK();
  }

 private:
  int descriptor_;
};

class PageCacheAwareFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  PageCacheAwareFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "PageCacheAwareFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    if (read_mode != ReadMode::kBlocking) return FailRead();
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<TableFile>(std::move(*file), path);
    return status;
  }
};

}  // namespace

rocksdb::Env& GetPageCacheAwareEnvironment() {
  // Never destroyed, like the default environment, because background threads use it.
  static rocksdb::Env* const kEnvironment =
      rocksdb::NewCompositeEnv(std::make_shared<PageCacheAwareFileSystem>()).release();
  return *kEnvironment;
}

bool RunWithoutDiskReads(const std::function<void()>& function) {
  read_mode = ReadMode::kNonblocking;
  function();
  return std::exchange(read_mode, ReadMode::kBlocking) != ReadMode::kFailed;
}

}  // namespace wutong::store
