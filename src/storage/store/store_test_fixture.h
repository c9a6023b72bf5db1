// A store on a simulated disk, for this layer's tests.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim_runtime/simulator.h"
#include "store/format.h"
#include "store/open_store.h"

namespace wutong::store {

// Both copies of the manifest, the region table and the bitmap of a disk with one region.
inline constexpr uint64_t kFixedBytes = 3 * kPageCopyCount * kPageSize;
inline constexpr uint64_t kNodeBytes = kPageCopyCount * kPageSize;
inline constexpr BlockRange kGroup = GetGroupRange(0);

inline Block MakeFilledBlock(BlockNumber number, Version version, size_t size) {
  std::string bytes(size, 0);
  for (size_t i = 0; i < size; ++i) bytes[i] = static_cast<char>(1 + (number + version + i) % 251);
  return MakeBlock(number, version, Buffer::CopyFrom(bytes));
}

class StoreTest : public ::testing::Test {
 protected:
  StoreTest() { SetLogLevel(LogLevel::kOff); }
  ~StoreTest() override { machine_.Kill(); }

  template <typename T>
  T Run(Task<T> task) {
    return simulator_.RunTask(machine_, std::move(task));
  }

  Result<> Restart() {
    machine_.LosePower();
    store_ = &machine_.Adopt(TRY(Run(OpenBlockStore(machine_, *disk_, options_))));
    return {};
  }

  void SetUp() override { ASSERT_TRUE(Restart()); }

  void ReplaceDisk(uint64_t size) { disk_ = &machine_.AddDisk(size); }

  void ExpectRefusal(ErrorCode code, const std::string& message) {
    machine_.LosePower();
    const uint64_t write_count = disk_->GetStatistics().write_count;
    const Result<> result = Restart();
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, code);
    EXPECT_THAT(result.error().message, testing::HasSubstr(message));
    EXPECT_EQ(disk_->GetStatistics().write_count, write_count);
  }

  Result<> Write(Block block, StoreWriteOptions options = {}) {
    return Run(store_->Write({std::move(block)}, options));
  }
  Block Read(BlockNumber number) { return Run(store_->Read({number})).value(); }
  void Checkpoint() { ASSERT_TRUE(Run(store_->RefreshDigests())); }
  int64_t GetMetric(const std::string& name) { return machine_.GetMetrics().GetValue(name); }
  uint64_t GetDataOffset() const { return kJournalOffset + options_.journal_bytes; }

  std::vector<BlockSummary> ListSummaries(BlockRange range = kGroup) {
    return Run(store_->ListSummaries(range, 1000)).value().summaries;
  }

  // Returns once the store has replaced the damaged copies.
  void VerifyIndex(BlockRange range) {
    while (range.count > 0) range = Run(store_->VerifyIndex(range)).value().remainder;
    simulator_.RunFor(5s);
  }

  // The offsets of `bytes` in the data pages, ascending.
  std::vector<uint64_t> FindInDataPages(std::string_view bytes) const {
    std::vector<uint64_t> offsets;
    for (const auto& [page_index, page] : disk_->CopyImage()) {
      const size_t offset = std::string_view(page->data(), kPageSize).find(bytes);
      if (page_index * kPageSize >= GetDataOffset() && offset != std::string_view::npos) {
        offsets.push_back(page_index * kPageSize + offset);
      }
    }
    std::ranges::sort(offsets);
    return offsets;
  }

  // Writes blocks from `first` until the disk is full, and returns their count.
  uint64_t FillDisk(BlockNumber first, size_t size, bool is_file_data) {
    for (uint64_t count = 0;; ++count) {
      const Result<> result =
          Write(MakeFilledBlock(first + count, 1, size), {.is_file_data = is_file_data});
      if (result) continue;
      EXPECT_EQ(result.error().code, ErrorCode::kNoSpace);
      return count;
    }
  }

  sim_runtime::Simulator simulator_;
  sim_runtime::SimulatedMachine& machine_ = simulator_.AddMachine();
  sim_runtime::SimulatedDisk* disk_ = &machine_.AddDisk(16 * kMiB);
  StoreOptions options_{.cluster_id = 7, .memory_budget_bytes = kMiB, .journal_bytes = kMiB};
  BlockStore* store_ = nullptr;
};

}  // namespace wutong::store
