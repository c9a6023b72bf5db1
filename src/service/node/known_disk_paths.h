// The paths at which a node has opened a disk before. Such a disk may fail at a start, and is never
// created again.
#pragma once

#include <set>

#include "base/codec.h"
#include "cluster/member/join.h"

namespace wutong::node {

inline constexpr const char* kKnownPathsFile = "disks";

struct KnownPaths {
  static constexpr uint8_t kFormatTag = 0xe4;
  std::set<std::string> paths;
};

inline Task<std::set<std::string>> LoadKnownDiskPaths(cluster::MapStorage& storage) {
  const Result<Buffer> contents = co_await storage.Load(kKnownPathsFile);
  co_return DecodeTagged<KnownPaths>(contents.value_or(Buffer())).value_or(KnownPaths()).paths;
}

}  // namespace wutong::node
