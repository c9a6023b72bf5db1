// No damage to a disk may reach an assertion, or make a store return contents that nobody wrote.
#include <random>

#include "sim_runtime/test_settings.h"
#include "store/store_test_fixture.h"

namespace wutong::store {
namespace {

class RandomDamageTest : public StoreTest {
 protected:
  void DamagePages() {
    for (const uint64_t offset : disk_->ListPageOffsets()) {
      if (random_() % 100 >= damage_percent_) continue;
      if (random_() % 2 == 0) {
        disk_->FlipBit(offset + (random_() % 64));
      } else {
        disk_->SetUnreadable(offset, 1, static_cast<sim_runtime::SectorFault>(random_() % 2));
      }
    }
  }

  static Block MakeExpectedBlock(BlockNumber number, Version version) {
    constexpr std::array<size_t, 5> kSizes{20, 400, 500, 5000, 60'000};
    return MakeFilledBlock(number, version, kSizes[(number + version) % kSizes.size()]);
  }

  // Any call may fail. Returns whether the store is still open.
  bool RunRandomStep() {
    const GroupId group = random_() % 2;
    const BlockRange range{MakeBlockNumber(group, random_() % 600), 1 + (random_() % 40)};
    ++version_;
    switch (random_() % 16) {
      case 0:
        DamagePages();
        break;
      case 1:
        return Restart().has_value();
      case 2:
        std::ignore = Write(MakeTombstone(range, version_));
        break;
      case 3:
        std::ignore = Run(store_->RaiseFloor({group}, version_));
        break;
      case 4:
        std::ignore = Run(store_->RefreshDigests());
        break;
      case 5:
        std::ignore = Run(store_->VerifyIndex(GetGroupRange(group)));
        break;
      case 6:
        std::ignore =
            Run(store_->MarkRepaired(store_->ListDamagedRanges(group), store_->GetLostPageCount()));
        break;
      case 7:
        if (random_() % 4 == 0) std::ignore = Run(store_->DropGroup(group));
        break;
      case 8:
        if (auto page = Run(store_->ListSummaries(range, 100))) {
          std::ignore = Run(store_->Prune(page->summaries));
        }
        break;
      default:
        ReadAndWriteBlocks(range);
    }
    return true;
  }

  void ReadAndWriteBlocks(BlockRange range) {
    for (BlockNumber number = range.first; number < range.GetEnd(); ++number) {
      if (const Result<Block> block = Run(store_->Read({number})); block && block->IsPresent()) {
        EXPECT_TRUE(block->data == MakeExpectedBlock(number, block->version).data);
      }
      std::ignore = Write(MakeExpectedBlock(number, version_));
    }
  }

  std::mt19937_64 random_;
  uint64_t damage_percent_ = 0;
  Version version_ = 0;
};

TEST_F(RandomDamageTest, ReachesNoAssertion) {
  for (uint64_t seed = sim_runtime::GetEnvironmentNumber("WUTONG_SEED_COUNT", 30); seed > 0;
       --seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    random_.seed(seed);
    damage_percent_ = 1 + (seed % 30);
    options_.index_cache_bytes = 64 * kKiB;
    options_.memory_budget_bytes = seed % 3 == 0 ? 64 * kKiB : kMiB;
    options_.may_stamp_batches = [seed] { return seed % 4 < 2; };
    ReplaceDisk(seed % 2 == 0 ? 8 * kMiB : 400 * kMiB);
    ASSERT_TRUE(Restart());
    for (int step = 0; step < 200; ++step) {
      if (!RunRandomStep()) break;
    }
    machine_.LosePower();
    disk_->RestoreImage({});
  }
}

}  // namespace
}  // namespace wutong::store
