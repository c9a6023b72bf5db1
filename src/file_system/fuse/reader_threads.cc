#include "fuse/reader_threads.h"

#include "fuse/cache_policy.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

// A scan of /proc takes tens of milliseconds, and a read of a watched file tens of microseconds.
constexpr Duration kWatchDuration = 30s;

}  // namespace

bool ReaderThreads::IsWatched(fs::InodeNumber inode) const {
  const auto file = files_.find(inode);
  return file != files_.end() && file->second.expiry > loop_.GetTime();
}

void ReaderThreads::RecordRead(fs::InodeNumber inode, uint32_t thread_id) {
  if (IsWatched(inode)) files_[inode].threads.insert(thread_id);
}

Task<> ReaderThreads::ScanReaders(fs::InodeNumber inode) {
  unscanned_inodes_.insert(inode);
  const Semaphore::Permit permit = co_await scan_mutex_.Acquire();
  if (!unscanned_inodes_.contains(inode)) co_return;
  ++scan_count_;
  const ThreadsByInode readers = co_await RunBlocking(
      std::bind_front(options_.list_threads, std::exchange(unscanned_inodes_, {})));
  for (const auto& [file, threads] : readers)
    files_[file].threads.insert(threads.begin(), threads.end());
}

Task<> ReaderThreads::WaitForReaders(fs::InodeNumber inode) {
  erase_if(files_, [this](const auto& item) { return item.second.expiry <= loop_.GetTime(); });
  const bool was_watched = files_.contains(inode);
  files_[inode].expiry = TimePoint::max();
  if (!was_watched) co_await ScanReaders(inode);

  boost::unordered_flat_map<uint32_t, ThreadProgress> remaining;
  for (const uint32_t thread_id : files_[inode].threads) remaining[thread_id];
  for (Duration interval = kFirstCallerPollInterval;; interval = GetNextPollInterval(interval)) {
    erase_if(remaining, [&](auto& item) {
      const ThreadState state = options_.read_thread_state(item.first);
      if (state.activity == ThreadActivity::kAbsent) files_[inode].threads.erase(item.first);
      return item.second.HasRun(state);
    });
    if (remaining.empty()) break;
    co_await Sleep(interval);
  }
  files_[inode].expiry = loop_.GetTime() + kWatchDuration;
}

}  // namespace wutong::fuse
