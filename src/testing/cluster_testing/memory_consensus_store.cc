#include "cluster_testing/memory_consensus_store.h"

#include "base/buffer.h"
#include "runtime/sync.h"

namespace wutong::cluster {
namespace {

constexpr Duration kRequestTimeout = 1s;

bool IsWithinLimits(const ConsensusTransaction& transaction) {
  size_t byte_count = 0;
  for (const auto& [key, value] : transaction.writes) {
    byte_count += key.size() + (value ? value->size() : 0);
  }
  return transaction.writes.size() <= 1000 && byte_count <= 4 * kMiB;
}

}  // namespace

Task<Result<std::vector<ConsensusEntry>>> MemoryConsensusStore::ReadPrefix(std::string prefix) {
  CO_TRY(co_await TransmitMessage());
  std::vector<ConsensusEntry> entries;
  for (auto entry = state_.entries.lower_bound(prefix);
       entry != state_.entries.end() && entry->first.starts_with(prefix); ++entry) {
    entries.push_back(entry->second);
  }
  CO_TRY(co_await TransmitMessage());
  co_return entries;
}

Task<Result<int64_t>> MemoryConsensusStore::Commit(ConsensusTransaction transaction) {
  CHECK(IsWithinLimits(transaction));
  CO_TRY(co_await TransmitMessage());
  const auto guard = state_.entries.find(transaction.guard_key);
  if ((guard == state_.entries.end() ? 0 : guard->second.revision) != transaction.guard_revision) {
    co_return MakeError(ErrorCode::kConflict, "key {} does not have revision {}",
                        transaction.guard_key, transaction.guard_revision);
  }
  const int64_t revision = ++state_.revision;
  for (auto& [key, value] : transaction.writes) {
    if (value) {
      state_.entries[key] = {key, std::move(*value), revision};
    } else {
      state_.entries.erase(key);
    }
  }
  CO_TRY(co_await TransmitMessage());
  co_return revision;
}

Task<Result<>> MemoryConsensusStore::TransmitMessage() {
  EventLoop& loop = co_await GetCurrentLoop();
  co_await Sleep(Duration(loop.GenerateRandom() % (max_latency_.count() / 2 + 1)));
  if (is_reachable_()) co_return {};
  co_await Sleep(kRequestTimeout);
  co_return MakeError(ErrorCode::kTimeout, "the consensus store has no quorum");
}

}  // namespace wutong::cluster
