#include <memory>

#include "store/index.h"

namespace wutong::store {
namespace {

class MemoryIndex final : public Index {
 public:
  explicit MemoryIndex(std::shared_ptr<MemoryIndexState> state)
      : state_(std::move(state)), open_count_(++state_->open_count) {}

  std::optional<Buffer> GetIfCached(IndexKey key) override {
    if (++lookup_count_ % kCacheMissInterval == 0 || !CheckOpen()) return std::nullopt;
    return *Get(key);
  }

  Result<Buffer> Get(IndexKey key) override {
    TRY(CheckOpen());
    if (const auto row = unsynced_.find(key); row != unsynced_.end()) return row->second;
    const auto row = state_->rows.find(key);
    return row == state_->rows.end() ? Buffer() : row->second;
  }

  Result<IndexPage> Scan(IndexKey first, IndexKey last, size_t max_row_count) override {
    TRY(CheckOpen());
    IndexPage page;
    auto synced = state_->rows.lower_bound(first);
    auto unsynced = unsynced_.lower_bound(first);
    // Deleted keys count against the limit, so that callers meet short pages.
    for (size_t count = 0; synced != state_->rows.end() || unsynced != unsynced_.end(); ++count) {
      const bool is_synced = unsynced == unsynced_.end() ||
                             (synced != state_->rows.end() && synced->first < unsynced->first);
      const auto& [key, value] = is_synced ? *synced : *unsynced++;
      if (synced != state_->rows.end() && synced->first == key) ++synced;
      if (key > last) break;
      if (count == max_row_count) {
        page.resume_key = key;
        break;
      }
      if (!value.empty()) page.rows.emplace_back(key, value);
    }
    return page;
  }

  Result<> Apply(const IndexChanges& changes) override {
    TRY(CheckOpen());
    for (const auto& [key, value] : changes) unsynced_[key] = value;
    return ++apply_count_ % kImplicitSyncInterval == 0 ? Sync() : Result<>();
  }

  Result<> Sync() override {
    TRY(CheckOpen());
    for (auto& [key, value] : unsynced_) {
      if (value.empty()) {
        state_->rows.erase(key);
      } else {
        state_->rows[key] = std::move(value);
      }
    }
    unsynced_.clear();
    return {};
  }

  void ProbeDevice() override {}

 private:
  // Like RocksDB, this index sometimes misses its cache and sometimes flushes unasked.
  static constexpr uint64_t kCacheMissInterval = 16;
  static constexpr uint64_t kImplicitSyncInterval = 5;

  Result<> CheckOpen() const {
    if (open_count_ == state_->open_count) return {};
    return MakeError(ErrorCode::kIo, "the memory index has been opened again");
  }

  std::shared_ptr<MemoryIndexState> state_;
  uint64_t open_count_;
  IndexChanges unsynced_;
  uint64_t lookup_count_ = 0;
  uint64_t apply_count_ = 0;
};

}  // namespace

std::shared_ptr<Index> OpenMemoryIndex(std::shared_ptr<MemoryIndexState> state) {
  return std::make_shared<MemoryIndex>(std::move(state));
}

}  // namespace wutong::store
