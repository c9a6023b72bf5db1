#pragma once

#include <map>
#include <set>

#include "fuse/process_inspector.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// Records from the requests which processes change and lock each open regular file. Every id that
// it returns is that of a process, because a thread can exit before its writes are committed.
class FileWriters {
 public:
  // A process that has changed a file, or has opened it for writing.
  struct User {
    ThreadId process_id = ThreadId::kInvisible;
    // It has completed a write, and no later change has found the file committed.
    bool has_written = false;
    bool may_map = false;     // It can store through a mapping, which no request would show.
    bool is_mapping = false;  // It is known to have a writable shared mapping.
  };

  FileWriters(EventLoop& loop, fs::FileSystem& file_system, ProcessInspector& processes)
      : loop_(loop), file_system_(file_system), processes_(processes) {}

  // For a handle that can change its file. `opener_id` is a process.
  void AddHandle(fs::InodeNumber inode, fs::HandleId handle, ThreadId opener_id, bool is_mappable);
  // Call when the file system has closed any handle.
  void RemoveHandle(fs::InodeNumber inode, fs::HandleId handle);
  // Whether an open handle can change the file, or has locked it.
  bool HasFile(fs::InodeNumber inode) const { return files_.contains(inode); }
  void RecordLock(fs::InodeNumber inode, fs::HandleId handle, ThreadId process_id);
  std::optional<ThreadId> FindLocker(fs::InodeNumber inode, fs::HandleId handle) const {
    const auto file = files_.find(inode);
    if (file == files_.end() || !file->second.handles.contains(handle)) return std::nullopt;
    return file->second.handles.at(handle).locker_id;
  }
  // Call around a change through a writable handle. The first returns the thread's process.
  ThreadId BeginChange(fs::InodeNumber inode, fs::HandleId handle, ThreadId thread_id);
  void EndChange(fs::InodeNumber inode, ThreadId process_id, bool has_written);
  // Call before the file system gets mapped pages.
  void RecordWriteBack(fs::InodeNumber inode);
  // The changes that had ended before `start_time` have been committed.
  void RecordFlush(fs::InodeNumber inode, TimePoint start_time);
  // Call after a commit of the whole file.
  void RecordCommit(fs::InodeNumber inode);
  // Whether a process that is between its changes may have uncommitted writes.
  bool HasWritesOfIdleProcess(fs::InodeNumber inode) const;

  // A process can be listed several times.
  std::vector<User> ListUsers(fs::InodeNumber inode) const;
  // Whether the file's changes can belong to a process that has taken no lock on it.
  bool IsWrittenWithoutLock(fs::InodeNumber inode) const;
  const std::set<fs::InodeNumber>& GetMappableFiles() const { return mappable_inodes_; }

  // Like ProcessInspector::ListAncestors, but remembers the result beyond the process's exit.
  Task<std::vector<ThreadId>> ReadAncestors(ThreadId process_id);
  // Call before the thread's process can exit with uncommitted changes.
  Task<> SaveAncestors(ThreadId thread_id);

 private:
  struct Handle {
    std::optional<ThreadId> opener_id;  // Set if the handle can change the file.
    std::optional<ThreadId> locker_id;  // Of its latest file lock.
    bool is_mappable = false;
  };
  struct Writer {
    fs::HandleId handle = 0;
    TimePoint end_time;  // Of its latest change.
    int call_count = 0;
    bool has_written = false;
  };
  struct File {
    std::map<fs::HandleId, Handle> handles;
    std::map<ThreadId, Writer> writers;
    size_t mappable_handle_count = 0;
    bool has_new_mapper = false;
    // The thread of the latest change, and its process.
    std::optional<std::pair<ThreadId, ThreadId>> last_thread;
  };
  struct Process {
    std::multiset<fs::InodeNumber> inodes;  // Once for each of its Handle and Writer records.
    std::vector<ThreadId> ancestor_ids;
  };

  void RemoveCommittedWriters(fs::InodeNumber inode, File& file);
  void RemoveWritersBefore(fs::InodeNumber inode, File& file, TimePoint time);
  void RemoveReference(ThreadId process_id, fs::InodeNumber inode);

  EventLoop& loop_;
  fs::FileSystem& file_system_;
  ProcessInspector& processes_;
  std::map<fs::InodeNumber, File> files_;
  std::map<ThreadId, Process> processes_by_id_;
  std::set<fs::InodeNumber> mappable_inodes_;
  TaskScope tasks_{loop_};
};

}  // namespace wutong::fuse
