#include "fs/names/stored_time.h"

namespace wutong::fs {
namespace {

Result<StoredTime> SummarizeBlocks(std::span<const Block> blocks, Version version) {
  using enum DirectoryTime::Kind;
  StoredTime stored;
  Version unsettled_version = 0;
  Version permits_version = 0;
  for (const Block& block : blocks) {
    if (block.version <= version || !block.IsPresent()) continue;
    const auto [time, kind] = TRY(DecodeBlock<DirectoryTime>(block));
    stored.min_version = stored.time ? std::min(stored.min_version, block.version) : block.version;
    stored.max_version = std::max(stored.max_version, block.version);
    stored.time = std::max(stored.time, std::optional(time));
    if (kind == kPermits) permits_version = std::max(permits_version, block.version);
    if (kind == kSettled) {
      stored.settled_version = block.version;
    } else if (kind != kUntracked) {
      unsettled_version = std::max(unsettled_version, block.version);
    }
  }
  stored.is_unsettled = unsettled_version > stored.settled_version;
  stored.has_permits = permits_version > stored.settled_version;
  return stored;
}

}  // namespace

Task<Result<StoredTime>> ScanStoredTime(Session& session, BlockRange range, Version version) {
  std::vector<Block> blocks;
  while (range.count > 0) {
    ScanPage page = CO_TRY(co_await session.metadata.Scan({.range = range}));
    std::ranges::move(page.blocks, std::back_inserter(blocks));
    range = page.remainder;
  }
  co_return SummarizeBlocks(blocks, version);
}

Task<Result<StoredTime>> ReadStoredTime(Session& session, BlockRange range, Version version) {
  const std::optional<Block> header = CO_TRY(co_await session.metadata.FindLatestBlock(range));
  if (!header || header->version <= version) co_return StoredTime{};
  const Block block = CO_TRY(co_await session.metadata.Read(header->range.first));
  const StoredTime stored = CO_TRY(SummarizeBlocks({&block, 1}, version));
  if (stored.is_unsettled || stored.settled_version != 0) co_return stored;
  // The versions of concurrent writers are not ordered by time.
  co_return co_await ScanStoredTime(session, range, version);
}

bool HasFenceSince(const Session& session, Version version) {
  return std::ranges::any_of(session.membership.GetMap().nodes, [version](const auto& entry) {
    const uint64_t tick = entry.second.fence_tick;
    return tick != 0 && GetFirstVersion(tick + 1) > version;
  });
}

}  // namespace wutong::fs
