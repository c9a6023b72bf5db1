// Frees the pre-images that no snapshot needs, and the data that only they refer to.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Cleans a prefix of `range`, durably, on the node that is asked. Returns the remainder.
struct CleanHistoryRequest {
  static constexpr rpc::MethodId kMethod = 103;
  using Response = BlockRange;
  BlockRange range;
  Version min_version = 0;  // No block below it has a pre-image to drop.
};

Task<Result<BlockRange>> CleanHistory(Session& session, CleanHistoryRequest request);

}  // namespace wutong::fs
