#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <set>
#include <vector>

#include "fs/file_system.h"
#include "fuse/process_status.h"
#include "runtime/event_loop.h"
#include "runtime/sync.h"

namespace wutong::fuse {

// Provides a grace period for the threads that read a file from the page cache. Such a thread takes
// a page and then reads the file's size, so it can combine a dropped page with a later size. It
// does not sleep in between.
//
// A cached read sends no request. The first grace period of a file therefore finds its readers in
// /proc. The file is then *watched* for a while: its attributes must get no timeout, so that every
// read begins with a GETATTR, which names its thread.
class ReaderThreads {
 public:
  struct Options {
    // Returns the threads that may be reading each file, except those that sleep. May block.
    std::function<ThreadsByInode(const std::set<fs::InodeNumber>&)> list_threads;
    ThreadStateReader read_thread_state;
  };

  ReaderThreads(EventLoop& loop, Options options) : loop_(loop), options_(std::move(options)) {}

  bool IsWatched(fs::InodeNumber inode) const;
  // Call when answering a request that belongs to a cached read.
  void RecordRead(fs::InodeNumber inode, uint32_t thread_id);
  // Returns when no thread holds a page that was dropped before the call. The kernel must have no
  // valid attributes of `inode`, and get none during the call.
  Task<> WaitForReaders(fs::InodeNumber inode);

 private:
  struct File {
    std::set<uint32_t> threads;
    TimePoint expiry;
  };

  // Adds the readers that /proc shows to `files_`. One scan serves all the calls that wait for it.
  Task<> ScanReaders(fs::InodeNumber inode);

  EventLoop& loop_;
  Options options_;
  boost::unordered_flat_map<fs::InodeNumber, File> files_;
  std::set<fs::InodeNumber> unscanned_inodes_;
  Semaphore scan_mutex_;  // The store needs the other threads of the pool.
  int64_t& scan_count_ = loop_.GetMetrics().GetValue("fuse_reader_scans_total");
};

}  // namespace wutong::fuse
