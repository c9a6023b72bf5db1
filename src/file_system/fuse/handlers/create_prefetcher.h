#pragma once

#include <map>
#include <set>

#include "fuse/handler_context.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// Takes the round trip for a new name's bucket out of an open's path. The kernel sends the name
// only under its exclusive lock of the directory, so this reads it from the caller while that waits
// for the lock, or for the time of a directory that is new to the node. The name is only a hint.
class CreatePrefetcher {
 public:
  CreatePrefetcher(HandlerContext& context, const IntrusiveList<Request>& unanswered_requests)
      : context_(context), unanswered_requests_(unanswered_requests) {}

  // Call these before and after the handler of each request.
  void PrepareRequest(Request& request) const;
  void RecordCompletion(const Request& request);
  // See KernelCache::RecordTimeQuery.
  void RecordTimeQuery(fs::InodeNumber directory, fs::InodeNumber parent, std::string_view name);

 private:
  // Of a directory in which this node has recently created a file.
  struct Activity {
    ThreadId creator_id = ThreadId::kInvisible;
    TimePoint create_time;
    TimePoint concurrent_create_time = TimePoint::min();
    bool has_slow_lookup = false;  // The latest one, which a CREATE follows under the same lock.
  };

  void RecordCreate(const Request& request);
  // Whether the creates of several threads take turns for round trips.
  bool HasQueuedCreates(fs::InodeNumber directory) const;
  bool MayBeLocked(fs::InodeNumber directory) const;
  Task<> PrefetchName(ThreadId thread_id, fs::InodeNumber directory);

  HandlerContext& context_;
  const IntrusiveList<Request>& unanswered_requests_;
  std::map<fs::InodeNumber, Activity> activities_;
  TimePoint next_sweep_time_;
  int slow_create_count_ = 0;  // Consecutive concurrent creates whose lookup was slow.
  TimePoint slow_network_end_;
  std::set<ThreadId> inspected_ids_;  // Their paths are being read.
  TaskScope tasks_{context_.loop};
};

}  // namespace wutong::fuse
