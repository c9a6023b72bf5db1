// Frees the pre-images that no snapshot needs, and the data that only they refer to.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

struct CleanedPage {
  static constexpr size_t kBaseFieldCount = 1;
  BlockRange remainder;
  bool is_complete = true;  // False if a block before `remainder` has exceeded the timeout.
};

// Cleans a prefix of `range`, durably, on the node that is asked.
struct CleanHistoryRequest {
  static constexpr rpc::MethodId kMethod = 103;
  static constexpr size_t kBaseFieldCount = 2;
  using Response = CleanedPage;
  BlockRange range;
  Version min_version = 0;  // No block below it has a pre-image to drop.
  // For each block, whose lock may wait for the space that later blocks hold.
  std::optional<Duration> timeout;
};

Task<Result<CleanedPage>> CleanHistory(Session& session, CleanHistoryRequest request);

// For the release of X, which admits no pin, while its commit waits for space.
Task<Result<>> CleanFileDuringRelease(Session& session, CachedInode& file);

}  // namespace wutong::fs
