#include "fs/caching/sequence_prefetcher.h"

#include <sys/stat.h>

#include "fs/files/file_read.h"
#include "fs/names/directory.h"

namespace wutong::fs {
namespace {

// A composite reads one sequence for each of its layers.
constexpr size_t kMaxSequenceCount = 64;
constexpr int kMaxPrefetchedFrameCount = 4;

Task<Result<LockedInode>> LockFrame(Session& session, InodeNumber parent, std::string name) {
  LockedInode directory =
      CO_TRY(co_await LockInode(session, MakeReadRequest(session, parent, S_IFDIR)));
  auto found = co_await WatchBucket(session, directory, name, FindEntry(session, directory, name));
  const std::optional<StoredEntry> entry = CO_TRY(std::move(found).value_or(std::nullopt));
  if (!entry || !S_ISREG(entry->type)) co_return MakePosixError(ENOENT);
  directory = {};
  co_return co_await LockInode(session,
                               MakeReadRequest(session, entry->inode, S_IFREG, lock::kOpen));
}

// The program's own lookup or read reports any error.
Task<> PrefetchFrames(Session& session, InodeNumber parent, FrameName name) {
  uint64_t remaining_bytes = Readahead::kMaxWindowBytes;
  for (int count = 0; count < kMaxPrefetchedFrameCount && remaining_bytes > 0; ++count) {
    const Result<LockedInode> frame = co_await LockFrame(session, parent, name.Format());
    // The kernel probably has the pages of a file that has been opened.
    if (!frame || frame->cached->has_been_opened) co_return;
    const uint64_t size = std::min(remaining_bytes, frame->GetInode().status.size);
    PrefetchFileStart(session, *frame->cached, size);
    remaining_bytes -= size;
    name = name.MakeSuccessor();
  }
}

}  // namespace

void SequencePrefetcher::RecordEndOfFile(const CachedInode& file) {
  const std::optional<FrameName> name = FrameName::Parse(file.last_name);
  if (!name || file.last_parent == 0) return;
  const bool was_expected = std::erase(expected_frames_, std::pair(file.last_parent, *name)) > 0;
  if (expected_frames_.size() == kMaxSequenceCount) expected_frames_.pop_front();
  const auto& [parent, successor] =
      expected_frames_.emplace_back(file.last_parent, name->MakeSuccessor());
  if (was_expected && successor.Format().size() <= kMaxNameLength) {
    session_.membership.GetScope().Spawn(PrefetchFrames(session_, parent, successor));
  }
}

}  // namespace wutong::fs
