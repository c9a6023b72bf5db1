#include "fs/caching/reader_attachment.h"

#include "base/codec.h"
#include "fs/files/file_map.h"

namespace wutong::fs {
namespace {

// More would delay the lock messages behind it.
constexpr size_t kMaxAttachedBytes = 128 * kKiB;
// Each commit before the close adds an extent, as when another task renames its own frame.
constexpr size_t kMaxExtentCount = 16;

}  // namespace

// An attachment is one data block. Several travel as the encoded contents of a block with the
// inode's number, which release 0.3.0 caches and never reads.
void AttachDataForReader(Session& session, const lock::LockRelease& release) {
  const std::shared_ptr<CachedInode> cached = session.inodes.Find(release.name);
  if (!cached || (release.dropped & lock::kWrite) == 0 ||
      (release.requested & lock::kModeX) != lock::kModeS) {
    return;
  }
  const std::vector<Extent>& extents = cached->inode.first_page.extents;
  if (extents.size() > kMaxExtentCount) return;
  size_t byte_count = 0;
  for (const auto& [number, size] : GetBlockSizes(extents)) byte_count += size;
  if (byte_count > kMaxAttachedBytes) return;
  std::vector<Block> blocks;
  for (const Extent& extent : extents) {
    if (std::optional<Block> block = session.data.TakeRecentWrite(extent.block)) {
      blocks.push_back(*std::move(block));
    }
  }
  if (blocks.empty()) return;
  session.locks.AttachToRelease(
      release.name, blocks.size() == 1
                        ? std::move(blocks.front())
                        : MakeBlock(release.name, blocks.front().version, Encode(blocks)));
}

void CacheAttachedData(Session& session, InodeNumber inode) {
  std::optional<Block> attachment = session.locks.TakeGrantAttachment();
  if (!attachment) return;
  if (attachment->range.first != inode) return session.data.InsertBlock(*std::move(attachment));
  // The reader fetches whatever is missing.
  if (!ValidateBlock(*attachment)) return;
  for (Block& block : Decode<std::vector<Block>>(attachment->data).value_or(std::vector<Block>())) {
    session.data.InsertBlock(std::move(block));
  }
}

}  // namespace wutong::fs
