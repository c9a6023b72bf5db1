#pragma once

#include "cluster/membership.h"
#include "fs/node_file_system.h"
#include "usage/quota_messages.h"

namespace wutong::usage {

// The node that collects. Requires a map with a live node.
NodeId ChooseCollector(const cluster::ClusterMap& map);

// While this node is the collector, adds up the reports of all primaries, and changes the states of
// quotas in the map. It stores nothing, so any node can take over.
class QuotaCollector {
 public:
  QuotaCollector(cluster::Membership& membership, fs::NodeFileSystem& file_system)
      : membership_(membership), map_(membership.GetMap()), file_system_(file_system) {}

  // These never return.
  Task<> CollectReports();
  Task<> FollowDirectories();

  QuotaUsageRequest::Response ListUsage() const;

 private:
  struct Location {
    std::string path;
    std::vector<QuotaId> enclosing_quotas;
  };
  struct Quota {
    std::optional<Location> location;
    QuotaSum sum;  // Of its own tag, in the last round that has covered every group.
    // The highest total of a later round, with the nested quotas. The maxima of single tags would
    // count the inodes that have moved between them twice.
    QuotaSum min_total;
    std::optional<TimePoint> complete_time;  // When the counts of that round had started.
    TimePoint pending_time;                  // When it last had a directory to retag.
    bool is_removed = false;

    // The marks of a retagging move between groups, so one round can miss them all.
    bool MayBeRetagging() const;
  };
  struct Round {
    QuotaSums sums;
    TimePoint start_time;
    bool is_complete = false;
  };
  // By inode: the parent and name of a directory, or nullopt if it has been removed.
  using Parents = std::map<fs::InodeNumber, std::optional<std::pair<fs::InodeNumber, std::string>>>;

  bool IsCollector() const;
  Task<Round> RunRound();
  void RecordRound(const Round& round);
  // Adds each of `own_sums` to those of the enclosing quotas.
  QuotaSums SumNestedQuotas(const QuotaSums& own_sums) const;
  QuotaSums ComputeTotals() const;
  cluster::UpdateQuotas PlanUpdates() const;
  // The inodes of a removed quota count toward the enclosing ones until they have their tag.
  void EraseRemovedQuotas();
  // Starts to follow the quotas that `quotas_` lacks, and tries to locate them.
  Task<> AddNewQuotas();
  // Keeps the previous location after a failure, and removes the quota of a removed `directory`.
  Task<> UpdateLocation(QuotaId id, fs::InodeNumber directory, Parents& parents);
  // Returns nullopt if `directory` has been removed.
  Task<Result<std::optional<Location>>> LocateDirectory(fs::InodeNumber directory,
                                                        Parents& parents) const;

  cluster::Membership& membership_;
  const cluster::ClusterMap& map_;
  fs::NodeFileSystem& file_system_;
  std::map<QuotaId, Quota> quotas_;
};

}  // namespace wutong::usage
