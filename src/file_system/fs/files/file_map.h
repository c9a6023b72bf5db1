// The map from a file's offsets to data blocks. The caller holds S or X on the inode.
#pragma once

#include <boost/container/flat_map.hpp>
#include <span>

#include "fs/change.h"

namespace wutong::fs {

// The map pages that one operation uses.
class FileMap {
 public:
  FileMap(Session& session, CachedInode& file) : session_(session), file_(file) {}

  // Gives block numbers to the pages below offset `end`. Requires X and `content_mutex`.
  Task<Result<>> AllocatePages(uint64_t end);
  // Loads the pages that cover [begin, end). They stay current while this object exists.
  Task<Result<>> LoadPages(uint64_t begin, uint64_t end);
  // Returns the first page from `first_page` on that may have extents, or nullopt.
  Task<Result<std::optional<uint32_t>>> FindPage(uint32_t first_page);

  size_t CountExtents(uint32_t page) const { return GetPage(page).extents.size(); }
  // Returns the extents in [begin, end), clipped to it. The pages must be loaded.
  std::vector<Extent> GetExtents(uint64_t begin, uint64_t end) const;
  // Whether a snapshot would keep a block of those extents after an overwrite.
  bool HasPreservedBlocks(uint64_t begin, uint64_t end) const;
  // Returns the offset of a window in a loaded page that has over `max_extent_count` extents.
  std::optional<uint64_t> FindOversizedWindow(size_t max_extent_count) const;

  // Replaces the extents in [begin, end), which lies in one page, with `extents`, and frees the
  // blocks that are no longer referenced. The caller adds new blocks to `change`.
  void ReplaceExtents(Change& change, uint64_t begin, uint64_t end,
                      std::span<const Extent> extents);
  // Prepares RemoveRange with the same arguments. Requires X and `content_mutex`.
  Task<Result<>> PrepareRemoval(uint64_t begin, uint64_t end);
  // Removes the extents in [begin, end) in constant time: the pages between the first and the last
  // are only marked as stale.
  void RemoveRange(Change& change, uint64_t begin, uint64_t end);
  // Has PutPages log the loaded page `index`.
  void MarkChanged(uint32_t index);
  // Logs the changed pages and the inode.
  void PutPages(Change& change, bool changes_contents = true);

 private:
  MapPage& GetPage(uint32_t index) const;

  Session& session_;
  CachedInode& file_;
  std::map<uint32_t, std::shared_ptr<MapPage>> pages_;
  std::set<uint32_t> changed_pages_;
};

// Returns `extents` without the bytes of `ranges`. Both are ascending and disjoint.
std::vector<Extent> RemoveByteRanges(std::span<const Extent> extents,
                                     std::span<const ByteRange> ranges);

using BlockSizes = boost::container::flat_map<BlockNumber, uint32_t>;
// Returns the size of each block that `extents` refer to.
BlockSizes GetBlockSizes(std::span<const Extent> extents);

// Removes all extents of the preserved `page`, and drops their blocks.
void DiscardPageBlocks(Change& change, Inode& inode, MapPage& page);
// Frees a bounded number of stale pages, if possible from `first_page` on. There must be one at or
// after `first_page`. Requires X and `content_mutex`.
Task<Result<>> FreeStalePages(Session& session, CachedInode& file, uint32_t first_page = 0);

}  // namespace wutong::fs
