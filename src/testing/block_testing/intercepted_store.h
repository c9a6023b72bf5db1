#pragma once

#include <functional>

#include "store/block_store.h"

namespace wutong::block {

// Forwards every call to another store. A test delays one by returning a suspending task from a
// hook.
class InterceptedStore : public store::BlockStore {
 public:
  struct Hooks {
    std::function<Task<>(BlockRange)> before_listing;
    std::function<Task<>(BlockNumber)> before_read;
    std::function<Task<>(BlockNumber)> before_write;  // With the first number of the write.
  };

  // `hooks` must outlive this object, and may change at any time.
  InterceptedStore(std::unique_ptr<store::BlockStore> store, const Hooks& hooks)
      : store_(std::move(store)), hooks_(hooks) {}

  Task<Result<store::SummaryPage>> ListSummariesSince(BlockRange range, uint32_t max_count,
                                                      Version first_version) override {
    if (hooks_.before_listing) co_await hooks_.before_listing(range);
    co_return co_await store_->ListSummariesSince(range, max_count, first_version);
  }
  Task<Result<Block>> ReadHiddenBlock(BlockNumber number) override {
    return store_->ReadHiddenBlock(number);
  }
  Task<Result<Block>> Read(BlockSlice slice) override {
    if (hooks_.before_read) co_await hooks_.before_read(slice.number);
    co_return co_await store_->Read(slice);
  }

  Task<Result<>> Write(std::vector<Block> blocks, store::StoreWriteOptions options) override {
    if (hooks_.before_write && !blocks.empty()) return WriteAfterHook(std::move(blocks), options);
    return store_->Write(std::move(blocks), options);
  }
  Task<Result<>> Drain() override { return store_->Drain(); }
  Task<Result<ScanPage>> Scan(ScanRequest request) override { return store_->Scan(request); }
  Task<Result<>> RefreshDigests() override { return store_->RefreshDigests(); }
  Task<Result<std::vector<store::RangeDigest>>> ListDigests(BlockRange parent) override {
    return store_->ListDigests(parent);
  }
  Task<Result<>> Prune(std::vector<store::BlockSummary> summaries) override {
    return store_->Prune(std::move(summaries));
  }
  Task<Result<>> RevertBlock(Block block, Version later_version) override {
    return store_->RevertBlock(std::move(block), later_version);
  }
  Task<Result<>> DropGroup(GroupId group) override { return store_->DropGroup(group); }
  std::vector<GroupId> ListGroups() const override { return store_->ListGroups(); }
  Task<Result<>> RaiseFloor(std::vector<GroupId> groups, Version floor) override {
    return store_->RaiseFloor(std::move(groups), floor);
  }
  Version GetFloor(GroupId group) const override { return store_->GetFloor(group); }
  store::DamagedRanges ListDamagedRanges(GroupId group) const override {
    return store_->ListDamagedRanges(group);
  }
  Task<Result<>> MarkDamaged(store::DamagedRange damaged) override {
    return store_->MarkDamaged(damaged);
  }
  Task<Result<>> MarkRepaired(store::DamagedRanges repaired, uint64_t lost_page_count) override {
    return store_->MarkRepaired(std::move(repaired), lost_page_count);
  }
  Task<Result<>> RetryLostNodes(GroupId group) override { return store_->RetryLostNodes(group); }
  Task<Result<>> AbandonLostNodes(GroupId group) override {
    return store_->AbandonLostNodes(group);
  }
  std::vector<BlockNumber> ListPlaceholders(GroupId group) const override {
    return store_->ListPlaceholders(group);
  }
  uint64_t GetLostPageCount() const override { return store_->GetLostPageCount(); }
  Task<Result<store::IndexVerification>> VerifyIndex(BlockRange range) override {
    return store_->VerifyIndex(range);
  }
  std::set<BlockNumber> ListUnreadableBlocks() const override {
    return store_->ListUnreadableBlocks();
  }
  Task<uint64_t> WaitForDamage(uint64_t known_count) override {
    return store_->WaitForDamage(known_count);
  }
  std::vector<std::pair<GroupId, uint64_t>> ListGroupUsage() const override {
    return store_->ListGroupUsage();
  }
  std::optional<Error> GetFailure() const override { return store_->GetFailure(); }
  uint64_t GetDiskId() const override { return store_->GetDiskId(); }
  uint64_t GetWriteCounter() const override { return store_->GetWriteCounter(); }
  Task<Result<>> RaiseWriteCounter(uint64_t minimum) override {
    return store_->RaiseWriteCounter(minimum);
  }
  store::StoreUsage GetUsage() const override { return store_->GetUsage(); }
  bool IsMakingProgress() const override { return store_->IsMakingProgress(); }
  Duration GetWriteLatency() const override { return store_->GetWriteLatency(); }

 private:
  Task<Result<>> WriteAfterHook(std::vector<Block> blocks, store::StoreWriteOptions options) {
    co_await hooks_.before_write(blocks.front().range.first);
    co_return co_await store_->Write(std::move(blocks), options);
  }

  std::unique_ptr<store::BlockStore> store_;
  const Hooks& hooks_;
};

}  // namespace wutong::block
