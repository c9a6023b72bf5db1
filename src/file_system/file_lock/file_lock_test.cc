#include "file_lock/file_lock.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace wutong::file_lock {
namespace {

constexpr uint64_t kByteCount = 12;
constexpr uint64_t kOwnerCount = 3;
using ByteTypes = std::array<std::array<FileLockType, kByteCount>, kOwnerCount>;

ByteTypes ExpandLocks(const std::vector<FileLock>& locks) {
  ByteTypes types{};
  for (const FileLock& lock : locks) {
    for (uint64_t offset = lock.range.first; offset <= lock.range.last; ++offset) {
      EXPECT_EQ(std::exchange(types[lock.owner][offset], lock.range.type), FileLockType::kUnlocked);
    }
  }
  return types;
}

TEST(LockListTest, AgreesWithPerByteModel) {
  std::mt19937_64 random(1);
  std::vector<FileLock> locks;
  ByteTypes expected{};
  for (int step = 0; step < 20000; ++step) {
    const uint64_t first = random() % kByteCount;
    const auto type = static_cast<FileLockType>(random() % 3);
    const FileLock request{{type, first, first + (random() % (kByteCount - first))},
                           random() % kOwnerCount,
                           random() % 2};
    bool has_conflict = false;
    bool is_weaker = false;
    for (uint64_t offset = first; offset <= request.range.last; ++offset) {
      is_weaker |= expected[request.owner][offset] > type;
      for (uint64_t owner = 0; owner < kOwnerCount; ++owner) {
        const auto [weak, strong] = std::minmax(expected[owner][offset], type);
        has_conflict |= owner != request.owner && weak != FileLockType::kUnlocked &&
                        strong == FileLockType::kExclusive;
      }
    }
    ASSERT_EQ(WeakensLock(locks, request), is_weaker);
    if (type != FileLockType::kUnlocked) {
      ASSERT_EQ(FindConflict(locks, request) != nullptr, has_conflict);
    }
    if (has_conflict) continue;
    ApplyLock(locks, request);
    std::fill_n(&expected[request.owner][first], request.range.last - first + 1, type);
    ASSERT_EQ(ExpandLocks(locks), expected);
  }
}

TEST(LockListTest, JoinsAdjacentLocksUpToTheLastOffset) {
  std::vector<FileLock> locks;
  ApplyLock(locks, {{FileLockType::kShared, 0, 9}});
  ApplyLock(locks, {{FileLockType::kShared, 20}});
  ApplyLock(locks, {{FileLockType::kShared, 10, 19}});
  EXPECT_EQ(locks, std::vector{FileLock{{FileLockType::kShared}}});
}

}  // namespace
}  // namespace wutong::file_lock
