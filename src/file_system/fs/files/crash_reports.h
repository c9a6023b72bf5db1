#pragma once

#include <map>
#include <set>

#include "cluster/cluster_map.h"
#include "fs/layout.h"

namespace wutong::fs {

// No version that `node` has issued before its latest fence is higher.
Version GetFenceVersion(const cluster::NodeRecord& node);

// Answers from the cluster::FenceRecords of `map`, which it indexes once per epoch.
class CrashReports {
 public:
  struct Loss {
    Version fence_version = 0;
    NodeId node = 0;
  };
  using Mark = std::pair<InodeNumber, Incarnation>;

  explicit CrashReports(const cluster::ClusterMap& map) : map_(map) {}

  // The results of these are valid until the caller suspends.
  const std::map<InodeNumber, Loss>& GetLosses() const;
  const Loss* FindLoss(InodeNumber inode) const;
  const std::set<Mark>& GetUnusedMarks() const;

 private:
  void UpdateIndex() const;

  const cluster::ClusterMap& map_;
  mutable Epoch epoch_ = 0;
  mutable std::map<InodeNumber, Loss> losses_;  // The latest of each file.
  mutable std::set<Mark> unused_marks_;
};

}  // namespace wutong::fs
