#pragma once

#include "base/block.h"

namespace wutong {

inline BlockRange GetGroupRange(GroupId group) {
  return {MakeBlockNumber(group, 0), uint64_t{1} << kBlockIndexBitCount};
}

}  // namespace wutong
