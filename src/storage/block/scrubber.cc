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
constexpr Duration kVerificationRetryInterval = 10s;

bool HasCompleteReplica(const ServerContext& server, GroupId group) {
  const cluster::Replica* replica = FindReplica(server.membership.GetMap(), group, server.disk);
  return replica != nullptr && replica->is_complete;
}

bool NeedsVerification(const ServerContext& server, GroupId group) {
  const cluster::ClusterMap& map = server.membership.GetMap();
  return map.groups[group].assigned_disks.size() > map.replica_count &&
         HasCompleteReplica(server, group);
}

bool IsHealthy(const ServerContext& server, GroupId group) {
  return server.membership.GetMap().IsHealthy(group);
}

// On an incomplete replica, only the resync refills the range of a lost index leaf.
bool AwaitsResync(const ServerContext& server, BlockNumber number) {
  const GroupId group = GetGroupId(number);
  return !HasCompleteReplica(server, group) &&
         std::ranges::any_of(
             server.store.ListDamagedRanges(group),
             [number](const store::DamagedRange& item) { return item.range.Contains(number); });
}

// Whether a repair can ask every assigned disk for its copy.
bool AreAssignedDisksOnline(const cluster::ClusterMap& map, GroupId group) {
  return std::ranges::all_of(map.groups[group].assigned_disks,
                             [&map](cluster::DiskId disk) { return map.IsOnline(disk); });
}

Task<> WaitForNewDamage(store::BlockStore& store, uint64_t known_count) {
  co_await store.WaitForDamage(known_count);
  co_await Sleep(kPauseAfterDamage);
}

// One pass over the replicas of a disk, in the order of their block numbers. Without
// `bytes_per_second` it is a verification, which has no rate limit and saves no position.
class ScrubPass {
 public:
  using GroupFilter = bool (*)(const ServerContext&, GroupId);

  // A group is scrubbed only while `is_scrubbed` accepts it.
  ScrubPass(ServerContext& server, GroupFilter is_scrubbed,
            std::optional<size_t> bytes_per_second = std::nullopt, ScrubPosition position = {})
      : server_(server),
        is_scrubbed_(is_scrubbed),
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

  // Returns whether the replica has each block of `group` that has a valid copy on any disk.
  Task<bool> VerifyGroup(GroupId group) {
    position_ = {GetGroupRange(group).first};
    const Result<> result = co_await ScrubGroup(group);
    co_return result && !may_lack_valid_block_ && IsScrubbed(group);
  }

 private:
  bool IsScrubbed(GroupId group) const { return is_scrubbed_(server_, group); }

  Task<Result<>> ScrubGroup(GroupId group) {
    if (!IsScrubbed(group)) co_return {};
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
        if (!IsScrubbed(group)) co_return {};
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
      if (!IsCorrupt(results[i])) {
        may_lack_valid_block_ |= !results[i];
        continue;
      }
      const BlockNumber number = blocks[i].range.first;
      if (AwaitsResync(server_, number)) continue;
      const bool asks_all_disks =
          AreAssignedDisksOnline(server_.membership.GetMap(), GetGroupId(number));
      if (const Result<> repair = co_await server_.replicas.RepairBlock(number); !repair) {
        Log(LogLevel::kError, "scrub: {}", repair.error().message);
        // The disk's status reports a placeholder, so the other disks keep their copies.
        const bool is_reported =
            std::ranges::count(server_.store.ListPlaceholders(GetGroupId(number)), number) > 0;
        may_lack_valid_block_ |= !is_reported && (!IsCorrupt(repair) || !asks_all_disks);
      }
    }
    co_return byte_count;
  }

  // Everything before `number` has been verified. Also keeps the rate.
  Task<> RecordProgress(BlockNumber number, size_t byte_count) {
    position_.next_number = number;
    server_.GetMetric("scrub_bytes_total") += byte_count;
    if (!bytes_per_second_) co_return;
    if (const TimePoint now = server_.membership.GetLoop().GetTime(); now >= next_save_time_) {
      next_save_time_ = now + kSaveInterval;
      saved_position_ = position_;
      co_await SaveScrubPosition(server_, position_);
    }
    co_await Sleep(Duration(1s) * byte_count / *bytes_per_second_);
  }

  ServerContext& server_;
  GroupFilter is_scrubbed_;
  std::optional<size_t> bytes_per_second_;
  bool may_lack_valid_block_ = false;  // Which a later attempt could repair.
  ScrubPosition position_;
  ScrubPosition saved_position_;
  TimePoint next_save_time_;
};

}  // namespace

Task<Result<>> VerifyEarlierCopy(ServerContext& server, GroupId group) {
  ScrubPass pass(server, IsHealthy);
  if (co_await pass.VerifyGroup(group) || !IsHealthy(server, group)) co_return {};
  co_return MakeError(ErrorCode::kCorrupt, "disk {} has blocks of group {} that await their repair",
                      server.disk, group);
}

void SurplusGroups::HandleMapChange(const ServerContext& server,
                                    const std::vector<GroupId>& changed_groups) {
  const auto update_group = [&](GroupId group) {
    if (!NeedsVerification(server, group)) {
      unverified.erase(group);
      verified->erase(group);
    } else if (!verified->contains(group) && unverified.insert(group).second) {
      added.NotifyAll();
    }
  };
  const cluster::ClusterMap& map = server.membership.GetMap();
  if (std::exchange(replica_count, map.replica_count) == map.replica_count) {
    std::ranges::for_each(changed_groups, update_group);
  } else {
    for (size_t group = 0; group < map.groups.size(); ++group) update_group(group);
  }
}

Task<> VerifySurplusGroups(ServerContext& server, SurplusGroups& groups) {
  const cluster::ClusterMap& map = server.membership.GetMap();
  while (true) {
    while (groups.unverified.empty()) co_await groups.added.Wait();
    // One verified replica suffices, and the home disk usually stays.
    std::vector<GroupId> queue(groups.unverified.begin(), groups.unverified.end());
    std::ranges::partition(queue, [&](GroupId group) {
      return map.groups[group].assigned_disks.front() == server.disk;
    });
    bool has_failed = false;
    for (const GroupId group : queue) {
      ScrubPass pass(server, NeedsVerification);
      if (co_await pass.VerifyGroup(group)) {
        groups.unverified.erase(group);
        groups.verified->insert(group);
      }
      has_failed |= groups.unverified.contains(group);
    }
    if (has_failed) co_await Sleep(kVerificationRetryInterval);
  }
}

Task<> RunScrubber(ServerContext& server, BlockServerOptions options) {
  if (const ScrubPosition position = co_await LoadScrubPosition(server.store);
      position != ScrubPosition{}) {
    co_await Sleep(kPauseBeforeResumption);
    ScrubPass pass(server, HasCompleteReplica, options.scrub_bytes_per_second, position);
    co_await pass.Run();
  }
  // Earlier damage counts as new: the end of the disk's last service may have cancelled its pass.
  for (uint64_t damage_count = 0;;) {
    co_await RunWithTimeout(WaitForNewDamage(server.store, damage_count), options.scrub_pause);
    ScrubPass pass(server, HasCompleteReplica, options.scrub_bytes_per_second);
    co_await pass.Run();
    damage_count = (co_await RunWithTimeout(server.store.WaitForDamage(0), 0ns)).value_or(0);
  }
}

}  // namespace wutong::block
