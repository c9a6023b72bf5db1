#include "block/group_sync.h"

#include "base/safety_rules.h"
#include "block/copy_space.h"
#include "block/leaf_reconstruction.h"
#include "block/past_members.h"
#include "block/range_merge.h"
#include "block/store_access.h"
#include "runtime/combinators.h"
#include "store/damaged_ranges.h"

namespace wutong::block {
namespace {

constexpr rpc::CallOptions kBackground{rpc::Channel::kBackground};
constexpr int kFetchWorkerCount = 4;

// Keeps non-urgent syncs waiting for its lifetime.
class UrgentSyncGuard {
 public:
  explicit UrgentSyncGuard(SyncResources& resources) : resources_(resources) {
    ++resources_.urgent_sync_count;
  }
  UrgentSyncGuard(const UrgentSyncGuard&) = delete;
  ~UrgentSyncGuard() {
    CHECK(resources_.urgent_sync_count > 0);
    if (--resources_.urgent_sync_count == 0) resources_.urgent_syncs_finished.NotifyAll();
  }

 private:
  SyncResources& resources_;
};

// Limits writes to the request size of a throttled source. This node may have no foreground load of
// its own, and yet share a device with nodes that have.
class SourceLimitedPacer final : public store::WritePacer {
 public:
  SourceLimitedPacer(std::shared_ptr<BackgroundThrottle> throttle, size_t max_request_bytes)
      : throttle_(std::move(throttle)), max_request_bytes_(max_request_bytes) {}

  size_t GetRequestBytes() const override {
    return std::min(std::max(max_request_bytes_, throttle_->GetMinRequestBytes()),
                    throttle_->GetRequestBytes());
  }
  Task<Result<>> RunWriteRequest(Task<Result<>> request, size_t byte_count) override {
    return throttle_->RunWriteRequest(std::move(request), byte_count);
  }

 private:
  std::shared_ptr<BackgroundThrottle> throttle_;
  size_t max_request_bytes_;
};

// Returns kMaxNodeCount, which no call reaches, if the disk has been deleted meanwhile.
NodeId GetSourceNode(const ServerContext& server, SyncContext context) {
  const auto& disks = server.membership.GetMap().disks;
  return disks.contains(context.source) ? disks.at(context.source).node : kMaxNodeCount;
}

// Whether `disk` has every acknowledged write that `other` has, while the group is unavailable.
bool HasWritesOf(const cluster::GroupRecord& group, cluster::DiskId disk, cluster::DiskId other) {
  return std::ranges::all_of(group.past_write_sets, [&](const cluster::PastWriteSet& set) {
    return set.Contains(disk) || !set.Contains(other);
  });
}

// Whether `disk` has received every acknowledged write, and is known to have kept those below
// `verified_version`.
bool IsInEveryPastSet(const cluster::GroupRecord& group, cluster::DiskId disk,
                      Version verified_version = 0) {
  const auto has_disk = [=](const cluster::PastWriteSet& set) {
    const auto member = std::ranges::find(set.members, disk, &cluster::PastMember::disk);
    return member != set.members.end() && member->verified_version >= verified_version;
  };
  return !group.past_write_sets.empty() && std::ranges::all_of(group.past_write_sets, has_disk);
}

// One pass over a group, from one source.
class GroupCopier {
 public:
  GroupCopier(ServerContext& server, SyncResources& resources, SyncContext context,
              SyncPolicy policy, SyncProgress& progress, bool is_urgent = false)
      : server_(server),
        resources_(resources),
        context_(context),
        source_(GetSourceNode(server, context)),
        listing_throttle_(SelectListingThrottle(server, context)),
        policy_(policy),
        progress_(progress) {
    if (is_urgent ||
        server.membership.GetMap().groups[context.group].CountCompleteReplicas() <= 1) {
      urgent_guard_.emplace(resources);
    }
  }

  // `expected_bytes` estimates the size of the group, for the progress of a copy from scratch.
  Task<Result<>> CopyGroup(uint64_t expected_bytes) {
    // Commit records are listed first and copied last. The source then had the rest of a record's
    // write before the rest was listed, and this node has it before the record.
    const BlockRange group_range = GetGroupRange(context_.group);
    std::vector<BlockRange> record_ranges{
        {group_range.first + kFirstCommitRecordIndex, group_range.count - kFirstCommitRecordIndex}};
    const bool is_ordered = IsRuleEnabled("commit_records_last");
    ListingDifference records;
    while (is_ordered && !record_ranges.empty()) {
      CO_TRY(co_await CompareNextPage(record_ranges, records));
    }

    expected_bytes_ = expected_bytes;
    CO_TRY(co_await CopyOtherThanRecords(group_range));
    CO_TRY(deferred_result_);
    CO_TRY(co_await ResolveSourceDamage());

    CO_TRY(co_await CopyRanges(std::move(record_ranges)));
    CO_TRY(co_await ApplyDifference(std::move(records)));
    CO_TRY(co_await ResolveSourceDamage());
    CO_TRY(deferred_result_);
    // The disk's status must list them when the controller learns that this copy is complete.
    if (has_placeholders_) CO_TRY(co_await server_.refresh_digests.Run());
    if (!policy_.is_source_authoritative) co_return {};
    // A merge would take a substitute with a raised floor for a complete copy.
    CHECK(context_.kind != SyncKind::kRecentWrites);
    // This pass could not prune the rows of those nodes.
    CO_TRY(co_await server_.store.AbandonLostNodes(context_.group));
    // The floor declares the blocks below it final, so they must be durable first.
    CO_TRY(co_await server_.replicas.DrainGroup(context_.group));
    std::vector<GroupId> groups{context_.group};
    co_return co_await server_.store.RaiseFloor(std::move(groups), policy_.floor);
  }

  // Copies this disk's damaged ranges whose lost versions are all below `end_version`. The source
  // must have every such write.
  Task<Result<>> RefillDamagedRanges(Version end_version) {
    const uint64_t lost_page_count = server_.store.GetLostPageCount();
    policy_.is_source_authoritative = policy_.is_source_redundant = true;
    store::DamagedRanges repaired;
    for (const store::DamagedRange& damaged : server_.store.ListDamagedRanges(context_.group)) {
      if (damaged.end_version > end_version) continue;
      CO_TRY(co_await CopyRange(damaged.range));
      CO_TRY(deferred_result_);
      if (!IsDamagedOnSource(damaged.range) || CO_TRY(co_await MarkCommonDamage(damaged))) {
        repaired.insert(damaged);
      }
    }
    if (repaired.empty()) co_return {};
    CO_TRY(co_await server_.store.MarkRepaired(repaired, lost_page_count));
    server_.GetMetric("block_repairs_total") += repaired.size();
    Log(LogLevel::kWarning, "refilled {} damaged ranges of group {} from node {}", repaired.size(),
        context_.group, source_);
    co_return {};
  }

  Task<Result<>> CopyRange(BlockRange range) { return CopyRanges({range}); }

  bool IsDamagedOnSource(BlockRange range) const {
    return store::OverlapsDamage(source_damage_, range);
  }
  const store::DamagedRanges& GetSourceDamage() const { return source_damage_; }

 private:
  // Keeps what the source has lost from reading as absent here.
  Task<Result<>> RecordSourceDamage(store::DamagedRanges damage) {
    for (const store::DamagedRange& damaged : damage) {
      if (!source_damage_.insert(damaged).second || policy_.is_source_redundant) continue;
      if (context_.kind == SyncKind::kResync) {
        bool has_lost_rows = CO_TRY(co_await store::HasLostRows(server_.store, damaged));
        if (!has_lost_rows) {
          has_lost_rows = CO_TRY(co_await ReconstructLostRows(server_, context_, damaged));
        }
        pending_damage_.emplace_back(damaged, has_lost_rows);
      } else if (context_.kind == SyncKind::kMerge &&
                 (policy_.is_source_authoritative || damaged.end_version > policy_.floor)) {
        CO_TRY(co_await server_.store.MarkDamaged(damaged));
        recorded_damage_.insert(damaged);
      }
    }
    co_return {};
  }

  // Takes each range that the source of a resync has lost from other disks, or marks it damaged.
  Task<Result<>> ResolveSourceDamage() {
    while (!pending_damage_.empty()) {
      const auto [damaged, has_lost_rows] = pending_damage_.back();
      pending_damage_.pop_back();
      const Result<bool> is_merged =
          co_await MergeLostRange(server_, resources_, context_, damaged.range, progress_);
      const bool needs_offline_disk = !is_merged && is_merged.error().code == ErrorCode::kConflict;
      if (!(has_lost_rows && needs_offline_disk) && CO_TRY(is_merged)) continue;
      if (!has_lost_rows) CO_TRY(co_await server_.store.MarkDamaged(damaged));
      recorded_damage_.insert(damaged);
      CO_TRY(co_await CopyRange(damaged.range));
    }
    co_return {};
  }

  // Marks the parts of this disk's `damaged` range that the source has lost too, and returns true,
  // if that leaves less. The parts have no digest, by which a returning disk could be recognized.
  Task<Result<bool>> MarkCommonDamage(store::DamagedRange damaged) {
    const cluster::GroupRecord& group = server_.membership.GetMap().groups[context_.group];
    const store::DamagedRanges parts = store::IntersectDamage(damaged, source_damage_);
    if (!group.IsWritable() || group.CountCompleteReplicas() < group.write_set.size() ||
        !group.absent_disks.empty() ||
        std::ranges::count(parts, damaged.range, &store::DamagedRange::range) > 0) {
      co_return false;
    }
    for (const store::DamagedRange& part : parts) CO_TRY(co_await server_.store.MarkDamaged(part));
    co_return true;
  }

  // Whether the source may lack this disk's `block` because of damage, and not of a deletion.
  bool MayBeLostOnSource(const store::BlockSummary& block) const {
    return std::ranges::any_of(source_damage_, [&](const store::DamagedRange& damaged) {
      return damaged.Overlaps(block.range) &&
             (block.version < damaged.end_version || !recorded_damage_.contains(damaged));
    });
  }

  Task<Result<>> CopyOtherThanRecords(BlockRange group_range) {
    std::vector<BlockRange> ranges{group_range};
    // Digests cover all versions, so they do not locate the recent ones. The index does.
    if (context_.kind == SyncKind::kRecentWrites) {
      ranges.front().count = kFirstCommitRecordIndex;
      co_return co_await CopyRanges(std::move(ranges));
    }
    std::vector<Task<Result<>>> refreshes;
    refreshes.push_back(RefreshSourceDigests());
    refreshes.push_back(server_.refresh_digests.Run());
    CO_TRY(co_await WhenAllSucceed(std::move(refreshes)));
    co_return co_await CopySubtrees(std::move(ranges));
  }

  Task<Result<>> RefreshSourceDigests() {
    CO_TRY(co_await server_.membership.Call(source_, RefreshDigestsRequest{context_}, kBackground));
    co_return {};
  }

  // Descends from `parents`, nodes of one level of the digest tree, where the digests differ.
  Task<Result<>> CopySubtrees(std::vector<BlockRange> parents) {
    ListDigestsRequest request{context_, parents};
    const auto [source_digests, source_damage] =
        CO_TRY(co_await server_.membership.Call(source_, std::move(request), kBackground));
    CO_TRY(co_await RecordSourceDamage(source_damage));
    const auto local_digests =
        CO_TRY(co_await ListChildDigests(server_.store, parents, listing_throttle_));
    if (parents.front() == GetGroupRange(context_.group) && local_digests.empty()) {
      progress_.remaining_bytes = expected_bytes_;
    }

    std::map<BlockRange, std::pair<uint64_t, uint64_t>> digests;
    for (const store::RangeDigest& child : source_digests)
      digests[child.range].first = child.digest;
    for (const store::RangeDigest& child : local_digests)
      digests[child.range].second = child.digest;
    std::vector<BlockRange> inner_nodes;
    std::vector<BlockRange> listed_ranges;
    for (const auto& [range, pair] : digests) {
      const auto [source_digest, local_digest] = pair;
      const uint64_t index = GetBlockIndex(range.first);
      if (source_digest == local_digest || index >= kFirstCommitRecordIndex) continue;
      if (source_digest == 0 && !policy_.is_source_authoritative) continue;
      const bool is_leaf = range.count <= uint64_t{1} << store::kDigestLeafBitCount;
      const bool is_listed = is_leaf || source_digest == 0 || local_digest == 0;
      (is_listed ? listed_ranges : inner_nodes).push_back(range);
    }
    digests.clear();

    CO_TRY(co_await CopyRanges(std::move(listed_ranges)));
    for (auto first = inner_nodes.begin(); first != inner_nodes.end();) {
      const auto last =
          first + std::min<size_t>(inner_nodes.end() - first, ListDigestsRequest::kMaxParentCount);
      std::vector<BlockRange> batch(std::exchange(first, last), last);
      CO_TRY(co_await CopySubtrees(std::move(batch)));
    }
    co_return {};
  }

  Task<Result<>> CopyRanges(std::vector<BlockRange> ranges) {
    while (!ranges.empty()) {
      ListingDifference difference;
      CO_TRY(co_await CompareNextPage(ranges, difference));
      CO_TRY(co_await ApplyDifference(std::move(difference)));
    }
    co_return {};
  }

  // Compares a prefix of `ranges`, and removes it from them.
  Task<Result<>> CompareNextPage(std::vector<BlockRange>& ranges, ListingDifference& difference) {
    CHECK(!ranges.empty());
    const size_t range_count = std::min(ranges.size(), ListRangesRequest::kMaxRangeCount);
    std::vector<BlockRange> page_ranges(ranges.begin(), ranges.begin() + range_count);
    const Version first_version = policy_.is_source_authoritative ? 0 : policy_.floor;
    ListRangesRequest request{context_, page_ranges, first_version};
    RangeListing source =
        CO_TRY(co_await server_.membership.Call(source_, std::move(request), kBackground));
    // A source that has left and resynced meanwhile has dropped tombstones that this pass needs.
    if (source.floor > policy_.floor && IsRuleEnabled("pinned_floor") &&
        IsRuleEnabled("merge_floor")) {
      co_return MakeError(ErrorCode::kStaleEpoch,
                          "the floor of group {} on node {} has risen from {:#x} to {:#x}",
                          context_.group, source_, policy_.floor, source.floor);
    }
    CO_TRY(co_await RecordSourceDamage(source.damaged_ranges));
    RangeListing local =
        CO_TRY(co_await ListRanges(server_.store, page_ranges, first_version, listing_throttle_));

    BlockNumber last = page_ranges.back().GetEnd() - 1;
    for (const RangeListing* listing : {&source, &local}) {
      if (listing->resume_number) last = std::min(last, *listing->resume_number - 1);
    }
    for (RangeListing* listing : {&source, &local}) {
      std::erase_if(listing->summaries, [last](const store::BlockSummary& summary) {
        return summary.range.first > last;
      });
    }
    std::erase_if(ranges, [last](BlockRange range) { return range.GetEnd() - 1 <= last; });
    if (!ranges.empty() && ranges.front().Contains(last)) {
      ranges.front() = ranges.front().GetSuffix(last + 1);
    }

    SyncPolicy policy = policy_;
    if (!IsRuleEnabled("snapshot_floor") && context_.kind == SyncKind::kResync) {
      policy.floor = server_.membership.GetHorizon();
    }
    CompareListings(local.summaries, source.summaries, policy, difference, source.damaged_ranges);
    if (context_.kind != SyncKind::kRecentWrites) {
      server_.GetMetric("resync_listed_entries_total") += source.summaries.size();
    }
    co_return {};
  }

  Task<Result<>> ApplyDifference(ListingDifference difference) {
    std::erase_if(difference.deleted_blocks,
                  std::bind_front(&GroupCopier::MayBeLostOnSource, this));
    // A prune before the copy of an earlier version would leave a merge with neither.
    std::set<BlockNumber> missing_numbers;
    for (const store::BlockSummary& summary : difference.missing_blocks) {
      missing_numbers.insert(summary.range.first);
    }
    std::erase_if(difference.deleted_blocks, [&](const store::BlockSummary& summary) {
      if (!missing_numbers.contains(summary.range.first)) return false;
      abandoned_blocks_[summary.range.first] = summary;
      return true;
    });
    if (!difference.deleted_blocks.empty()) {
      CHECK(policy_.is_source_authoritative);
      server_.GetMetric("resync_pruned_blocks_total") += difference.deleted_blocks.size();
      CO_TRY(co_await server_.store.Prune(std::move(difference.deleted_blocks)));
    }
    const auto is_full = [](const Result<>& result) {
      return !result && result.error().code == ErrorCode::kNoSpace;
    };
    if (is_full(deferred_result_)) difference.missing_blocks.clear();
    Result<> result = co_await CopyMissingEntries(std::move(difference));
    if (context_.kind != SyncKind::kResync || !is_full(result)) co_return result;
    // The deletions in later ranges may free the space for the next attempt.
    deferred_result_ = std::move(result);
    co_return {};
  }

  Task<Result<>> CopyMissingEntries(ListingDifference difference) {
    constexpr size_t kTombstoneBatchSize = 512;
    for (auto& tombstones = difference.missing_tombstones; !tombstones.empty();) {
      const auto first = tombstones.end() - std::min(tombstones.size(), kTombstoneBatchSize);
      std::vector<Block> batch(first, tombstones.end());
      tombstones.erase(first, tombstones.end());
      CO_TRY(co_await WriteLocally(std::move(batch)));
    }
    const std::vector<store::BlockSummary> listed_blocks =
        std::exchange(difference.missing_blocks, {});
    for (const store::BlockSummary& summary : listed_blocks) {
      if (!store::IsHiddenByDamage(source_damage_, summary)) {
        difference.missing_blocks.push_back(summary);
      } else if (store::IsHiddenByDamage(recorded_damage_, summary)) {
        std::vector<Block> placeholder{store::MakeCorruptBlock(summary)};
        CO_TRY(co_await RevertAbandonedBlock(placeholder.front()));
        CO_TRY(co_await WriteLocally(std::move(placeholder)));
      }
    }
    if (difference.missing_blocks.empty()) co_return {};

    uint64_t missing_bytes = 0;
    for (const store::BlockSummary& summary : difference.missing_blocks)
      missing_bytes += summary.size;
    progress_.remaining_bytes = std::max(progress_.remaining_bytes, missing_bytes);
    std::span<const store::BlockSummary> queue = difference.missing_blocks;
    std::vector<Task<Result<>>> workers;
    workers.reserve(kFetchWorkerCount);
    for (int i = 0; i < kFetchWorkerCount; ++i) workers.push_back(RunFetchWorker(queue));
    CO_TRY(co_await WhenAllSucceed(std::move(workers)));
    co_return {};
  }

  // Replaces this disk's abandoned version, if it has one, by the source's `block`.
  Task<Result<>> RevertAbandonedBlock(Block block) {
    const auto abandoned = abandoned_blocks_.extract(block.range.first);
    if (!abandoned || abandoned.mapped().version <= block.version) co_return {};
    ++server_.GetMetric("resync_pruned_blocks_total");
    std::vector<store::BlockSummary> summaries{abandoned.mapped()};
    if (!block.IsPresent()) co_return co_await server_.store.Prune(std::move(summaries));
    co_return co_await server_.store.RevertBlock(std::move(block), abandoned.mapped().version);
  }

  Task<Result<>> RunFetchWorker(std::span<const store::BlockSummary>& queue) {
    while (!queue.empty()) {
      const auto batch = TakeBatch(queue, FetchBlocksRequest::kMaxByteCount);
      queue = queue.subspan(batch.size());
      while (!urgent_guard_ && resources_.urgent_sync_count > 0) {
        co_await resources_.urgent_syncs_finished.Wait();
      }
      const Semaphore::Permit source_permit =
          co_await resources_.source_slots[context_.source].semaphore.Acquire();
      const Semaphore::Permit permit = co_await resources_.transfer_slots.Acquire();
      if (Result<> result = co_await CopyBlocks(batch); !result) {
        queue = {};
        co_return result;
      }
    }
    co_return {};
  }

  // Whether `missing` is a log block that this disk lacks, and that cannot have been acknowledged.
  // A recovery can then read the log here, which a placeholder would prevent.
  Task<bool> IsUnacknowledgedLogBlock(store::BlockSummary missing) {
    const cluster::ClusterMap& map = server_.membership.GetMap();
    if (GetBlockIndex(missing.range.first) < kFirstCommitRecordIndex ||
        !IsInEveryPastSet(map.groups[context_.group], server_.disk) ||
        store::OverlapsDamage(server_.store.ListDamagedRanges(context_.group), missing.range)) {
      co_return false;
    }
    const cluster::GroupRecord group = map.groups[context_.group];
    if (group.may_have_old_disk) co_return false;
    if (IsInEveryPastSet(group, server_.disk, missing.version + 1)) co_return true;
    // This disk may be an old copy. As in a merge, those of two nodes are not both.
    for (const cluster::DiskId disk : ListMembers(group)) {
      const NodeId node = GetSourceNode(server_, {.source = disk});
      if (node == server_.membership.GetNodeId() || !IsInEveryPastSet(group, disk)) continue;
      const Result<Block> copy = co_await server_.membership.Call(
          node, ReadCopyRequest{missing.range.first, disk}, kBackground);
      if (copy && copy->version < missing.version) co_return true;
    }
    co_return false;
  }

  Task<Result<>> CopyBlocks(std::span<const store::BlockSummary> summaries) {
    FetchBlocksRequest::Response copies;
    size_t max_write_bytes = kMaxBlockSize;
    // Sending a whole large block would occupy the event loop of a source under load for too long.
    if (summaries.size() == 1 && summaries.front().size > kChecksumChunkSize) {
      auto assembled = CO_TRY(
          co_await AssembleBlock(summaries.front(), [this](BlockSlice slice, size_t byte_count) {
            return server_.membership.Call(
                source_, FetchSliceRequest{context_, slice, static_cast<uint32_t>(byte_count)},
                kBackground);
          }));
      if (assembled) {
        if (assembled->slice_bytes < summaries.front().size) {
          max_write_bytes =
              std::max<size_t>(1, assembled->slice_bytes / kChecksumChunkSize) * kChecksumChunkSize;
        }
        copies.emplace_back(std::move(assembled->block));
      }
    }
    if (copies.empty()) {
      FetchBlocksRequest request{context_, {summaries.begin(), summaries.end()}};
      copies = CO_TRY(co_await server_.membership.Call(source_, std::move(request), kBackground));
    }
    if (copies.size() != summaries.size()) {
      co_return MakeError(ErrorCode::kCorrupt, "node {} returned {} blocks, expected {}", source_,
                          copies.size(), summaries.size());
    }
    for (size_t first = 0; first < copies.size();) {
      const size_t count =
          TakeBatch(summaries.subspan(first), server_.throttle->GetRequestBytes()).size();
      std::vector<Block> blocks;
      uint64_t byte_count = 0;
      for (const size_t end = first + count; first < end; ++first) {
        std::optional<Block>& copy = copies[first];
        if (!copy && co_await IsUnacknowledgedLogBlock(summaries[first])) continue;
        if (!copy && context_.kind == SyncKind::kResync &&
            HasOfflineSurplusCopy(server_.membership.GetMap(), context_.group)) {
          deferred_result_ =
              MakeError(ErrorCode::kCorrupt,
                        "block {:#x} is corrupt on node {}, and an offline or failed "
                        "disk may have it; restore or remove such disks and the "
                        "nodes that are down",
                        summaries[first].range.first, source_);
        } else if (!copy) {
          Log(LogLevel::kError, "block {:#x} is corrupt on node {}, and has no other copy",
              summaries[first].range.first, source_);
          has_placeholders_ = true;
          blocks.push_back(store::MakeCorruptBlock(summaries[first]));
          CO_TRY(co_await RevertAbandonedBlock(blocks.back()));
        } else if (copy->version == 0) {
          CO_TRY(co_await RevertAbandonedBlock({summaries[first].range}));
        } else {
          CO_TRY(ValidateBlock(*copy));
          CO_TRY(co_await RevertAbandonedBlock(*copy));
          byte_count += copy->data.size();
          blocks.push_back(*std::move(copy));
        }
      }
      if (!blocks.empty()) CO_TRY(co_await WriteLocally(std::move(blocks), max_write_bytes));
      progress_.remaining_bytes -= std::min(progress_.remaining_bytes, byte_count);
      server_.GetMetric(context_.kind == SyncKind::kRecentWrites ? "resync_recent_bytes_total"
                                                                 : "resync_copied_bytes_total") +=
          byte_count;
    }
    co_return {};
  }

  Task<Result<>> WriteLocally(std::vector<Block> blocks, size_t max_write_bytes = kMaxBlockSize) {
    CHECK(!blocks.empty());
    server_.replicas.RecordTombstones(blocks);
    store::StoreWriteOptions options =
        CO_TRY(AdmitCopiedBlocks(server_, context_, blocks, progress_));
    // The journal record and flush of an unpaced write would hold the throttle while each of them
    // waits behind a foreground queue.
    const size_t max_unpaced_bytes =
        server_.throttle->GetMinRequestBytes() > 0
            ? kChecksumChunkSize
            : std::min(max_write_bytes, server_.throttle->GetRequestBytes());
    if (blocks.front().data.size() <= max_unpaced_bytes) {
      size_t byte_count = 0;
      for (const Block& block : blocks) byte_count += GetTransferBytes(block.data.size());
      co_return co_await server_.throttle->RunRequest(
          server_.store.Write(std::move(blocks), options), byte_count);
    }
    const Semaphore::Permit permit = co_await resources_.paced_write_slots.Acquire();
    options.pacer = std::make_shared<SourceLimitedPacer>(server_.throttle, max_write_bytes);
    co_return co_await server_.store.Write(std::move(blocks), options);
  }

  ServerContext& server_;
  SyncResources& resources_;
  SyncContext context_;
  NodeId source_;
  BackgroundThrottle* listing_throttle_;
  SyncPolicy policy_;
  SyncProgress& progress_;
  std::optional<UrgentSyncGuard> urgent_guard_;
  uint64_t expected_bytes_ = 0;
  bool has_placeholders_ = false;
  // This disk's blocks below the floor of which the source has an earlier version.
  std::map<BlockNumber, store::BlockSummary> abandoned_blocks_;
  store::DamagedRanges source_damage_;
  // Of `source_damage_`, the ranges that this disk has marked damaged or has the lost rows of.
  store::DamagedRanges recorded_damage_;
  // Those that await ResolveSourceDamage, each with HasLostRows as of before any copy.
  std::vector<std::pair<store::DamagedRange, bool>> pending_damage_;
  Result<> deferred_result_;  // An error that fails a resync after it has done what it can.
};

}  // namespace

rpc::ResponseTask<BeginSyncRequest> BeginSync(ServerContext& server, SyncContext context) {
  const BeginSyncResponse response = CO_TRY(co_await server.membership.Call(
      GetSourceNode(server, context), BeginSyncRequest{context}, kBackground));
  if (IsRuleEnabled("sync_floor")) server.replicas.RaiseSyncFloor(context.group, response.floor);
  co_return response;
}

Task<Result<bool>> CopyRange(ServerContext& server, SyncResources& resources, SyncContext context,
                             SyncPolicy policy, BlockRange range, SyncProgress& progress) {
  policy.is_source_redundant = true;
  GroupCopier copier(server, resources, context, policy, progress, /*is_urgent=*/true);
  CO_TRY(co_await copier.CopyRange(range));
  co_return !copier.IsDamagedOnSource(range);
}

Task<Result<>> ResyncGroup(ServerContext& server, SyncResources& resources, SyncContext context,
                           SyncProgress& progress) {
  CHECK(context.target == server.disk && context.source != server.disk);
  const BeginSyncResponse begin = CO_TRY(co_await BeginSync(server, context));
  // The previous incarnation's writes must be visible, or they could escape pruning.
  CO_TRY(co_await server.replicas.DrainGroup(context.group));
  GroupCopier copier(server, resources, context, {begin.floor}, progress);
  CO_TRY(co_await copier.CopyGroup(begin.group_bytes));
  CO_TRY(co_await copier.RefillDamagedRanges(begin.floor));
  // A placeholder from an earlier attempt has its block's version, so no listing differs. A disk
  // that has the valid copy may drop it as soon as this one is complete.
  for (const BlockNumber number : server.store.ListPlaceholders(context.group)) {
    std::ignore = co_await server.replicas.RepairBlock(number);
  }
  co_return {};
}

Task<Result<>> RefillDamagedRanges(ServerContext& server, SyncContext context) {
  const BeginSyncResponse begin = CO_TRY(co_await BeginSync(server, context));
  SyncResources resources;
  SyncProgress progress;
  GroupCopier copier(server, resources, context, {begin.floor}, progress);
  // A later write may have been staged here, or still be on its way to the source.
  co_return co_await copier.RefillDamagedRanges(begin.floor);
}

Task<Result<>> MergeGroup(ServerContext& server, SyncResources& resources, SyncContext context,
                          SyncProgress& progress) {
  std::vector<cluster::DiskId> sources =
      server.membership.GetMap().groups[context.group].merge_disks;
  CHECK(!sources.empty() && sources.front() == server.disk);
  std::vector<rpc::ResponseTask<BeginSyncRequest>> calls;
  calls.reserve(sources.size());
  for (const cluster::DiskId source : sources) {
    context.source = source;
    calls.push_back(BeginSync(server, context));
  }
  const auto begins = CO_TRY(co_await WhenAllSucceed(std::move(calls)));
  // On a tie this is the first disk, which is this one.
  const auto base = std::ranges::max_element(begins, {}, &BeginSyncResponse::floor);
  const Version floor = IsRuleEnabled("merge_floor") ? base->floor : 0;

  std::swap(sources.front(), sources[base - begins.begin()]);
  const cluster::GroupRecord group = server.membership.GetMap().groups[context.group];
  std::vector<cluster::DiskId> merged_disks{server.disk};
  for (const cluster::DiskId source : sources) {
    if (source == server.disk) continue;
    context.source = source;
    const bool is_redundant = std::ranges::any_of(
        merged_disks, [&](cluster::DiskId disk) { return HasWritesOf(group, disk, source); });
    GroupCopier copier(server, resources, context, {floor, source == sources.front(), is_redundant},
                       progress);
    CO_TRY(co_await copier.CopyGroup(0));
    if (std::ranges::all_of(
            merged_disks, [&](cluster::DiskId disk) { return HasWritesOf(group, source, disk); })) {
      CO_TRY(co_await copier.RefillDamagedRanges(cluster::kUnboundedVersion));
    }
    merged_disks.push_back(source);
  }
  if (group.loss_epoch < group.write_set_epoch) co_return {};
  // A disk that returns after an accepted loss must not supply its blocks to a later merge.
  CO_TRY(co_await server.replicas.DrainGroup(context.group));
  std::vector<GroupId> groups{context.group};
  co_return co_await server.store.RaiseFloor(std::move(groups), server.membership.GetHorizon());
}

Task<Result<Version>> CopyRecentWrites(ServerContext& server, SyncResources& resources,
                                       SyncContext context, SyncProgress& progress) {
  const BeginSyncResponse begin = CO_TRY(co_await BeginSync(server, context));
  // The source may have dropped tombstones below its floor.
  Version first_version = std::max(
      begin.floor, std::min(server.membership.GetHorizon(),
                            server.membership.GetMap().GetLowestUnverifiedVersion(context.group)));
  CO_TRY(co_await server.replicas.DrainGroup(context.group));
  GroupCopier copier(server, resources, context, {first_version, false}, progress);
  if (IsRuleEnabled("substitute_copies_recent_writes")) CO_TRY(co_await copier.CopyGroup(0));
  // A block that was found here, and so not copied, may not be durable yet.
  CO_TRY(co_await server.replicas.DrainGroup(context.group));
  for (const store::DamagedRange& damaged : copier.GetSourceDamage()) {
    first_version = std::max(first_version, damaged.end_version);
  }
  co_return first_version;
}

}  // namespace wutong::block
