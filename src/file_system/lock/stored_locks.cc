#include "lock/stored_locks.h"

namespace wutong::lock {
namespace {

constexpr uint64_t kFirstIndex = uint64_t{1} << 20;
constexpr uint64_t kIndexCount = (uint64_t{1} << 24) - kFirstIndex;

BlockNumber GetStoredLocksNumber(GroupId group, Incarnation holder) {
  return MakeBlockNumber(group, kFirstIndex + holder % kIndexCount);
}

Task<> WriteBlock(block::BlockClient& block_client, Block block) {
  const BlockNumber number = block.range.first;
  if (const auto result = co_await block_client.Write({std::move(block)}); !result) {
    Log(LogLevel::kWarning, "cannot write stored locks in block {:#x}: {}", number,
        result.error().message);
  }
}

}  // namespace

std::optional<StoredLocks> DecodeStoredLocks(const Block& block) {
  const BlockNumber number = block.range.first;
  auto stored = DecodeTagged<StoredLocks>(block.data);
  if (!stored || number != GetStoredLocksNumber(GetGroupId(number), stored->holder)) {
    return std::nullopt;
  }
  return *std::move(stored);
}

Task<> StoreLocks(Mastership& mastership, block::BlockClient& block_client, Incarnation fenced,
                  std::vector<HeldLock> locks) {
  cluster::Membership& membership = mastership.membership;
  const size_t lock_count = locks.size();
  Buffer data = EncodeTagged(StoredLocks{fenced, std::move(locks)});
  if (data.size() > kMaxBlockSize) {
    Log(LogLevel::kWarning, "the {} locks of incarnation {} in group {} are too many to store",
        lock_count, fenced, mastership.group);
    co_return;
  }
  const Result<> persisted = co_await mastership.CallWithRetry(
      [&] { return mastership.block_server.PersistStaged(mastership.group); });
  if (!persisted || mastership.has_ended) co_return;
  co_await WriteBlock(block_client,
                      MakeBlock(GetStoredLocksNumber(mastership.group, fenced),
                                membership.GetVersionClock().IssueVersion(), std::move(data)));
}

Task<std::optional<std::vector<HeldLock>>> LoadStoredLocks(Mastership& mastership,
                                                           Incarnation fenced) {
  const auto block = co_await mastership.ReadBlock(GetStoredLocksNumber(mastership.group, fenced));
  if (!block || !block->IsPresent()) co_return std::nullopt;
  std::optional<StoredLocks> stored = DecodeStoredLocks(*block);
  if (!stored || stored->holder != fenced) co_return std::nullopt;
  co_return std::move(stored->locks);
}

Task<> DiscardStoredLocks(Mastership& mastership, block::BlockClient& block_client) {
  return WriteBlock(block_client,
                    MakeTombstone({MakeBlockNumber(mastership.group, kFirstIndex), kIndexCount},
                                  mastership.membership.GetVersionClock().IssueVersion()));
}

}  // namespace wutong::lock
