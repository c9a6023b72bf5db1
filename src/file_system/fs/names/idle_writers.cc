#include "fs/names/idle_writers.h"

#include "fs/names/time_messages.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// A sample of this many writers stands for all if it has been idle for proportionally longer.
constexpr size_t kMaxSampleSize = 16;

rpc::ResponseTask<IdleTimeRequest> HandleIdleTime(Session& session, rpc::CallHeader /*header*/,
                                                  IdleTimeRequest request) {
  co_return IdleTimeRequest::Response{
      static_cast<uint64_t>(GetIdleTime(session, request.directory) / 1us)};
}

// Returns 0 if the writer does not answer.
Task<uint64_t> QueryIdleMicroseconds(Session& session, NodeId writer, InodeNumber directory) {
  const auto response = co_await session.membership.Call(writer, IdleTimeRequest{directory});
  co_return response ? response->idle_microseconds : 0;
}

}  // namespace

void ServeIdleTimes(Session& session) {
  session.membership.Serve<IdleTimeRequest>(std::bind_front(HandleIdleTime, std::ref(session)));
}

Duration GetIdleTime(const Session& session, InodeNumber directory) {
  const std::shared_ptr<CachedInode> cached = session.inodes.Find(directory);
  const TimePoint lock_time = cached ? cached->last_write_lock_time : TimePoint();
  return session.loop.GetTime() - lock_time;
}

std::vector<NodeId> ListHolders(const lock::LockStatus& status, lock::LockRights rights) {
  std::vector<NodeId> nodes;
  for (const lock::LockParticipant& holder : status.holders) {
    if ((holder.rights & rights) != 0) nodes.push_back(holder.node);
  }
  return nodes;
}

Task<bool> AreWritersIdle(Session& session, InodeNumber directory, std::vector<NodeId> writers,
                          Duration min_idle_time) {
  const NodeId own_node = session.membership.GetNodeId();
  // The first writer is asked alone, so that a busy directory usually costs one message.
  const uint64_t required_microseconds = min_idle_time / 1us;
  uint64_t idle_microseconds = UINT64_MAX;
  for (size_t index = 0, end = 1; index < writers.size(); end = std::max(4 * end, kMaxSampleSize)) {
    std::vector<Task<uint64_t>> queries;
    for (; index < std::min(end, writers.size()); ++index) {
      queries.push_back(
          QueryIdleMicroseconds(session, writers[(own_node + index) % writers.size()], directory));
    }
    idle_microseconds =
        std::min(idle_microseconds, std::ranges::min(co_await WhenAll(std::move(queries))));
    if (idle_microseconds < required_microseconds) co_return false;
    if (index >= kMaxSampleSize &&
        idle_microseconds >= required_microseconds * writers.size() / index) {
      break;
    }
  }
  co_return true;
}

}  // namespace wutong::fs
