#include "fs/files/file_map.h"

#include <algorithm>

#include "fs/files/map_verification.h"
#include "fs/snapshots/block_history.h"

namespace wutong::fs {
namespace {

constexpr uint32_t kFreedPagesPerStep = 16;
// A step takes no further page once it has one extent for this many bytes of a log slot.
constexpr size_t kSlotBytesPerFreedExtent = 2 * kKiB;
// Bounds the size of an inode. A truncation may add one more.
constexpr size_t kMaxStaleRangeCount = 64;

bool IsPageStored(const Inode& inode, uint32_t index) {
  return index < inode.GetPageCount() && !inode.IsPageStale(index);
}

bool HasPagesInLostGroup(const cluster::ClusterMap& map, const Inode& inode) {
  return std::ranges::any_of(inode.GetRanges(), [&map](BlockRange range) {
    const GroupId group = GetGroupId(range.first);
    return group < map.groups.size() && map.groups[group].GetLastLossEpoch() > 0;
  });
}

void InsertPageRange(std::vector<PageRange>& ranges, PageRange added) {
  const auto first = std::ranges::lower_bound(ranges, added.first, {}, &PageRange::end);
  const auto last = std::ranges::upper_bound(ranges, added.end, {}, &PageRange::first);
  if (first != last) {
    added = {std::min(added.first, first->first), std::max(added.end, std::prev(last)->end)};
  }
  ranges.insert(ranges.erase(first, last), added);
}

// `removed` must lie within one of `ranges`.
void ErasePageRange(std::vector<PageRange>& ranges, PageRange removed) {
  const auto position = std::ranges::upper_bound(ranges, removed.first, {}, &PageRange::end);
  const PageRange previous = *position;
  ranges.erase(position);
  if (previous.first < removed.first) InsertPageRange(ranges, {previous.first, removed.first});
  if (removed.end < previous.end) InsertPageRange(ranges, {removed.end, previous.end});
}

Extent ClipExtent(Extent extent, uint64_t begin, uint64_t end) {
  begin = std::max(begin, extent.offset);
  end = std::min(end, extent.GetEnd());
  extent.block_offset += begin - extent.offset;
  extent.offset = begin;
  extent.size = end - begin;
  return extent;
}

// Returns the index range of the extents that intersect [begin, end).
std::pair<size_t, size_t> FindExtents(const std::vector<Extent>& extents, uint64_t begin,
                                      uint64_t end) {
  return {std::ranges::upper_bound(extents, begin, {}, &Extent::GetEnd) - extents.begin(),
          std::ranges::lower_bound(extents, end, {}, &Extent::offset) - extents.begin()};
}

}  // namespace

std::vector<Extent> RemoveByteRanges(std::span<const Extent> extents,
                                     std::span<const ByteRange> ranges) {
  std::vector<Extent> remaining;
  auto range = ranges.begin();
  for (const Extent& extent : extents) {
    for (uint64_t position = extent.offset; position < extent.GetEnd(); position = range->end) {
      while (range != ranges.end() && range->end <= position) ++range;
      const uint64_t kept_end = range == ranges.end() ? UINT64_MAX : range->begin;
      if (position < kept_end) remaining.push_back(ClipExtent(extent, position, kept_end));
      if (kept_end >= extent.GetEnd()) break;
    }
  }
  return remaining;
}

BlockSizes GetBlockSizes(std::span<const Extent> extents) {
  std::vector<std::pair<BlockNumber, uint32_t>> sizes;
  sizes.reserve(extents.size());
  for (const Extent& extent : extents) sizes.emplace_back(extent.block, extent.block_size);
  return {sizes.begin(), sizes.end()};
}

Task<Result<>> FileMap::AllocatePages(uint64_t end) {
  Inode& inode = file_.inode;
  Allocator& allocator = session_.allocator;
  if (end > kPageSpan && !inode.HasMapPages()) {
    inode.small_map_range =
        CO_TRY(co_await allocator.AllocateMapRange(file_.number, kSmallMapPageCount));
    file_.has_verified_map = true;
  }
  if (end > inode.GetPageCount() * kPageSpan) {
    inode.map_range = CO_TRY(co_await allocator.AllocateMapRange(file_.number, kMaxPageCount));
  }
  co_return {};
}

Task<Result<>> FileMap::LoadPages(uint64_t begin, uint64_t end) {
  for (uint32_t index = std::max<uint64_t>(1, begin / kPageSpan); index * kPageSpan < end;) {
    if (!file_.pages.contains(index)) {
      const Version version = file_.version;
      MapPage page;
      if (IsPageStored(file_.inode, index)) {
        page = CO_TRY(DecodeBlock<MapPage>(
            CO_TRY(co_await session_.metadata.Read(file_.inode.GetPageNumber(index)))));
      }
      // Another task may have changed the page and then evicted it.
      if (file_.version != version) continue;
      session_.inodes.InsertPage(file_, index, std::move(page));
    }
    pages_[index] = file_.pages.at(index);
    ++index;
  }
  co_return {};
}

Task<Result<std::optional<uint32_t>>> FileMap::FindPage(uint32_t first_page) {
  const Inode& inode = file_.inode;
  if (first_page == 0) co_return 0;
  for (uint32_t index = first_page; index < inode.GetPageCount();) {
    const auto stale = std::ranges::upper_bound(inode.stale_pages, index, {}, &PageRange::end);
    const uint32_t end = stale == inode.stale_pages.end() ? kMaxPageCount : stale->first;
    if (end <= index) {
      index = stale->end;
      continue;
    }
    const BlockRange range = inode.GetPageBlocks({index, end});
    const ScanPage page = CO_TRY(co_await session_.metadata.Scan({range, 1, false}));
    if (!page.blocks.empty()) co_return index + (page.blocks.front().range.first - range.first);
    index += range.count - page.remainder.count;
  }
  co_return std::nullopt;
}

MapPage& FileMap::GetPage(uint32_t index) const {
  return index == 0 ? file_.inode.first_page : *pages_.at(index);
}

bool FileMap::HasPreservedBlocks(uint64_t begin, uint64_t end) const {
  const cluster::SnapshotTable& table = session_.membership.GetMap().snapshots;
  const GenerationRange visible = GetVisibleGenerations(file_.inode);
  const uint64_t generation = std::min(table.generation, visible.end);
  return std::ranges::any_of(GetExtents(begin, end), [&](const Extent& extent) {
    const BlockHistory& history = GetPage(extent.offset / kPageSpan).history;
    // The first case is a page whose next change stores a pre-image.
    return (history.generation < generation &&
            table.HasSnapshotIn(std::max(visible.first, history.generation), generation - 1)) ||
           (!history.pre_images.empty() &&
            !std::ranges::binary_search(history.unshared_blocks, extent.block));
  });
}

std::vector<Extent> FileMap::GetExtents(uint64_t begin, uint64_t end) const {
  std::vector<Extent> found;
  if (begin >= end) return found;
  for (uint32_t index = begin / kPageSpan; index * kPageSpan < end; ++index) {
    const std::vector<Extent>& extents = GetPage(index).extents;
    const auto [first, last] = FindExtents(extents, begin, end);
    for (size_t i = first; i < last; ++i) found.push_back(ClipExtent(extents[i], begin, end));
  }
  return found;
}

std::optional<uint64_t> FileMap::FindOversizedWindow(size_t max_extent_count) const {
  std::vector<const MapPage*> pages{&file_.inode.first_page};
  for (const auto& [index, page] : pages_) pages.push_back(page.get());
  for (const MapPage* page : pages) {
    for (size_t i = max_extent_count; i < page->extents.size(); ++i) {
      const uint64_t window_offset = page->extents[i].offset / kWindowSize * kWindowSize;
      if (page->extents[i - max_extent_count].offset >= window_offset) return window_offset;
    }
  }
  return std::nullopt;
}

void FileMap::ReplaceExtents(Change& change, uint64_t begin, uint64_t end,
                             std::span<const Extent> extents) {
  const uint32_t index = begin / kPageSpan;
  MapPage& map_page = GetPage(index);
  if (index == 0) {
    change.PreserveInode(file_);
  } else if (IsPageStored(file_.inode, index)) {
    change.PreservePage(file_, map_page);
  }
  std::vector<Extent>& page = map_page.extents;
  // All extents of a block are in one window, so whole windows show which blocks are still in use.
  const auto [first, last] = FindExtents(page, begin / kWindowSize * kWindowSize,
                                         (end + kWindowSize - 1) / kWindowSize * kWindowSize);
  const std::span<const Extent> previous = std::span(page).subspan(first, last - first);
  std::vector<Extent> updated = RemoveByteRanges(previous, {{ByteRange{begin, end}}});
  updated.insert(updated.end(), extents.begin(), extents.end());
  std::ranges::sort(updated, {}, &Extent::offset);

  const BlockSizes kept_blocks = GetBlockSizes(updated);
  const BlockSizes previous_blocks = GetBlockSizes(previous);
  for (const auto& [block, size] : previous_blocks) {
    if (!kept_blocks.contains(block)) change.DropDataBlock(file_.inode, map_page, block, size);
  }
  std::vector<BlockNumber>& unshared = map_page.history.unshared_blocks;
  for (const auto& [block, size] : kept_blocks) {
    if (map_page.history.pre_images.empty() || previous_blocks.contains(block)) continue;
    unshared.insert(std::ranges::lower_bound(unshared, block), block);
  }
  page.insert(page.erase(page.begin() + first, page.begin() + last), updated.begin(),
              updated.end());
  MarkChanged(index);
}

void FileMap::MarkChanged(uint32_t index) {
  if (index > 0 && IsPageStored(file_.inode, index)) changed_pages_.insert(index);
}

Task<Result<>> FileMap::PrepareRemoval(uint64_t begin, uint64_t end) {
  if (begin >= end) co_return {};
  // The repair after a loss deletes a file that lacks a page, even if it has been rewritten.
  if (HasPagesInLostGroup(session_.membership.GetMap(), file_.inode)) {
    CO_TRY(co_await VerifyMapPages(session_, file_));
  }
  CO_TRY(co_await LoadPages(begin, begin + 1));
  if (end == kMaxFileSize) co_return {};
  while (file_.inode.stale_pages.size() >= kMaxStaleRangeCount) {
    CO_TRY(co_await FreeStalePages(session_, file_));
  }
  co_return co_await LoadPages(end, end + 1);
}

void FileMap::RemoveRange(Change& change, uint64_t begin, uint64_t end) {
  if (begin >= end) return;
  Inode& inode = file_.inode;
  const PageRange whole_pages(begin / kPageSpan + 1, end / kPageSpan);
  ReplaceExtents(change, begin, std::min(end, whole_pages.first * kPageSpan), {});
  if (!inode.HasMapPages() || inode.GetMappedEnd() <= whole_pages.first * kPageSpan) return;
  if (whole_pages.first <= whole_pages.end && end % kPageSpan != 0) {
    ReplaceExtents(change, whole_pages.end * kPageSpan, end, {});
  }
  if (whole_pages.first >= whole_pages.end) return;
  InsertPageRange(inode.stale_pages, whole_pages);
  for (auto& [index, page] : file_.pages) {
    if (inode.IsPageStale(index)) page->extents.clear();
  }
  change.AddOrphan(file_.number);
}

void FileMap::PutPages(Change& change, bool changes_contents) {
  for (const uint32_t index : std::exchange(changed_pages_, {})) {
    change.PutBlock(file_.inode.GetPageNumber(index), EncodeBlock(GetPage(index)));
  }
  // A new `data_version` fails the uncommitted writes of a fenced peer.
  if (changes_contents) {
    file_.inode.data_version = session_.membership.GetVersionClock().IssueVersion();
  }
  change.PutInode(file_);
}

void DiscardPageBlocks(Change& change, Inode& inode, MapPage& page) {
  for (const auto& [block, size] : GetBlockSizes(page.extents)) {
    change.DropDataBlock(inode, page, block, size);
  }
  page.extents.clear();
}

Task<Result<>> FreeStalePages(Session& session, CachedInode& file, uint32_t first_page) {
  Inode& inode = file.inode;
  co_await session.log.WaitForCapacity();
  PageRange freed = *std::ranges::upper_bound(inode.stale_pages, first_page, {}, &PageRange::end);
  // Starting inside the range splits it.
  if (inode.stale_pages.size() < kMaxStaleRangeCount) {
    freed.first = std::max(freed.first, first_page);
  }
  BlockRange range = inode.GetPageBlocks(freed);
  const BlockNumber range_first = range.first;
  const BlockNumber range_end = range.GetEnd();
  const uint32_t scanned_end = freed.first + range.count;
  ScanPage scan;
  for (; scan.blocks.empty() && range.count > 0; range = scan.remainder) {
    scan = CO_TRY(co_await session.metadata.Scan({range, kFreedPagesPerStep}));
  }
  std::vector<MapPage> pages;
  for (size_t extent_count = 0; const Block& block : scan.blocks) {
    if (extent_count * kSlotBytesPerFreedExtent >= session.log.GetSlotBytes()) {
      range = {block.range.first, range_end - block.range.first};
      break;
    }
    pages.push_back(CO_TRY(DecodeBlock<MapPage>(block)));
    extent_count += pages.back().extents.size();
  }

  Change change(session);
  for (size_t i = 0; i < pages.size(); ++i) {
    const BlockNumber number = scan.blocks[i].range.first;
    if (!pages[i].extents.empty()) {
      change.PreservePage(file, pages[i]);
      DiscardPageBlocks(change, inode, pages[i]);
      change.PutBlock(number, EncodeBlock(pages[i]));
    }
    // A stale page is cached without being read.
    const auto cached = file.pages.find(freed.first + (number - range_first));
    if (cached != file.pages.end()) cached->second->history = pages[i].history;
  }
  // The pages below the remainder are now absent or empty.
  if (scanned_end - range.count < inode.GetPageCount()) freed.end = scanned_end - range.count;
  ErasePageRange(inode.stale_pages, freed);
  change.PutInode(file);
  change.Commit(Visibility::kImmediate);
  co_return {};
}

}  // namespace wutong::fs
