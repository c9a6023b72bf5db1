#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/ids.h"

namespace wutong::cluster {

// Issues an incarnation's block versions.
class VersionClock {
 public:
  // Exceeds every version that was issued or observed.
  Version IssueVersion() { return ++highest_; }
  // Ignores a version from kFirstInvalidVersion on. Only a malformed message or block has one, and
  // it would spread to every node and make the clocks wrap around to 0.
  void Observe(Version version) {
    if (version > highest_ && version < kFirstInvalidVersion) highest_ = version;
  }
  Version GetHighest() const { return highest_; }

  // `source` returns the lowest version that its component, or a replay of its log, may still send,
  // or the maximum Version if there is none. It is called until the incarnation ends.
  void AddBoundSource(std::function<Version()> source) { sources_.push_back(std::move(source)); }
  // The bound that heartbeats report, from which the controller computes the horizon.
  Version GetLowerBound() const {
    Version bound = highest_;
    for (const auto& source : sources_) bound = std::min(bound, source());
    return bound;
  }

 private:
  static constexpr Version kFirstInvalidVersion = GetFirstVersion(0xff00'0000);

  Version highest_ = 0;
  std::vector<std::function<Version()>> sources_;
};

}  // namespace wutong::cluster
