#include "block/scrubber.h"

#include "block/scrub_position.h"
#include "block/store_access.h"
#include "runtime/combinators.h"

namespace wutong::block {
namespace {

// One bad sector is rarely alone, so damage starts the next pass after this time.
constexpr Duration kPauseAfterDamage = 30s;
// Lets a returning disk resync first.
constexpr Duration kPauseBeforeResumption = 1min;
constexpr Duration kSaveInterval = 1min;

Task<> WaitForNewDamage(store::BlockStore& store, uint64_t known_count) {
  co_await store.WaitForDamage(known_count);
  co_await Sleep(kPauseAfterDamage);
}

// One pass over the complete replicas of a disk, in the order of their block numbers.
class ScrubPass {
 public:
  ScrubPass(ServerContext& server, size_t bytes_per_second, ScrubPosition position)
      : server_(server),
        bytes_per_second_(bytes_per_second),
        position_(position),
        saved_position_(position),
        next_save_time_(server.membership.GetLoop().GetTime() + kSaveInterval) {}

  Task<> Run() {
    for (size_t group = GetGroupId(position_.next_number);
         group < server_.membership.GetMap().groups.size(); ++group) {
      if (const Result<> result = co_await ScrubGroup(group); !result) {
        Log(LogLevel::kError, "scrub of group {} failed: {}", group, result.error().message);
      }
      position_ = {GetGroupRange(group).GetEnd()};
    }
    if (saved_position_ != ScrubPosition{}) co_await SaveScrubPosition(server_, {});
    ++server_.GetMetric("scrub_passes_total");
  }

 private:
  bool IsCompleteHere(GroupId group) const {
    const cluster::Replica* replica = FindReplica(server_.membership.GetMap(), group, server_.disk);
    return replica != nullptr && replica->is_complete;
  }

  Task<Result<>> ScrubGroup(GroupId group) {
    if (!IsCompleteHere(group)) co_return {};
    if (!position_.is_index_verified) {
      CO_TRY(co_await ScrubIndex(group));
      position_ = {GetGroupRange(group).first, /*is_index_verified=*/true};
    }
    for (BlockRange range = GetGroupRange(group).GetSuffix(position_.next_number);
         range.count > 0;) {
      store::SummaryPage page = CO_TRY(co_await server_.store.ListSummaries(range, 1024));
      range = page.remainder;
      std::erase_if(page.summaries,
                    [](const store::BlockSummary& summary) { return summary.size == 0; });
      for (std::span<const store::BlockSummary> blocks = page.summaries; !blocks.empty();) {
        if (!IsCompleteHere(group)) co_return {};
        const auto batch = TakeBatch(blocks, kMaxBlockSize);
        blocks = blocks.subspan(batch.size());
        std::vector<store::BlockSummary> summaries(batch.begin(), batch.end());
        const size_t byte_count = co_await ScrubBlocks(std::move(summaries));
        co_await RecordProgress(batch.back().range.first, byte_count);
      }
    }
    co_return {};
  }

  Task<Result<>> ScrubIndex(GroupId group) {
    constexpr size_t kTypicalBytes = 64 * kKiB;
    for (BlockRange range = GetGroupRange(group).GetSuffix(position_.next_number);
         range.count > 0;) {
      const store::IndexVerification verification = CO_TRY(
          co_await server_.throttle->RunRequest(server_.store.VerifyIndex(range), kTypicalBytes));
      co_await RecordProgress(range.first, verification.read_bytes);
      range = verification.remainder;
    }
    co_return {};
  }

  // Returns the bytes that it has read.
  Task<size_t> ScrubBlocks(std::vector<store::BlockSummary> blocks) {
    const auto results = co_await ReadInBackground(server_.store, *server_.throttle, blocks);
    size_t byte_count = 0;
    for (size_t i = 0; i < blocks.size(); ++i) {
      byte_count += GetTransferBytes(blocks[i].size);
      if (!IsCorrupt(results[i])) continue;
      if (const Result<> repair = co_await server_.replicas.RepairBlock(blocks[i].range.first);
          !repair) {
        Log(LogLevel::kError, "scrub: {}", repair.error().message);
      }
    }
    co_return byte_count;
  }

  // Everything before `number` has been verified. Also keeps the rate.
  Task<> RecordProgress(BlockNumber number, size_t byte_count) {
    position_.next_number = number;
    server_.GetMetric("scrub_bytes_total") += byte_count;
    if (const TimePoint now = server_.membership.GetLoop().GetTime(); now >= next_save_time_) {
      next_save_time_ = now + kSaveInterval;
      saved_position_ = position_;
      co_await SaveScrubPosition(server_, position_);
    }
    co_await Sleep(Duration(1s) * byte_count / bytes_per_second_);
  }

  ServerContext& server_;
  size_t bytes_per_second_;
  ScrubPosition position_;
  ScrubPosition saved_position_;
  TimePoint next_save_time_;
};

}  // namespace

Task<> RunScrubber(ServerContext& server, BlockServerOptions options) {
  if (const ScrubPosition position = co_await LoadScrubPosition(server.store);
      position != ScrubPosition{}) {
    co_await Sleep(kPauseBeforeResumption);
    ScrubPass pass(server, options.scrub_bytes_per_second, position);
    co_await pass.Run();
  }
  // Earlier damage counts as new: the end of the disk's last service may have cancelled its pass.
  for (uint64_t damage_count = 0;;) {
    co_await RunWithTimeout(WaitForNewDamage(server.store, damage_count), options.scrub_pause);
    ScrubPass pass(server, options.scrub_bytes_per_second, {});
    co_await pass.Run();
    damage_count = (co_await RunWithTimeout(server.store.WaitForDamage(0), 0ns)).value_or(0);
  }
}

}  // namespace wutong::block
