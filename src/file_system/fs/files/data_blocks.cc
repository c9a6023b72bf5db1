#include "fs/files/data_blocks.h"

namespace wutong::fs {

Task<Result<Buffer>> ReadDataBlock(Session& session, cache::BlockBytes bytes,
                                   bool fetches_whole_block) {
  if (session.log.HasPendingBlocks({bytes.number, 1}) &&
      IsRuleEnabled("read_waits_for_spilled_attachment")) {
    co_await session.log.WriteGroupHome(GetGroupId(bytes.number));
  }
  co_return co_await session.data.Read(bytes, fetches_whole_block);
}

bool PrefetchDataBlock(Session& session, BlockNumber number, uint32_t block_size,
                       cache::FilePosition position) {
  return !session.log.HasPendingBlocks({number, 1}) &&
         session.data.Prefetch(number, block_size, position);
}

}  // namespace wutong::fs
