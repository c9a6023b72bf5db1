#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/protocol.h"

namespace wutong::cluster {

// A node that gets no answer from the active controller calls every standby. If several keep doing
// so while that controller commits, its own links are the likely cause, and it would fence them. A
// standby that they do reach then takes the term.
class SearchMonitor {
 public:
  SearchMonitor(EventLoop& loop, rpc::RpcEndpoint& rpc) : rpc_(rpc), scope_(loop) {}

  // Records and refuses the nodes' requests, until EndStandby.
  void BeginStandby();
  // Call it when this controller has the term.
  void EndStandby();

  // Records a new commit of the term's holder. Returns whether this controller should replace it.
  bool RecordCommit(uint64_t holder_id);

 private:
  // An incarnation and its renewal count, which any answer changes; or 0 and a join id.
  using SearchId = std::pair<Incarnation, uint64_t>;
  struct Search {
    TimePoint first_time;
    TimePoint last_time;
  };

  template <typename Request>
  rpc::ResponseTask<Request> RefuseRequest(SearchId id);

  rpc::RpcEndpoint& rpc_;
  std::map<SearchId, Search> searches_;
  std::set<SearchId> lasting_searches_;  // As of the last commit, if they justify a new term.
  // Those for which this controller last took the term. A node that receives nothing searches
  // for ever, and must not end one term after another.
  std::set<SearchId> handled_searches_;
  TimePoint earliest_preemption_time_ = TimePoint::min();
  uint64_t holder_id_ = 0;
  std::optional<TimePoint> own_search_time_;  // Of the last heartbeat of this standby's node.
  TimePoint steady_since_;                    // The holder has committed without a gap since then.
  TimePoint last_commit_time_;
  TaskScope scope_;
  std::vector<std::shared_ptr<void>> registrations_;
};

}  // namespace wutong::cluster
