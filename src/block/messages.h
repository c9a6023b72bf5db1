// The requests that block servers answer.
#pragma once

#include <vector>

#include "base/block.h"
#include "rpc/rpc_endpoint.h"
#include "store/block_store.h"

namespace wutong {

struct WriteBlocksRequest {
  static constexpr MethodId kMethod = 20;
  using Response = EmptyResponse;
  Epoch epoch = 0;  // Of the map from which the sender took the write sets.
  Durability durability = Durability::kImmediate;
  bool is_file_data = false;
  std::vector<Block> blocks;
};

struct StageBlocksRequest {
  static constexpr MethodId kMethod = 21;
  using Response = EmptyResponse;
  std::vector<Block> blocks;
};

struct ReadBlockRequest {
  static constexpr MethodId kMethod = 22;
  using Response = Block;
  BlockSlice slice;
};

struct ScanBlocksRequest {
  static constexpr MethodId kMethod = 23;
  using Response = ScanPage;
  ScanRequest scan;
};

// Reads the receiver's copy as it is: it need not be complete, and is not repaired.
struct ReadCopyRequest {
  static constexpr MethodId kMethod = 24;
  using Response = Block;
  BlockNumber number = 0;
};

}  // namespace wutong
