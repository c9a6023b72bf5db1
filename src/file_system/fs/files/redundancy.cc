#include "fs/files/redundancy.h"

#include "fs/caching/inode_locks.h"
#include "fs/files/file_commit.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// A restarted replica is complete again within seconds. A flush waits for that about as long as the
// rewrite would take, which at most doubles its duration.
constexpr Duration kRewriteTimePerMiB = 4ms;

Task<> WaitForResync(Session& session, const OpenFile& file) {
  while (!file.unflushed_blocks.ListWithoutRedundancy(session.membership.GetMap()).empty()) {
    co_await session.membership.GetChangeCondition().Wait();
  }
}

Task<Result<>> RewriteBlocks(Session& session, OpenFile& file, CachedInode* pinned,
                             WrittenBlocks blocks) {
  uint64_t offset = blocks.offsets.begin;
  while (offset < blocks.offsets.end) {
    if (!blocks.LacksRedundancy(session.membership.GetMap())) co_return {};
    co_await session.log.WaitForCapacity();
    // Each batch pins the lock anew, so that peers can use the file in between.
    LockedInode locked;
    if (pinned == nullptr) locked = CO_TRY(co_await LockInode(session, {file.inode, lock::kModeX}));
    CachedInode& cached = pinned != nullptr ? *pinned : *locked.cached;
    const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
    offset = CO_TRY(co_await FileCommit(session, cached, file).RewriteBatch(blocks, offset));
  }
  co_await session.log.WaitUntilDurable(file.last_sequence);
  file.unflushed_blocks.Erase(blocks);
  co_return {};
}

}  // namespace

Task<Result<>> RestoreRedundancy(Session& session, OpenFile& file, CachedInode* pinned) {
  const std::vector<WrittenBlocks> entries =
      file.unflushed_blocks.ListWithoutRedundancy(session.membership.GetMap());
  uint64_t byte_count = 0;
  for (const WrittenBlocks& blocks : entries) byte_count += blocks.byte_count;
  co_await RunWithTimeout(WaitForResync(session, file), kRewriteTimePerMiB * (byte_count / kMiB));
  for (const WrittenBlocks& blocks : entries) {
    CO_TRY(co_await RewriteBlocks(session, file, pinned, blocks));
  }
  co_return {};
}

}  // namespace wutong::fs
