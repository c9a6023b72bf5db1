#pragma once

#include <deque>
#include <map>

#include "fuse/handler_context.h"

namespace wutong::fuse {

// Keeps a program from publishing a file with lost writes as a copy, which many make after a failed
// rename. It refuses only the open of the copy's target, before that is truncated. The source stays
// readable, because a database deletes a log that it cannot read.
//
// A copy opens its source and then its target, with no read call between them. An NFS server's
// threads work for all its clients, so it is refused only the target of a failed rename or link.
class CopyGuard {
 public:
  explicit CopyGuard(HandlerContext& context) : context_(context) {}

  // The OPEN `request` is about to return the read-only `handle` of a file with lost writes.
  Task<> AddSource(const Request& request, fs::HandleId handle);
  // Call before the reply to each request that has failed with EIO.
  Task<> RecordFailure(const Request& request);
  bool IsActive() const { return !sources_.empty() || !targets_.empty(); }
  // Call before the handler of each request while IsActive. Fails with EIO if the request is a part
  // of a copy, and suspends only if it may be one.
  Task<Result<>> CheckRequest(const Request& request);

 private:
  struct Source {
    fs::HandleId handle = 0;
    fs::InodeNumber inode = 0;
    uint64_t read_call_count = 0;  // At the open.
    // A pool can read in another thread. But a thread whose rename has failed makes its own copy.
    bool includes_other_threads = true;
    bool has_refused_target = false;
  };
  struct Target {
    fs::InodeNumber directory = 0;
    std::string name;
    fs::InodeNumber inode = 0;  // 0 if the name is absent.
    TimePoint deadline;
  };

  bool IsOfGateway(const Request& request) const;
  bool OpensGatewayTarget(const Request& request) const;
  void RemoveSource(fs::HandleId handle);

  HandlerContext& context_;
  std::map<ThreadId, Source> sources_;
  std::map<ThreadId, TimePoint> failure_deadlines_;  // Of the threads with a failed rename or link.
  std::deque<Target> targets_;                       // In the order of their deadlines.
};

}  // namespace wutong::fuse
