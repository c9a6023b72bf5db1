#include "fuse/handlers/create_prefetcher.h"

namespace wutong::fuse {
namespace {

// A hint takes about a tenth of this, and one more GETATTR.
constexpr Duration kMinSlowLookupDuration = 1ms;
// A network delays every lookup of a new name, and a busy CPU only some.
constexpr int kMinSlowCreateCount = 6;
// Hints make the lookups fast, so they pause after this time to show whether they are still needed.
constexpr Duration kSlowNetworkLifetime = 5s;
constexpr Duration kMaxConcurrentCreateInterval = 100ms;
constexpr Duration kActivityLifetime = 1s;

}  // namespace

// Without a timeout, each path walk sends a GETATTR of the directory before it waits for its lock.
void CreatePrefetcher::PrepareRequest(Request& request) const {
  request.forbids_timeout =
      request.header.opcode == FUSE_GETATTR && HasQueuedCreates(request.inode);
}

void CreatePrefetcher::RecordCompletion(const Request& request) {
  const TimePoint now = context_.loop.GetTime();
  if (request.header.opcode == FUSE_CREATE) {
    RecordCreate(request);
  } else if (request.header.opcode == FUSE_LOOKUP) {
    inspected_ids_.erase(request.call->thread_id);  // Its hint would come too late.
    if (const auto activity = activities_.find(request.inode); activity != activities_.end()) {
      activity->second.has_slow_lookup = now >= request.start_time + kMinSlowLookupDuration;
    }
  } else if (request.forbids_timeout && MayBeLocked(request.inode)) {
    tasks_.Spawn(PrefetchName(request.call->thread_id, request.inode));
  }
}

void CreatePrefetcher::RecordTimeQuery(fs::InodeNumber directory, fs::InodeNumber parent,
                                       std::string_view name) {
  for (const Request& request : unanswered_requests_) {
    const uint32_t opcode = request.header.opcode;
    if ((opcode == FUSE_GETATTR && request.inode == directory) ||
        (opcode == FUSE_LOOKUP && request.inode == parent && request.lookup_name == name)) {
      tasks_.Spawn(PrefetchName(request.call->thread_id, directory));
    }
  }
}

void CreatePrefetcher::RecordCreate(const Request& request) {
  const TimePoint now = context_.loop.GetTime();
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kActivityLifetime;
    std::erase_if(activities_, [now](const auto& entry) {
      return now >= entry.second.create_time + kActivityLifetime;
    });
  }
  const auto [entry, is_new] = activities_.try_emplace(request.inode);
  Activity& activity = entry->second;
  if (!is_new && activity.creator_id != request.call->thread_id &&
      now < activity.create_time + kMaxConcurrentCreateInterval) {
    activity.concurrent_create_time = now;
    slow_create_count_ = activity.has_slow_lookup ? slow_create_count_ + 1 : 0;
    if (slow_create_count_ == kMinSlowCreateCount) {
      slow_create_count_ = 0;
      slow_network_end_ = now + kSlowNetworkLifetime;
    }
  }
  activity.creator_id = request.call->thread_id;
  activity.create_time = now;
}

bool CreatePrefetcher::HasQueuedCreates(fs::InodeNumber directory) const {
  const auto activity = activities_.find(directory);
  return activity != activities_.end() &&
         context_.loop.GetTime() <
             std::min(activity->second.concurrent_create_time + kActivityLifetime,
                      slow_network_end_);
}

bool CreatePrefetcher::MayBeLocked(fs::InodeNumber directory) const {
  return std::ranges::any_of(unanswered_requests_, [directory](const Request& request) {
    return request.inode == directory &&
           (request.header.opcode == FUSE_LOOKUP || !request.changed_keys.empty());
  });
}

Task<> CreatePrefetcher::PrefetchName(ThreadId thread_id, fs::InodeNumber directory) {
  if (thread_id == ThreadId::kInvisible || !inspected_ids_.insert(thread_id).second) co_return;
  const std::string path = co_await context_.processes.ReadCreatedPath(thread_id);
  if (inspected_ids_.erase(thread_id) > 0) context_.file_system.PrefetchCreate(directory, path);
}

}  // namespace wutong::fuse
