#pragma once

#include "block/block_server.h"
#include "usage/group_counter.h"

namespace wutong::usage {

// Keeps counting the groups whose primary this node is, while a quota exists, and has the
// directories that it finds with an outdated tag retagged.
class NodeCounter {
 public:
  // A count that starts this long after one that saw the last mark of a retagging covers all of it.
  // The retagging ends within one interval, its writes are home 4 s later, and in the digests after
  // 5 s more.
  static constexpr Duration kRetaggingDelay = 14s;

  NodeCounter(cluster::Membership& membership, block::BlockClient& blocks,
              const block::BlockServer& server)
      : membership_(membership), blocks_(blocks), server_(server) {}

  // Never returns.
  Task<> Run();
  QuotaReport MakeReport(const QuotaReportRequest& request) const;

 private:
  struct Group {
    GroupCounter counter;
    bool is_counting = false;
    // These are of the last complete count.
    std::optional<Epoch> primary_epoch;
    TimePoint start_time;
    QuotaSums sums;
    std::set<QuotaId> tagged_quotas;  // Those whose own directory is in the group, with their tag.
  };

  Task<> CountGroup(GroupId id, std::shared_ptr<Group> group);

  cluster::Membership& membership_;
  block::BlockClient& blocks_;
  const block::BlockServer& server_;
  Semaphore scan_mutex_;
  std::map<GroupId, std::shared_ptr<Group>> groups_;
};

}  // namespace wutong::usage
