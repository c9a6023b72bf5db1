// A storage node keeps the write counters of the other nodes' disks on its system disk. They reveal
// old copies of those disks even if the consensus store was restored together with them.
#pragma once

#include "cluster/member/join.h"

namespace wutong::cluster {

class CounterWitness {
 public:
  // Saves the recorded counters in the background. `options` and `map` must outlive this object.
  CounterWitness(EventLoop& loop, const JoinOptions& options, const ClusterMap& map);

  // Requires that `map` has admitted this node's incarnation.
  void RecordCounters(const DiskCounters& counters);

 private:
  Task<> SaveChangedCounters();

  const JoinOptions& options_;
  const ClusterMap& map_;
  DiskCounters counters_;
  bool are_counters_changed_ = false;
  TaskScope scope_;
};

// Returns the counters that the node's last incarnation in `latest_map` has saved. Returns none if
// all its own disks were erased or restored since, as in a restore of the whole cluster.
Task<DiskCounters> LoadWitnessedCounters(const JoinOptions& options, const ClusterMap& latest_map);

}  // namespace wutong::cluster
