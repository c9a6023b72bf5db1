#include "fs/files/preallocation.h"

#include "fs/caching/inode_locks.h"
#include "fs/files/file_commit.h"

namespace wutong::fs {
namespace {

constexpr uint64_t kStepBytes = 8 * kWindowSize;

// Returns the parts of `range` that have neither an extent nor inline data.
Task<Result<std::vector<ByteRange>>> ListHoles(Session& session, CachedInode& cached,
                                               ByteRange range) {
  FileMap map(session, cached);
  CO_TRY(co_await map.LoadPages(range.begin, range.end));
  std::vector<ByteRange> holes;
  uint64_t offset = std::max<uint64_t>(range.begin, cached.inode.inline_data.size());
  for (const Extent& extent : map.GetExtents(offset, range.end)) {
    if (offset < extent.offset) holes.push_back({offset, extent.offset});
    offset = extent.GetEnd();
  }
  if (offset < range.end) holes.push_back({offset, range.end});
  co_return holes;
}

// Takes X, which the caller needs next.
Task<Result<uint64_t>> CountHoleBytes(Session& session, InodeNumber inode, ByteRange range) {
  const LockedInode locked = CO_TRY(co_await LockInode(session, {inode, lock::kModeX}));
  const std::vector<ByteRange> holes = CO_TRY(co_await ListHoles(session, *locked.cached, range));
  uint64_t byte_count = 0;
  for (const ByteRange hole : holes) byte_count += hole.end - hole.begin;
  co_return byte_count;
}

// Whether a snapshot keeps some of the stored bytes of `range`.
Task<Result<bool>> IsPreserved(Session& session, InodeNumber inode, ByteRange range) {
  if (session.membership.GetMap().snapshots.records.empty()) co_return false;
  const LockedInode locked = CO_TRY(co_await LockInode(session, {inode, lock::kModeX}));
  FileMap map(session, *locked.cached);
  CO_TRY(co_await map.LoadPages(range.begin, range.end));
  co_return map.HasPreservedBlocks(range.begin, range.end);
}

// Commits at most one transaction, and returns the offset at which to continue.
Task<Result<uint64_t>> StoreZeroBatch(Session& session, OpenFile& file, ByteRange range,
                                      bool stops_at_size) {
  const uint64_t hole_bytes = CO_TRY(co_await CountHoleBytes(session, file.inode, range));
  if (hole_bytes == 0) co_return range.end;
  const SpaceReservation reservation = CO_TRY(co_await session.space.Reserve(hole_bytes));
  co_await session.log.WaitForCapacity();
  const LockedInode locked = CO_TRY(co_await LockInode(session, {file.inode, lock::kModeX}));
  const Semaphore::Permit permit = co_await locked.cached->content_mutex.Acquire();
  if (stops_at_size) range.end = std::min(range.end, locked.GetInode().status.size);
  if (range.begin >= range.end) co_return kMaxFileSize;

  const std::vector<ByteRange> holes = CO_TRY(co_await ListHoles(session, *locked.cached, range));
  if (holes.empty()) co_return range.end;
  ByteRanges zeros;
  for (ByteRange hole : holes) {
    for (const Buffer& piece : ByteRanges().GetBytes(hole.begin, hole.end)) {
      zeros.Insert(hole.begin, piece);
      hole.begin += piece.size();
    }
  }
  const uint64_t end = CO_TRY(co_await FileCommit(session, *locked.cached, file).StoreZeros(zeros));
  co_return std::max(range.begin, end);
}

// Fails with ENOSPC if the holes of `range` certainly do not fit.
Task<Result<>> CheckPreallocationFits(Session& session, InodeNumber inode, ByteRange range) {
  uint64_t min_hole_bytes = range.end - range.begin;
  {
    const LockedInode locked = CO_TRY(co_await LockInode(session, {inode, lock::kModeX}));
    // Buffered data fills holes too.
    CO_TRY(co_await session.write_back.Commit(*locked.cached));
    const Inode& stored = locked.GetInode();
    min_hole_bytes -=
        std::min(std::clamp(stored.GetMappedEnd(), range.begin, range.end) - range.begin,
                 MakeAttributes(session, locked).status.allocated_bytes);
  }
  if (min_hole_bytes == 0) co_return {};
  co_return co_await session.space.CheckAvailable(min_hole_bytes);
}

Task<Result<>> StoreZeros(Session& session, OpenFile& file, ByteRange range, bool stops_at_size,
                          const CallStatus* call) {
  if (stops_at_size) {
    range.end = std::min(
        range.end, CO_TRY(co_await LockInodeForRead(session, file.inode)).GetInode().status.size);
  }
  while (range.begin < range.end) {
    CO_TRY(CheckNotAbandoned(call));
    const uint64_t end = std::min(range.end, ((range.begin / kStepBytes) + 1) * kStepBytes);
    range.begin = CO_TRY(co_await StoreZeroBatch(session, file, {range.begin, end}, stops_at_size));
    co_await YieldIfOverdue();
  }
  co_return co_await session.write_back.Flush(file);
}

}  // namespace

Task<Result<>> PreallocateRange(Session& session, OpenFile& file, ByteRange range,
                                const CallStatus* call) {
  CO_TRY(co_await CheckPreallocationFits(session, file.inode, range));
  CO_TRY(co_await session.space.WaitForUpdateSpace(file.inode));
  co_return co_await StoreZeros(session, file, range, /*stops_at_size=*/false, call);
}

Task<Result<>> StoreZerosInHoles(Session& session, OpenFile& file, ByteRange range,
                                 const CallStatus* call) {
  return StoreZeros(session, file, range, /*stops_at_size=*/true, call);
}

Task<Result<SpaceReservation>> ReserveWriteSpace(Session& session, const OpenFile& file,
                                                 const WriteRequest& request) {
  SpaceManager& space = session.space;
  const uint64_t size = request.data.size();
  const bool skips_survey = space.HasRecentlyRefused(size);
  if (!skips_survey) {
    Result<SpaceReservation> reservation = co_await space.Reserve(size);
    if (reservation) co_return reservation;
  }
  uint64_t offset = request.offset.value_or(0);
  if (!request.offset) {
    offset =
        MakeAttributes(session, CO_TRY(co_await LockInode(session, {file.inode, lock::kModeX})))
            .status.size;
  }
  if (offset > kMaxFileSize - size) co_return MakePosixError(EFBIG);
  const ByteRange range{offset, offset + size};
  const uint64_t hole_bytes = CO_TRY(co_await CountHoleBytes(session, file.inode, range));
  // Refusing a write-back would drop its stores, which can wait for the snapshot's deletion.
  if (hole_bytes > 0 ||
      (!request.writeback_check && CO_TRY(co_await IsPreserved(session, file.inode, range)))) {
    if (skips_survey) co_return co_await space.Reserve(size);
    co_return MakePosixError(ENOSPC);
  }

  const auto count_rewritten_bytes = [&] {
    return kWindowSize * std::ranges::count_if(ListWindowOffsets(range), [&file](uint64_t window) {
             return !file.unreserved_windows.contains(window);
           });
  };
  while (!space.TryReserveHeadroom(count_rewritten_bytes())) {
    Result<SpaceReservation> reservation = co_await space.Reserve(size);
    if (reservation) co_return reservation;
    if (space.HasHeadroom()) continue;
    // The kernel has accepted the stores of a write-back, so their commit waits for space.
    if (request.writeback_check) break;
    co_return reservation;
  }
  co_return SpaceReservation();
}

std::vector<uint64_t> ListWindowOffsets(ByteRange range) {
  std::vector<uint64_t> offsets;
  for (uint64_t index = range.begin / kWindowSize; index * kWindowSize < range.end; ++index) {
    offsets.push_back(index * kWindowSize);
  }
  return offsets;
}

}  // namespace wutong::fs
