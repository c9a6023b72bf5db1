#pragma once

#include <map>

#include "fuse/coherence/cache_coordinator.h"

namespace wutong::fuse {

struct SavedHandlers;

// The kernel sends no OPEN for a FIFO, an O_PATH descriptor, a working directory or a bind mount.
// If this node removes the last name of such an inode, this keeps it open while it is in use.
// FIFOs are rare, so it keeps each one that is in use, whichever node removes it.
class UnlinkedInodes {
 public:
  UnlinkedInodes(EventLoop& loop, fs::FileSystem& file_system, ProcessInspector& processes,
                 CachePolicy& policy)
      : loop_(loop),
        file_system_(file_system),
        processes_(processes),
        policy_(policy),
        tasks_(loop) {
    tasks_.Spawn(RunChecks());
  }

  void RecordLastUnlink(FuseNodeId node);
  void RecordFifoLookup(FuseNodeId node) { RecordLastUnlink(node); }
  void RecordForget(FuseNodeId node);
  void CloseAllHandles();
  // Starts the first check of each inode at once. Returns whether all have a handle.
  bool OpenAllHandles();
  void SaveState(SavedHandlers& saved) const;
  void RestoreState(const SavedHandlers& saved);

 private:
  struct Entry {
    TimePoint check_time;
    std::optional<fs::HandleId> handle;
  };

  Task<> RunChecks();
  Task<> CheckNodes(std::vector<FuseNodeId> nodes);
  bool IsOpenInKernel(FuseNodeId node) const;
  void RemoveEntry(FuseNodeId node);

  EventLoop& loop_;
  fs::FileSystem& file_system_;
  ProcessInspector& processes_;
  CachePolicy& policy_;
  std::map<FuseNodeId, Entry> entries_;
  Condition entry_added_;
  Condition check_requested_;
  TaskScope tasks_;
};

}  // namespace wutong::fuse
