// Runs seeded random changes, crashes and single-sector faults against an index of several levels
// that exceeds its cache, and compares it with a map.
#include <map>
#include <random>

#include "sim_runtime/test_settings.h"
#include "store/store_test_fixture.h"

namespace wutong::store {
namespace {

constexpr GroupId kGroupCount = 3;

class TreeModelTest : public StoreTest {
 protected:
  struct State {
    Version version = 0;
    uint32_t size = 0;
    friend bool operator==(const State&, const State&) = default;
  };
  using Model = std::map<BlockNumber, State>;

  uint64_t GenerateBelow(uint64_t limit) { return random_() % limit; }

  BlockNumber GenerateNumber() {
    const uint64_t index = GenerateBelow(4) << 38 | GenerateBelow(1 << (10 + GenerateBelow(14)));
    return MakeBlockNumber(GenerateBelow(kGroupCount), index);
  }

  // Writes consecutive or scattered numbers, as blocks or as tombstones.
  void WriteBatch() {
    const bool is_consecutive = GenerateBelow(2) == 0;
    const uint32_t max_size = std::array{0, 0, 20, 20, 200, 512, 520}[GenerateBelow(7)];
    std::vector<Block> blocks;
    BlockNumber number = GenerateNumber();
    for (uint64_t count = 1 + GenerateBelow(400); count > 0; --count) {
      number = is_consecutive ? number + 1 : GenerateNumber();
      if (const auto next = model_.lower_bound(number); max_size == 0 && next != model_.end()) {
        number = next->first;
      }
      const State state{++version_, max_size == 0 ? 0 : 1 + uint32_t(GenerateBelow(max_size))};
      model_[number] = state;
      blocks.push_back(state.size == 0 ? MakeTombstone({number, 1}, state.version)
                                       : MakeFilledBlock(number, state.version, state.size));
    }
    ASSERT_TRUE(Run(store_->Write(std::move(blocks), {})));
  }

  void DiscardRange() {
    const BlockRange range{GenerateNumber(), 2 + GenerateBelow(1 << GenerateBelow(24))};
    std::erase_if(model_, [&](const auto& entry) { return range.Contains(entry.first); });
    ASSERT_TRUE(Write(MakeTombstone(range, ++version_)));
  }

  void ExpireTombstones() {
    std::erase_if(model_, [](const auto& entry) { return entry.second.size == 0; });
    ASSERT_TRUE(Run(store_->RaiseFloor({0, 1, 2}, ++version_)));
  }

  void CrashDuringCheckpoint() {
    simulator_.TryRunTask(machine_, store_->RefreshDigests(), GenerateBelow(8000) * 1us);
    ASSERT_TRUE(Restart());
  }

  // Damages a page that has a copy. A restart and a verification must replace it.
  void DamageOneCopy() {
    Checkpoint();
    std::map<std::string_view, std::vector<uint64_t>> offsets_by_contents;
    const auto image = disk_->CopyImage();
    for (const uint64_t offset : disk_->ListPageOffsets()) {
      const std::string_view page(image.at(offset / kPageSize)->data(), kPageSize);
      // MakeFilledBlock repeats itself, and uses no zero byte.
      if (page.find('\0') <= kMaxInlineSize) offsets_by_contents[page].push_back(offset);
    }
    std::erase_if(offsets_by_contents, [](const auto& entry) { return entry.second.size() < 2; });
    const std::vector<uint64_t>& offsets =
        std::next(offsets_by_contents.begin(), GenerateBelow(offsets_by_contents.size()))->second;
    const uint64_t offset = offsets[GenerateBelow(offsets.size())];
    GenerateBelow(2) == 0 ? disk_->FlipBit(offset + GenerateBelow(40))
                          : disk_->SetUnreadable(offset);
    ++fault_count_;
    ASSERT_TRUE(Restart());
    for (GroupId group = 0; group < kGroupCount; ++group) VerifyIndex(GetGroupRange(group));
  }

  void ExpectDigests(BlockRange parent) {
    const uint64_t child_size = parent.count >> kDigestFanoutBitCount;
    std::map<BlockNumber, uint64_t> expected;
    for (auto entry = model_.lower_bound(parent.first);
         entry != model_.end() && parent.Contains(entry->first); ++entry) {
      expected[entry->first / child_size * child_size] ^=
          ComputeDigestTerm({entry->first, 1}, entry->second.version);
    }
    std::map<BlockNumber, uint64_t> actual;
    const std::vector<RangeDigest> children = Run(store_->ListDigests(parent)).value();
    for (const RangeDigest& child : children) actual[child.range.first] = child.digest;
    ASSERT_TRUE(actual == expected) << "first=" << parent.first << " count=" << parent.count;
    if (child_size > 1 << kDigestLeafBitCount && !children.empty()) {
      ExpectDigests(children[GenerateBelow(children.size())].range);
    }
  }

  void ExpectModel() {
    ExpireTombstones();
    Checkpoint();
    Model actual;
    for (GroupId group = 0; group < kGroupCount; ++group) {
      for (ScanRequest request{GetGroupRange(group)}; request.range.count > 0;) {
        const ScanPage page = Run(store_->Scan(request)).value();
        for (const auto& [range, version, data, checksums] : page.blocks) {
          actual[range.first] = {version, static_cast<uint32_t>(data.size())};
          ASSERT_TRUE(data == MakeFilledBlock(range.first, version, data.size()).data);
        }
        request.range = page.remainder;
      }
      ExpectDigests(GetGroupRange(group));
    }
    ASSERT_TRUE(actual == model_) << actual.size() << " blocks, expected " << model_.size();
    for (int count = 0; count < 100; ++count) {
      const BlockNumber number = GenerateNumber();
      EXPECT_EQ(Read(number).version, model_.contains(number) ? model_[number].version : 0);
    }
    uint64_t expected_bytes = kFixedBytes;
    for (const auto& [group, byte_count] : store_->ListGroupUsage()) expected_bytes += byte_count;
    // An unreadable page stays in use.
    EXPECT_LE(store_->GetUsage().used_bytes - expected_bytes, fault_count_ * kPageSize);
    EXPECT_EQ(store_->GetLostPageCount(), 0);
  }

  std::mt19937_64 random_;
  Model model_;
  Version version_ = 0;
  uint64_t fault_count_ = 0;
};

TEST_F(TreeModelTest, MatchesModelAcrossCrashesAndDamage) {
  options_.index_cache_bytes = 256 * kKiB;
  const uint64_t seed_count =
      sim_runtime::GetEnvironmentNumber("WUTONG_STORE_SEED_COUNT", 100) / 10;
  for (uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    random_.seed(seed);
    model_.clear();
    fault_count_ = 0;
    disk_->RestoreImage({});
    ReplaceDisk(seed % 2 == 0 ? 48 * kMiB : 128 * kMiB);
    ASSERT_TRUE(Restart());
    for (int step = 0; step < 300 && !HasFailure(); ++step) {
      WriteBatch();
      const uint64_t choice = GenerateBelow(100);
      if (choice < 8) DiscardRange();
      if (choice % 16 == 0) ExpireTombstones();
      if (choice % 5 == 0) CrashDuringCheckpoint();
      if (choice == 97 || choice == 98) DamageOneCopy();
      if (choice == 99) ExpectModel();
    }
    ExpectModel();
  }
}

}  // namespace
}  // namespace wutong::store
