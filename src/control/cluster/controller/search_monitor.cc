#include "cluster/controller/search_monitor.h"

namespace wutong::cluster {
namespace {

// Exceeds the intervals of a search's requests and of the holder's commits.
constexpr Duration kMaxGap = 600ms;
// A search starts within 1.6 s of the last renewal, so the term changes before the fence.
constexpr Duration kMinSearchDuration = 700ms;
// If the standby's own node misses the holder, the holder's side would probably miss the standby.
// One that reaches both sides goes first.
constexpr Duration kCutOffStandbyDelay = 250ms;
// One failed link does not show which of its ends is faulty.
constexpr size_t kMinSearchCount = 2;
// If every controller misses some nodes, one must keep its term to fence them.
constexpr Duration kMinPreemptionInterval = 30s;

}  // namespace

void SearchMonitor::BeginStandby() {
  registrations_ = {
      rpc_.Serve<HeartbeatRequest>(scope_,
                                   [this](rpc::CallHeader header, const HeartbeatRequest& request) {
                                     if (header.sender != 0 && header.receiver == header.sender)
                                       own_search_time_ = scope_.GetLoop().GetTime();
                                     return RefuseRequest<HeartbeatRequest>(
                                         {header.sender, request.renewal_count});
                                   }),
      rpc_.Serve<WatchMapRequest>(scope_, [this](rpc::CallHeader, WatchMapRequest request) {
        return RefuseRequest<WatchMapRequest>({0, request.join_id});
      })};
}

void SearchMonitor::EndStandby() {
  registrations_.clear();
  searches_.clear();
  if (lasting_searches_.empty()) return;
  Log(LogLevel::kWarning, "took the term, because {} nodes got no answer from its holder",
      lasting_searches_.size());
  handled_searches_ = std::exchange(lasting_searches_, {});
  earliest_preemption_time_ = scope_.GetLoop().GetTime() + kMinPreemptionInterval;
}

template <typename Request>
rpc::ResponseTask<Request> SearchMonitor::RefuseRequest(SearchId id) {
  if (id != SearchId()) {
    const TimePoint now = scope_.GetLoop().GetTime();
    Search& search = searches_.try_emplace(id, now, now).first->second;
    if (now - std::exchange(search.last_time, now) > kMaxGap) search.first_time = now;
  }
  co_return MakeError(ErrorCode::kUnavailable, "controller {} is not active", rpc_.GetAddress());
}

bool SearchMonitor::RecordCommit(uint64_t holder_id) {
  const TimePoint now = scope_.GetLoop().GetTime();
  if (holder_id != holder_id_ || now - last_commit_time_ > kMaxGap) steady_since_ = now;
  holder_id_ = holder_id;
  last_commit_time_ = now;

  std::erase_if(searches_,
                [now](const auto& entry) { return now - entry.second.last_time > kMaxGap; });
  lasting_searches_.clear();
  const bool is_cut_off = own_search_time_ && now - *own_search_time_ <= kMaxGap;
  const Duration min_duration = kMinSearchDuration + (is_cut_off ? kCutOffStandbyDelay : 0s);
  for (const auto& [id, search] : searches_) {
    if (search.last_time >= std::max(search.first_time, steady_since_) + min_duration) {
      lasting_searches_.insert(id);
    }
  }
  if (now < earliest_preemption_time_ || lasting_searches_.size() < kMinSearchCount ||
      std::ranges::includes(handled_searches_, lasting_searches_)) {
    lasting_searches_.clear();
  }
  return !lasting_searches_.empty();
}

}  // namespace wutong::cluster
