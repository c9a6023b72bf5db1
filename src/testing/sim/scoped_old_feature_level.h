#pragma once

#include "rpc/versions.h"

namespace wutong::sim {

// Limits every node to `level`. Release 0.3.0 has level 3.
class ScopedOldFeatureLevel {
 public:
  explicit ScopedOldFeatureLevel(uint32_t level) {
    rpc::SupportedVersions::feature_levels.max = level;
  }
  ~ScopedOldFeatureLevel() { rpc::SupportedVersions::feature_levels = saved_levels_; }

 private:
  rpc::VersionRange saved_levels_ = rpc::SupportedVersions::feature_levels;
};

}  // namespace wutong::sim
