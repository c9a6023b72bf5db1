#include "fs/snapshots/snapshot_reader.h"

#include <sys/stat.h>

#include "base/concatenate_buffers.h"
#include "fs/files/file_map.h"
#include "fs/snapshots/block_history.h"
#include "fs/snapshots/group_scan.h"

namespace wutong::fs {
namespace {

constexpr uint32_t kListedBucketCount = 128;  // Of each stripe, in one page.

const BlockHistory& GetHistory(const Inode& inode) { return inode.GetHistory(); }
const BlockHistory& GetHistory(const auto& structure) { return structure.history; }

// An inode that no entry of the snapshot leads to is not in it.
bool IsInSnapshot(const Inode& inode) {
  return inode.status.link_count > 0 && !inode.GetHistory().is_excluded;
}

Result<cluster::SnapshotRecord> FindReadySnapshot(const Session& session, SnapshotId id) {
  const cluster::SnapshotRecord* record = session.membership.GetMap().snapshots.FindById(id);
  if (record != nullptr && record->phase == cluster::SnapshotPhase::kReady &&
      !(session.deletion_record && session.deletion_record->IsDeleted(*record))) {
    return *record;
  }
  return MakeError(ErrorCode::kNotFound, "the snapshot has been deleted");
}

// Returns the result of `task` if nothing of the snapshots `ids` can have been freed meanwhile.
template <typename T>
Task<Result<T>> VerifyRead(Session& session, std::vector<SnapshotId> ids, Task<Result<T>> task) {
  Result<T> result = co_await task;
  std::ignore = CO_TRY(co_await LoadDeletionRecord(session));
  co_await session.membership.WaitForLease();
  for (const SnapshotId id : ids) CO_TRY(FindReadySnapshot(session, id));
  if (!result && result.error().code == ErrorCode::kNotFound) {
    result.error().code = ErrorCode::kCorrupt;  // A data block is absent.
  }
  co_return result;
}

class SnapshotReader {
 public:
  SnapshotReader(Session& session, const cluster::SnapshotRecord& record)
      : session_(session), generation_(record.generation) {}

  // Returns a default T for a block that the snapshot lacks.
  template <typename T>
  Task<Result<T>> ResolveBlock(Block block) const {
    T value = CO_TRY(DecodeBlock<T>(block));
    if (GetHistory(value).generation <= generation_) co_return value;
    for (const PreImage& image : GetHistory(value).pre_images) {
      if (image.first_generation > generation_ || image.last_generation < generation_) continue;
      co_return DecodeStructure<T>(CO_TRY(co_await ReadPreImage(session_, image)));
    }
    co_return T{};
  }

  template <typename T>
  Task<Result<T>> ReadBlock(BlockNumber number) const {
    CO_TRY(ValidateNumber(number));
    co_return co_await ResolveBlock<T>(CO_TRY(co_await session_.blocks.Read({number})));
  }

  Task<Result<std::optional<SnapshotInode>>> LookUp(InodeNumber number, std::string name) const {
    Inode inode = CO_TRY(co_await ReadBlock<Inode>(number));
    if (!IsInSnapshot(inode)) co_return std::nullopt;
    if (!name.empty()) {
      if (inode.GetHistory().excludes_entries) co_return std::nullopt;
      Bucket bucket = std::move(inode.inline_bucket);
      if (inode.IsStriped()) {
        bucket = CO_TRY(co_await ReadBlock<Bucket>(GetBucketNumber(inode, name)));
      }
      const StoredEntry* entry = bucket.FindEntry(name);
      if (entry == nullptr) co_return std::nullopt;
      number = entry->inode;
      inode = CO_TRY(co_await ReadReferencedInode(number));
    }
    SnapshotInode result{number, CO_TRY(co_await session_.serial_table.GetSerialNumber(number)),
                         inode.status, std::move(inode.extended_attributes)};
    if (S_ISLNK(inode.status.mode)) result.symlink_target = inode.inline_data.GetView();
    result.status.allocated_bytes += inode.inline_data.size();
    result.parent = inode.parent;
    result.name = std::move(inode.name);
    co_return result;
  }

  Task<Result<SnapshotListingPage>> ListEntries(InodeNumber number,
                                                std::vector<BlockRange> ranges) const {
    Inode directory = CO_TRY(co_await ReadReferencedInode(number));
    if (directory.GetHistory().excludes_entries) co_return SnapshotListingPage();
    SnapshotListingPage page{std::move(directory.inline_bucket.entries)};
    if (ranges.empty()) {
      for (const BlockNumber stripe : directory.stripes) {
        ranges.push_back({stripe, directory.GetStripeSize()});
      }
    }
    std::vector<Task<Result<>>> scans;
    scans.reserve(ranges.size());
    for (const BlockRange range : ranges) scans.push_back(ListBuckets(range, page));
    CO_TRY(co_await WhenAllSucceed(std::move(scans)));
    co_return page;
  }

  Task<Result<Buffer>> ReadFile(InodeNumber number, uint64_t offset, uint32_t size) const {
    const Inode inode = CO_TRY(co_await ReadReferencedInode(number));
    if (offset >= inode.status.size || inode.IsDirectory()) co_return Buffer();
    const uint64_t end = std::min(offset + size, inode.status.size);
    ByteRanges bytes;
    bytes.Insert(0, inode.inline_data);
    std::vector<Task<Result<>>> reads;
    for (uint32_t index = offset / kPageSpan; index * kPageSpan < end; ++index) {
      if (index >= inode.GetPageCount() || inode.IsPageStale(index)) continue;
      MapPage page = inode.first_page;
      if (index > 0) page = CO_TRY(co_await ReadBlock<MapPage>(inode.GetPageNumber(index)));
      for (const Extent& extent :
           RemoveByteRanges(page.extents, {{ByteRange{0, offset}, ByteRange{end, UINT64_MAX}}})) {
        reads.push_back(ReadExtent(extent, bytes));
      }
    }
    CO_TRY(co_await WhenAllSucceed(std::move(reads)));
    co_return ConcatenateBuffers(bytes.GetBytes(offset, end));
  }

 private:
  Result<> ValidateNumber(BlockNumber number) const {
    if (GetGroupId(number) < session_.membership.GetMap().groups.size()) return {};
    return MakeError(ErrorCode::kInvalidArgument, "block {:#x} is in no group", number);
  }

  Task<Result<Inode>> ReadReferencedInode(InodeNumber number) const {
    Inode inode = CO_TRY(co_await ReadBlock<Inode>(number));
    if (IsInSnapshot(inode)) co_return inode;
    co_return MakeError(ErrorCode::kCorrupt, "the snapshot lacks inode {}", number);
  }

  Task<Result<>> ListBuckets(BlockRange range, SnapshotListingPage& listing) const {
    CO_TRY(ValidateNumber(range.first));
    ScanPage page = CO_TRY(co_await session_.blocks.Scan({range, kListedBucketCount}));
    std::vector<Task<Result<Bucket>>> buckets;
    buckets.reserve(page.blocks.size());
    for (Block& block : page.blocks) buckets.push_back(ResolveBlock<Bucket>(std::move(block)));
    co_await YieldToOtherTasks();
    for (Bucket& bucket : CO_TRY(co_await WhenAllSucceed(std::move(buckets)))) {
      std::ranges::move(bucket.entries, std::back_inserter(listing.entries));
    }
    if (page.remainder.count > 0) listing.remainders.push_back(page.remainder);
    co_return {};
  }

  Task<Result<>> ReadExtent(Extent extent, ByteRanges& bytes) const {
    bytes.Insert(extent.offset,
                 CO_TRY(co_await session_.data.Read(
                     {extent.block, extent.block_size, extent.block_offset, extent.size},
                     /*fetches_whole_block=*/true)));
    co_return {};
  }

  Session& session_;
  cluster::SnapshotGeneration generation_;
};

void CompareEntries(InodeNumber directory, const Bucket& old_bucket, const Bucket& new_bucket,
                    SnapshotChangePage& changes) {
  for (const bool is_added : {false, true}) {
    for (const StoredEntry& entry : (is_added ? new_bucket : old_bucket).entries) {
      const StoredEntry* other = (is_added ? old_bucket : new_bucket).FindEntry(entry.name);
      if (other == nullptr || other->inode != entry.inode) {
        changes.entries.push_back({directory, entry, is_added});
      }
    }
  }
}

// A compaction or a preallocation changes neither the contents nor the attributes.
Buffer EncodeVisibleState(const Inode& inode) {
  InodeStatus status = inode.status;
  status.allocated_bytes = 0;
  return Encode(status, inode.data_version, inode.extended_attributes);
}

// A change of a map page changes the inode too.
Task<Result<>> CompareBlock(const SnapshotReader& old_reader, const SnapshotReader& new_reader,
                            Block block, SnapshotChangePage& changes) {
  const auto tag = Decoder(block.data).ReadValue<uint8_t>();
  if (tag == Bucket::kFormatTag) {
    const InodeNumber directory = CO_TRY(DecodeBlock<Bucket>(block)).history.owner;
    const Bucket old_bucket = CO_TRY(co_await old_reader.ResolveBlock<Bucket>(block));
    const Bucket new_bucket = CO_TRY(co_await new_reader.ResolveBlock<Bucket>(block));
    CompareEntries(directory, old_bucket, new_bucket, changes);
  } else if (tag == Inode::kFormatTag) {
    Inode old_inode = CO_TRY(co_await old_reader.ResolveBlock<Inode>(block));
    Inode new_inode = CO_TRY(co_await new_reader.ResolveBlock<Inode>(block));
    if (!IsInSnapshot(old_inode) || !IsInSnapshot(new_inode)) co_return {};
    for (Inode* inode : {&old_inode, &new_inode}) {
      if (inode->GetHistory().excludes_entries) inode->inline_bucket = {};
    }
    CompareEntries(block.range.first, old_inode.inline_bucket, new_inode.inline_bucket, changes);
    if (EncodeVisibleState(old_inode).GetView() != EncodeVisibleState(new_inode).GetView()) {
      changes.modified_inodes.push_back(block.range.first);
    }
  }
  co_return {};
}

Task<Result<SnapshotChangePage>> CompareRange(Session& session, cluster::SnapshotRecord old_record,
                                              cluster::SnapshotRecord new_record,
                                              BlockRange range) {
  const SnapshotReader old_reader(session, old_record);
  const SnapshotReader new_reader(session, new_record);
  ScanPage page = CO_TRY(co_await ScanChangedBlocks(
      session, range, GetFirstVersion(std::min(old_record.tick, new_record.tick))));
  SnapshotChangePage changes;
  std::vector<Task<Result<>>> comparisons;
  comparisons.reserve(page.blocks.size());
  for (Block& block : page.blocks) {
    comparisons.push_back(CompareBlock(old_reader, new_reader, std::move(block), changes));
  }
  CO_TRY(co_await WhenAllSucceed(std::move(comparisons)));
  if (page.remainder.count > 0) changes.remainders.push_back(page.remainder);
  co_return changes;
}

}  // namespace

Task<Result<std::optional<SnapshotInode>>> ReadSnapshot(Session& session,
                                                        SnapshotLookupRequest request) {
  const SnapshotReader reader(session, CO_TRY(FindReadySnapshot(session, request.snapshot)));
  co_return co_await VerifyRead(session, {request.snapshot},
                                reader.LookUp(request.inode, std::move(request.name)));
}

Task<Result<SnapshotListingPage>> ReadSnapshot(Session& session, SnapshotListingRequest request) {
  const SnapshotReader reader(session, CO_TRY(FindReadySnapshot(session, request.snapshot)));
  co_return co_await VerifyRead(
      session, {request.snapshot},
      reader.ListEntries(request.directory, std::move(request.remainders)));
}

Task<Result<Buffer>> ReadSnapshot(Session& session, SnapshotReadRequest request) {
  if (request.size > kWindowSize) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a read of {} bytes exceeds {}", request.size,
                        kWindowSize);
  }
  const SnapshotReader reader(session, CO_TRY(FindReadySnapshot(session, request.snapshot)));
  co_return co_await VerifyRead(session, {request.snapshot},
                                reader.ReadFile(request.inode, request.offset, request.size));
}

Task<Result<SnapshotChangePage>> ReadSnapshot(Session& session, CompareSnapshotsRequest request) {
  cluster::SnapshotRecord old_record = CO_TRY(FindReadySnapshot(session, request.old_snapshot));
  cluster::SnapshotRecord new_record = CO_TRY(FindReadySnapshot(session, request.new_snapshot));
  co_return co_await VerifyRead(
      session, {request.old_snapshot, request.new_snapshot},
      CompareRange(session, std::move(old_record), std::move(new_record), request.range));
}

Task<Result<SnapshotChangePage>> ReadSnapshot(Session& session, SnapshotChangesRequest request) {
  const CompareSnapshotsRequest comparison{request.old_snapshot, request.new_snapshot};
  SnapshotChangePage changes;
  for (SnapshotChangePage& page :
       CO_TRY(co_await CallPrimaries(session, comparison, request.ranges))) {
    std::ranges::move(page.entries, std::back_inserter(changes.entries));
    std::ranges::copy(page.modified_inodes, std::back_inserter(changes.modified_inodes));
    std::ranges::copy(page.remainders, std::back_inserter(changes.remainders));
  }
  co_return changes;
}

}  // namespace wutong::fs
