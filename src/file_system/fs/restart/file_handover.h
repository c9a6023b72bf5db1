// Passes the open files and their locks from one process of a node to the next.
#pragma once

#include "cluster/barrier.h"
#include "fs/restart/saved_files.h"
#include "fs/session.h"

namespace wutong::fs {

// The first process's part. Destroy it after the membership's scope is closed.
class FileHandover {
 public:
  explicit FileHandover(Session& session) : session_(session) {}

  // These implement the methods of NodeFileSystem.
  std::optional<std::string> AdvanceHandover();
  bool IsReservingFiles() const { return !reservation_mutex_.IsIdle(); }
  void CancelHandover();
  SavedFiles SaveFiles() const;

 private:
  Task<> FlushFiles();
  Task<> RegisterProgramWriters();
  Task<> ReserveFiles(cluster::ReservedFiles files);
  Task<bool> AnnounceReservation(cluster::ReservedFiles files);
  Task<> CancelReservation();
  bool IsReserved(const cluster::ReservedFiles& files) const;

  Session& session_;
  bool is_flushing_ = false;
  Semaphore reservation_mutex_;  // Orders the requests for it.
  bool has_requested_reservation_ = false;
  std::optional<cluster::ReservedFiles> announced_files_;  // Every live node has that reservation.
  std::optional<cluster::BarrierState> announcement_;      // While it runs.
  Condition cancelled_;
};

// Whether the expiry of the reservation would lose a lock. That of a writer is only taken again.
bool HasRequestedLocks(std::span<const file_lock::SavedLocks> files);
// The display paths of the files that have such a lock.
std::vector<std::string> ListLockedPaths(const SavedFiles& saved);

// Call it before the first session.
void RestoreOpenFiles(OpenFileTable& table, const SavedFiles& saved);

// Takes the lock of each open file, reports the file locks, and ends the reservation that
// `incarnation` has made. Returns false if that has expired first.
Task<bool> ReclaimFiles(Session& session, Incarnation incarnation);

// Ends a reservation of this node that no process will reclaim, so that no peer waits for it.
Task<> EndAbandonedReservation(cluster::Membership& membership);

}  // namespace wutong::fs
