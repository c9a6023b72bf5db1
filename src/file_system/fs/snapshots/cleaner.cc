#include "fs/snapshots/cleaner.h"

#include "fs/names/directory.h"
#include "fs/names/directory_times.h"
#include "fs/names/idle_writers.h"
#include "fs/snapshots/block_history.h"
#include "fs/snapshots/group_scan.h"

namespace wutong::fs {
namespace {

constexpr Duration kForwardingTimeout = 1min;

// Returns the index of a pre-image that no snapshot needs.
std::optional<size_t> FindObsoletePreImage(const Session& session, const BlockHistory& history) {
  const cluster::SnapshotTable& table = session.membership.GetMap().snapshots;
  for (size_t index = 0; index < history.pre_images.size(); ++index) {
    // A writer with a later map can know of a later snapshot.
    if (const PreImage& image = history.pre_images[index];
        image.last_generation < table.generation &&
        !table.HasSnapshotIn(image.first_generation, image.last_generation)) {
      return index;
    }
  }
  return std::nullopt;
}

// The removal of one pre-image from a history.
struct PreImageDrop {
  std::vector<PreImage> pre_images;  // Before it.
  size_t index = 0;
  BlockSizes dropped_blocks;  // The data blocks of that pre-image.
  BlockSizes kept_blocks;     // Those of the others.
};

Task<Result<PreImageDrop>> PlanDrop(Session& session, std::vector<PreImage> pre_images,
                                    size_t index, bool has_data) {
  PreImageDrop drop{std::move(pre_images), index};
  for (size_t i = 0; has_data && i < drop.pre_images.size(); ++i) {
    const PreImage& image = drop.pre_images[i];
    if (i < index && !IsRuleEnabled("snapshot_cleaner_compares_older_states")) continue;
    const Result<Buffer> data = co_await ReadPreImage(session, image);
    // After an accepted loss, the repair frees the data that only this pre-image referred to.
    if (!data && data.error().code == ErrorCode::kNotFound) continue;
    const std::optional<BlockReferences> references = DecodeReferences(CO_TRY(data));
    if (!references) {
      co_return MakeError(ErrorCode::kCorrupt, "pre-image {:#x} does not decode", image.number);
    }
    (i == index ? drop.dropped_blocks : drop.kept_blocks)
        .insert(references->data_blocks.begin(), references->data_blocks.end());
  }
  co_return drop;
}

// `live_blocks` are those that the block with `history` refers to.
void ApplyDrop(Change& change, const PreImageDrop& drop, BlockHistory& history,
               const BlockSizes& live_blocks) {
  change.DiscardRetainedBlock(drop.pre_images[drop.index].number);
  history.pre_images.erase(history.pre_images.begin() + static_cast<ptrdiff_t>(drop.index));
  for (const auto& [number, size] : drop.dropped_blocks) {
    if (!drop.kept_blocks.contains(number) && !live_blocks.contains(number)) {
      change.DiscardRetainedBlock(number);
    }
  }
  history.unshared_blocks.clear();
  if (history.pre_images.empty()) return;
  for (const auto& [number, size] : live_blocks) {
    if (!drop.kept_blocks.contains(number)) history.unshared_blocks.push_back(number);
  }
}

// Drops at most one pre-image, and returns true if the block is then clean.
using CleaningStep = Task<Result<bool>>;

// Requires X, as does CleanPage.
CleaningStep CleanInode(Session& session, CachedInode& cached) {
  const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
  BlockHistory& history = cached.inode.GetHistory();
  const std::optional<size_t> index = FindObsoletePreImage(session, history);
  if (!cached.exists || !index) co_return true;
  std::vector<PreImage> pre_images = history.pre_images;
  co_await session.log.WaitUntilDurable(cached.sequence);  // They are then readable.
  const PreImageDrop drop = CO_TRY(
      co_await PlanDrop(session, std::move(pre_images), *index, !cached.inode.IsDirectory()));
  if (history.pre_images != drop.pre_images) co_return false;
  Change change(session);
  change.PutInodeHistory(cached, EncodeTagged(cached.inode));
  ApplyDrop(change, drop, history, GetBlockSizes(cached.inode.first_page.extents));
  if (history.is_stub && history.pre_images.empty()) change.AddOrphan(cached.number);
  change.Commit(Visibility::kImmediate);
  co_return !FindObsoletePreImage(session, history);
}

CleaningStep CleanPage(Session& session, CachedInode& file, BlockNumber number) {
  const Semaphore::Permit permit = co_await file.content_mutex.Acquire();
  if (!file.exists) co_return true;
  MapPage page = CO_TRY(DecodeBlock<MapPage>(CO_TRY(co_await session.metadata.Read(number))));
  const std::optional<size_t> index = FindObsoletePreImage(session, page.history);
  if (!index) co_return true;
  const PreImageDrop drop =
      CO_TRY(co_await PlanDrop(session, page.history.pre_images, *index, /*has_data=*/true));
  Change change(session);
  // The inode's new version also makes a concurrent load of the page start again.
  change.PutInodeHistory(file, EncodeTagged(file.inode));
  ApplyDrop(change, drop, page.history, GetBlockSizes(page.extents));
  change.PutBlock(number, EncodeBlock(page));
  for (const auto& [page_index, cached] : file.pages) {
    if (page_index < file.inode.GetPageCount() && file.inode.GetPageNumber(page_index) == number) {
      cached->history = page.history;
    }
  }
  if (file.inode.GetHistory().is_stub) change.AddOrphan(file.number);
  change.Commit(Visibility::kImmediate);
  co_return !FindObsoletePreImage(session, page.history);
}

CleaningStep CleanBucket(Session& session, const LockedInode& locked, BlockNumber number) {
  CachedInode& directory = *locked.cached;
  if (!directory.exists) co_return true;
  const bool is_exclusive = locked.HasRights(lock::kWrite);
  lock::LockPin pin;
  if (!is_exclusive) pin = CO_TRY(co_await LockBucket(session, directory, number));
  const std::shared_ptr<Bucket> bucket = CO_TRY(co_await LoadBucket(session, directory, number));
  const std::optional<size_t> index = FindObsoletePreImage(session, bucket->history);
  if (!index) co_return true;
  Change change(session);
  ApplyDrop(change, {bucket->history.pre_images, *index}, bucket->history, {});
  change.PutBucketHistory(directory, number, *bucket, is_exclusive);
  for (BucketRequest& request : directory.bucket_requests) {
    request.is_outdated |= is_exclusive && request.number == number;
  }
  if (directory.inode.GetHistory().is_stub) change.AddOrphan(directory.number);
  change.Commit(Visibility::kImmediate);
  co_return !FindObsoletePreImage(session, bucket->history);
}

// A block that has a pre-image to drop.
struct CleaningTarget {
  enum class Kind : uint8_t { kInode, kPage, kBucket };
  Kind kind = Kind::kInode;
  BlockNumber number = 0;
  InodeNumber owner = 0;  // The inode whose lock covers it.
  bool is_in_striped_directory = false;
  bool may_have_writer = false;
};

std::vector<CleaningTarget> ListTargets(const Session& session, const std::vector<Block>& blocks) {
  using enum CleaningTarget::Kind;
  std::vector<CleaningTarget> targets;
  for (const Block& block : blocks) {
    const std::optional<BlockReferences> references = DecodeReferences(block.data);
    if (!references || !FindObsoletePreImage(session, references->history)) continue;
    const BlockNumber number = block.range.first;
    const auto tag = Decoder(block.data).ReadValue<uint8_t>();
    if (tag == Bucket::kFormatTag) {
      targets.push_back({.kind = kBucket,
                         .number = number,
                         .owner = references->history.owner,
                         .is_in_striped_directory = true});
    } else if (tag != Inode::kFormatTag) {
      targets.push_back({.kind = kPage,
                         .number = number,
                         .owner = references->history.owner,
                         .may_have_writer = true});
    } else if (const Result<Inode> inode = DecodeBlock<Inode>(block)) {
      targets.push_back({.kind = kInode,
                         .number = number,
                         .owner = number,
                         .is_in_striped_directory = inode->IsStriped(),
                         .may_have_writer = !inode->IsDirectory() && inode->status.link_count > 0});
    }
  }
  return targets;
}

// Under IX, a directory's time is the present. So that mode is only for one that is being changed
// anyway, whose writers X would stall.
Task<Result<>> LockAndClean(Session& session, CleaningTarget target, bool is_being_changed) {
  using enum CleaningTarget::Kind;
  const bool may_share =
      target.kind == kBucket && is_being_changed && session.options.uses_name_locks;
  for (int stall_count = 0;; co_await YieldToOtherTasks()) {
    co_await session.log.WaitUntilOrphansAtMost(session.log.GetOrphanLimit());
    co_await session.log.WaitForCapacity();
    LockedInode locked = CO_TRY(co_await LockInodeBlock(
        session, {target.owner, may_share ? lock::kModeIX : lock::kModeX, lock::kModeX}));
    PreventTimeEstimates(session, target.owner, {});
    CleaningStep step = target.kind == kInode ? CleanInode(session, *locked.cached)
                        : target.kind == kBucket
                            ? CleanBucket(session, locked, target.number)
                            : CleanPage(session, *locked.cached, target.number);
    if (auto is_clean = co_await session.stalls.Watch(std::move(step), stall_count)) {
      if (CO_TRY(*std::move(is_clean))) co_return {};
      continue;
    }
    ++stall_count;
    locked.pin = {};
    // That task must outlast this one, which has a timeout.
    if (target.kind == kBucket) {
      session.membership.GetScope().Spawn(
          WaitForStalledBucket(session, locked.cached, target.number));
    }
    co_await session.stalls.WaitUntilNoBlockIsBlocked();
  }
}

// Returns the other node that has X on `file`, if this node is the lock's master.
Task<std::optional<NodeId>> FindRemoteWriter(Session& session, InodeNumber file) {
  cluster::Membership& membership = session.membership;
  if (membership.GetMap().groups[GetGroupId(file)].GetPrimary() != membership.GetNodeId())
    co_return std::nullopt;
  const Result<lock::LockStatus> status = co_await lock::QueryLockStatus(membership, file);
  if (!status) co_return std::nullopt;
  for (const NodeId node : ListHolders(*status, lock::kWrite)) {
    if (node != membership.GetNodeId()) co_return node;
  }
  co_return std::nullopt;
}

// Returns CleanedPage::is_complete.
Task<Result<bool>> CleanTarget(Session& session, CleaningTarget target,
                               std::optional<Duration> timeout,
                               const std::set<InodeNumber>& changing_directories) {
  // A writer that gives up X must first commit its data, for which it may lack the space.
  if (target.may_have_writer) {
    if (const std::optional<NodeId> writer = co_await FindRemoteWriter(session, target.owner)) {
      const auto response = co_await session.membership.Call(
          *writer, CleanHistoryRequest{.range = {target.number, 1}, .timeout = timeout},
          {rpc::Channel::kBackground, kForwardingTimeout});
      if (response) co_return response->is_complete;
    }
  }
  CO_TRY(co_await LockAndClean(session, target, changing_directories.contains(target.owner)));
  co_return true;
}

Task<Result<bool>> RunWithOptionalTimeout(Task<Result<bool>> task,
                                          std::optional<Duration> timeout) {
  if (!timeout) co_return co_await task;
  co_return (co_await RunWithTimeout(std::move(task), *timeout)).value_or(false);
}

// Settles the times of the idle striped directories, which X would set to the present otherwise.
// Returns the others.
Task<std::set<InodeNumber>> SettleDirectories(Session& session,
                                              const std::vector<CleaningTarget>& targets) {
  std::set<InodeNumber> directories;
  for (const CleaningTarget& target : targets) {
    if (target.is_in_striped_directory) directories.insert(target.owner);
  }
  std::set<InodeNumber> changing_directories;
  const auto settle_directory = [&](InodeNumber directory) -> Task<> {
    if (co_await SettleIfIdle(session, directory)) co_return;
    co_await Sleep(kMinIdleTime);  // Its last change may have been just now.
    if (!co_await SettleIfIdle(session, directory)) changing_directories.insert(directory);
  };
  std::vector<Task<>> tasks;
  tasks.reserve(directories.size());
  for (const InodeNumber directory : directories) tasks.push_back(settle_directory(directory));
  co_await WhenAll(std::move(tasks));
  co_return changing_directories;
}

}  // namespace

Task<Result<CleanedPage>> CleanHistory(Session& session, CleanHistoryRequest request) {
  CO_TRY(ValidateRange(request.range));
  const ScanPage page =
      CO_TRY(co_await ScanChangedBlocks(session, request.range, request.min_version));
  const std::vector<CleaningTarget> targets = ListTargets(session, page.blocks);
  const std::set<InodeNumber> changing_directories = co_await SettleDirectories(session, targets);
  std::vector<Task<Result<bool>>> tasks;
  tasks.reserve(targets.size());
  for (const CleaningTarget& target : targets) {
    tasks.push_back(RunWithOptionalTimeout(
        CleanTarget(session, target, request.timeout, changing_directories), request.timeout));
  }
  const std::vector<bool> completions = CO_TRY(co_await WhenAllSucceed(std::move(tasks)));
  // This also covers the changes of an earlier request for the same blocks.
  if (!page.blocks.empty())
    co_await session.log.WaitUntilDurable(Change(session).Commit(Visibility::kImmediate));
  co_return CleanedPage{page.remainder, std::ranges::count(completions, false) == 0};
}

Task<Result<>> CleanFileDuringRelease(Session& session, CachedInode& file) {
  constexpr uint32_t kScannedPageCount = 64;
  if (session.membership.GetMap().snapshots.FindInPhase(cluster::SnapshotPhase::kCleaning) ==
      nullptr)
    co_return {};
  do {
    co_await session.log.WaitForCapacity();
  } while (!CO_TRY(co_await CleanInode(session, file)));
  for (BlockRange range : file.inode.GetRanges()) {
    while (range.count > 0) {
      const ScanPage page = CO_TRY(co_await session.metadata.Scan({range, kScannedPageCount}));
      for (const CleaningTarget& target : ListTargets(session, page.blocks)) {
        do {
          co_await session.log.WaitForCapacity();
        } while (!CO_TRY(co_await CleanPage(session, file, target.number)));
      }
      range = page.remainder;
    }
  }
  co_return {};
}

}  // namespace wutong::fs
