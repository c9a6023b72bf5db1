#include "store/manifest.h"

#include "base/concatenate_buffers.h"

namespace wutong::store {
namespace {

// Starts each page of the chain. A part of the encoded manifest follows.
struct ChainHeader {
  PagePointer next_page;
  uint32_t later_page_count = 0;
  uint32_t part_size = 0;
};
constexpr size_t kMaxPartSize = kPageSize - sizeof(ChainHeader);
constexpr uint32_t kMaxRootLevel = 32;

Result<> ValidateGroupRange(GroupId group, BlockRange range) {
  if (ValidateRange(range) && GetGroupId(range.first) == group) return {};
  return MakeError(ErrorCode::kCorrupt, "the record of group {} has the range first={:#x} count={}",
                   group, range.first, range.count);
}

Result<RangeTombstones> MakeRangeTombstones(GroupId group,
                                            const std::vector<RangeTombstone>& ranges) {
  RangeTombstones versions;
  for (const RangeTombstone& range : ranges) {
    TRY(ValidateGroupRange(group, range.range));
    versions.Add(range);
  }
  return versions;
}

}  // namespace

GroupRecord GroupRecord::FromGroup(GroupId id, const IndexedGroup& group) {
  return {group.floor,
          group.root,
          group.range_tombstones.ListAll(id),
          group.unswept_ranges.ListAll(id),
          group.damaged_ranges,
          group.is_partly_dropped,
          group.detached_subtrees,
          group.placeholders};
}

Result<IndexedGroup> GroupRecord::ToGroup(GroupId id) const {
  if (root && root->level > kMaxRootLevel) {
    return MakeError(ErrorCode::kCorrupt, "the root of group {} has level {}", id, root->level);
  }
  if (root) TRY(ValidateGroupRange(id, root->GetRange()));
  IndexedGroup group{.floor = floor, .root = root, .is_partly_dropped = is_partly_dropped};
  group.range_tombstones = TRY(MakeRangeTombstones(id, range_tombstones));
  group.unswept_ranges = TRY(MakeRangeTombstones(id, unswept_ranges));
  for (const DamagedRange& damaged : damaged_ranges) TRY(ValidateGroupRange(id, damaged.range));
  group.damaged_ranges = damaged_ranges;
  for (const Subtree& subtree : detached_subtrees) TRY(ValidateGroupRange(id, subtree.GetRange()));
  group.detached_subtrees = detached_subtrees;
  for (const BlockNumber number : placeholders) TRY(ValidateGroupRange(id, {number, 1}));
  group.placeholders = placeholders;
  return group;
}

Task<Result<StoredManifest>> ReadManifest(StoreDisk& disk, PagePointer first_page) {
  std::vector<PagePointer> pages{first_page};
  std::vector<Buffer> parts;
  while (parts.size() < pages.size()) {
    const Result<Buffer> page = co_await disk.ReadPage(pages.back(), CopySelection::kAll);
    if (!page) {
      co_return MakeError(page.error().code, "the disk's manifest has no valid copy: {}",
                          page.error().message);
    }
    const auto header = LoadFixed<ChainHeader>(page->data());
    parts.push_back(page->Slice(sizeof(header), std::min<size_t>(header.part_size, kMaxPartSize)));
    if (header.later_page_count > 0) pages.push_back(header.next_page);
  }
  Manifest manifest = CO_TRY(Decode<Manifest>(ConcatenateBuffers(parts)));
  co_return StoredManifest{std::move(manifest), std::move(pages)};
}

uint64_t CountManifestPages(Manifest manifest) {
  constexpr PagePointer kLongestPointer{{kMaxDataPageCount, kMaxDataPageCount},
                                        std::numeric_limits<uint64_t>::max()};
  for (auto& [id, group] : manifest.groups) {
    if (group.root) group.root->pointer = kLongestPointer;
  }
  std::ranges::fill(manifest.space_map.table_pages, kLongestPointer);
  return Encode(manifest).size() / kMaxPartSize + 1;
}

std::vector<PagePointer> WriteManifest(const Manifest& manifest, uint64_t page_count,
                                       PageBatch& batch) {
  const Buffer encoded = Encode(manifest);
  CHECK(encoded.size() <= page_count * kMaxPartSize);
  std::vector<PagePointer> pages(page_count);
  ChainHeader header;
  for (size_t index = page_count; index-- > 0; ++header.later_page_count) {
    const std::string_view part =
        encoded.GetView().substr(std::min(index * kMaxPartSize, encoded.size()), kMaxPartSize);
    header.part_size = part.size();
    std::string page(sizeof(header), 0);
    StoreFixed(page.data(), header);
    header.next_page = pages[index] = batch.AddPage(page.append(part));
  }
  return pages;
}

}  // namespace wutong::store
