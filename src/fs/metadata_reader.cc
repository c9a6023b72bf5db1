#include "fs/metadata_reader.h"

namespace wutong {

Task<> MetadataReader::StageRanges(std::vector<BlockRange> ranges) {
  std::erase_if(ranges, [this](BlockRange range) { return !log_.HasPendingBlocks(range); });
  if (ranges.empty()) co_return;
  std::vector<Block> pending = co_await log_.CollectBlocks(std::move(ranges));
  if (!pending.empty()) co_await blocks_.Stage(std::move(pending));
}

Task<Result<Block>> MetadataReader::Read(BlockNumber number,
                                         std::optional<uint64_t> absent_lock_tag) {
  if (log_.HasPendingBlocks({number, 1})) co_await StageRanges({{number, 1}});
  if (absent_lock_tag) co_return co_await locks_.ReadOrAcquireAbsent(number, *absent_lock_tag);
  co_return co_await locks_.Read(number);
}

Task<Result<ScanPage>> MetadataReader::Scan(ScanRequest request, bool collects_from_holders) {
  co_await StageRanges({request.range});
  co_return co_await locks_.Scan(request, collects_from_holders);
}

}  // namespace wutong
