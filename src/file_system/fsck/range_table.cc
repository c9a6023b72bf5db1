#include "fsck/range_table.h"

#include <algorithm>
#include <bit>

namespace wutong::fsck {
namespace {

fs::Inode DecodeOwner(const RangeOwner& owner) {
  return Decode<fs::Inode>(owner.encoding).value_or(fs::Inode());
}

}  // namespace

RangeTable::RangeTable(std::vector<RangeOwner> owners, Inventory& inventory)
    : owners_(std::move(owners)) {
  // The order of the responses must not decide which of two owners keeps a range.
  std::ranges::sort(owners_, {}, &RangeOwner::number);
  for (uint32_t i = 0; i < owners_.size(); ++i) AddOwner(i, inventory);
  std::ranges::sort(ranges_, {}, [](const OwnedRange& range) {
    return std::tuple(range.first, range.owner_index, range.stripe_index, range.kind);
  });
  size_t kept_count = 0;
  for (const OwnedRange& range : ranges_) {
    if (kept_count == 0 || ranges_[kept_count - 1].GetEnd() <= range.first) {
      ranges_[kept_count++] = range;
      continue;
    }
    const fs::InodeNumber owner = owners_[range.owner_index].number;
    inventory.findings.insert(
        {.kind = FindingKind::kBlockReferencedTwice,
         .block = range.first,
         .description =
             fmt::format("inodes {} and {} both own the range at {:#x}",
                         owners_[ranges_[kept_count - 1].owner_index].number, owner, range.first),
         .affected_inode = owner});
  }
  ranges_.resize(kept_count);
}

void RangeTable::AddOwner(uint32_t owner_index, Inventory& inventory) {
  const fs::InodeNumber number = owners_[owner_index].number;
  const fs::Inode inode = DecodeOwner(owners_[owner_index]);
  if (!inode.IsDirectory()) {
    for (const BlockRange range : inode.GetRanges()) {
      ranges_.push_back(
          {range.first, static_cast<uint32_t>(range.count), owner_index, 0, RangeKind::kMap});
    }
    return;
  }
  ranges_.push_back({inode.time_range, kMaxNodeCount, owner_index, 0, RangeKind::kTimes});
  for (size_t i = 0; i < inode.stripes.size(); ++i) {
    const BlockNumber stripe = inode.stripes[i];
    ranges_.push_back({stripe, static_cast<uint32_t>(inode.GetStripeSize()), owner_index,
                       static_cast<uint16_t>(i), RangeKind::kStripe});
    if (inventory.IsAvailable(stripe)) continue;
    inventory.findings.insert(
        MakeUnavailablePathFinding(stripe, number, inventory.directories.GetPath(number) + "/"));
  }
}

void RangeTable::AppendItems(BlockRange range, std::vector<OwnedRangeItem>& items) const {
  auto owned = std::ranges::upper_bound(ranges_, range.first, {}, &OwnedRange::GetEnd);
  for (BlockNumber first = range.first; first < range.GetEnd();
       first = items.back().range.GetEnd()) {
    if (owned != ranges_.end() && owned->first <= first) {
      items.push_back(MakeItem(*owned, {first, std::min(range.GetEnd(), owned->GetEnd()) - first}));
      ++owned;
    } else {
      const BlockNumber end =
          owned == ranges_.end() ? range.GetEnd() : std::min(range.GetEnd(), owned->first);
      items.push_back({.range = {first, end - first}});
    }
  }
}

std::vector<fs::InodeNumber> RangeTable::ListOwners(
    const std::function<bool(BlockRange)>& is_selected) const {
  std::vector<fs::InodeNumber> numbers;
  for (const OwnedRange& range : ranges_) {
    if (range.kind != RangeKind::kTimes &&
        is_selected({range.first, range.GetEnd() - range.first})) {
      numbers.push_back(owners_[range.owner_index].number);
    }
  }
  return numbers;
}

OwnedRangeItem RangeTable::MakeItem(const OwnedRange& owned, BlockRange part) const {
  const RangeOwner& owner = owners_[owned.owner_index];
  const fs::Inode inode = DecodeOwner(owner);
  return {.range = part,
          .kind = owned.kind,
          .owner = owner.number,
          .first_block = owned.first,
          .is_unlinked = inode.status.link_count == 0,
          .hash_seed = inode.hash_seed,
          .stripe_index = owned.stripe_index,
          .stripe_bit_count =
              static_cast<uint8_t>(inode.IsStriped() ? std::countr_zero(inode.stripes.size()) : 0),
          .bucket_bit_count = inode.bucket_bit_count,
          .stale_pages = inode.stale_pages};
}

std::vector<IncompleteMap> RangeTable::FindIncompleteMaps(
    const std::map<fs::InodeNumber, uint64_t>& mapped_bytes, const Inventory& inventory) const {
  std::vector<IncompleteMap> maps;
  for (const RangeOwner& owner : owners_) {
    const fs::Inode inode = DecodeOwner(owner);
    const auto found = mapped_bytes.find(owner.number);
    const uint64_t byte_count = found == mapped_bytes.end() ? 0 : found->second;
    // A lost map page looks like a hole, except that the sizes do not add up.
    if (!inode.HasMapPages() || byte_count >= inode.status.allocated_bytes) continue;
    const BlockRange range = std::ranges::min(inode.GetRanges(), {}, [&](BlockRange candidate) {
      return inventory.IsAvailable(candidate.first);
    });
    maps.push_back({owner.number, owner.version, range.first, inode.GetHistory().is_stub});
  }
  return maps;
}

}  // namespace wutong::fsck
