#include "fs/snapshots/cleaner.h"

#include "fs/names/directory.h"
#include "fs/snapshots/block_history.h"
#include "fs/snapshots/group_scan.h"

namespace wutong::fs {
namespace {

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

// Each of these takes the usual locks, and drops at most one pre-image. It returns true if the
// block was clean.
using CleaningStep = Task<Result<bool>>;

CleaningStep CleanInode(Session& session, InodeNumber number) {
  const LockedInode locked = CO_TRY(co_await LockInodeBlock(session, {number, lock::kModeX}));
  CachedInode& cached = *locked.cached;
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
  if (history.is_stub && history.pre_images.empty()) change.AddOrphan(number);
  change.Commit(Visibility::kImmediate);
  co_return false;
}

CleaningStep CleanPage(Session& session, InodeNumber owner, BlockNumber number) {
  const LockedInode locked = CO_TRY(co_await LockInodeBlock(session, {owner, lock::kModeX}));
  CachedInode& file = *locked.cached;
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
  if (file.inode.GetHistory().is_stub) change.AddOrphan(owner);
  change.Commit(Visibility::kImmediate);
  co_return false;
}

CleaningStep CleanBucket(Session& session, InodeNumber owner, BlockNumber number) {
  const LockedInode locked = CO_TRY(co_await LockInodeBlock(
      session,
      {owner, session.options.uses_name_locks ? lock::kModeIX : lock::kModeX, lock::kModeX}));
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
  if (directory.inode.GetHistory().is_stub) change.AddOrphan(owner);
  change.Commit(Visibility::kImmediate);
  co_return false;
}

Task<Result<>> CleanBlock(Session& session, Block block) {
  const std::optional<BlockReferences> references = DecodeReferences(block.data);
  if (!references || !FindObsoletePreImage(session, references->history)) co_return {};
  const BlockNumber number = block.range.first;
  const InodeNumber owner = references->history.owner;
  const auto tag = Decoder(block.data).ReadValue<uint8_t>();
  for (;;) {
    co_await session.log.WaitUntilOrphansAtMost(session.log.GetOrphanLimit());
    co_await session.log.WaitForCapacity();
    const bool is_clean =
        CO_TRY(co_await (tag == Inode::kFormatTag    ? CleanInode(session, number)
                         : tag == Bucket::kFormatTag ? CleanBucket(session, owner, number)
                                                     : CleanPage(session, owner, number)));
    if (is_clean) co_return {};
    co_await YieldToOtherTasks();
  }
}

}  // namespace

Task<Result<BlockRange>> CleanHistory(Session& session, CleanHistoryRequest request) {
  CO_TRY(ValidateRange(request.range));
  ScanPage page = CO_TRY(co_await ScanChangedBlocks(session, request.range, request.min_version));
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(page.blocks.size());
  for (Block& block : page.blocks) {
    tasks.push_back(CleanBlock(session, std::move(block)));
  }
  CO_TRY(co_await WhenAllSucceed(std::move(tasks)));
  // This also covers the changes of an earlier request for the same blocks.
  if (!page.blocks.empty())
    co_await session.log.WaitUntilDurable(Change(session).Commit(Visibility::kImmediate));
  co_return page.remainder;
}

}  // namespace wutong::fs
