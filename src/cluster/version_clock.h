#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/ids.h"

namespace wutong {

// Issues an incarnation's block versions.
class VersionClock {
 public:
  // Exceeds every version that was issued or observed.
  Version IssueVersion() { return ++highest_; }
  void Observe(Version version) { highest_ = std::max(highest_, version); }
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
  Version highest_ = 0;
  std::vector<std::function<Version()>> sources_;
};

}  // namespace wutong
