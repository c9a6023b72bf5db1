#pragma once

#include "fs/files/open_file_table.h"

namespace wutong::fs {

class Change;
struct Session;

// Tracks which files may be incomplete. A file is *marked* in the log from its first stored change
// until its last writable handle has been closed successfully. If its writer ends in another way,
// the mark becomes an InterruptedWrites record: here, or in the recovery of this node's log.
class WriteMarks {
 public:
  explicit WriteMarks(Session& session);

  // Adds the mark, unless the file has it, to the transaction that changes the file.
  void MarkFile(Change& change, OpenFile& file);
  // After an fsync: notes in the file's mark, until its next change, that it may be complete.
  void RecordSync(OpenFile& file);
  // After a fence: copies the file's mark, if it has one, to the new log.
  void RestoreMark(OpenFile& file);
  // Removes the mark of a complete file. The removal waits for the log's next record.
  void UnmarkFile(OpenFile& file);
  // Lists the file as interrupted, if it is marked.
  void RecordInterruption(OpenFile& file);
  // Lists a file that has lost writes. It need not be marked or open.
  void ListFile(InodeNumber inode);

  // Stores the records, and removes those that recoveries made of this process's earlier marks.
  // Start it once all marks have been restored. Never returns.
  Task<> Run();

 private:
  void LogMark(Change& change, OpenFile& file);
  void LogRemoval(Change& change, InodeNumber inode);
  // Call before each record.
  Task<> WaitForRecordSpace();
  // With `counts_only`, the record counts the backlog as omitted and leaves it unchanged.
  Task<> StoreRecord(bool counts_only = false);
  // Returns an absent block if the recovery of `incarnation` has stored no record.
  Task<Block> WaitForRecoveryRecord(Incarnation incarnation);
  Task<> RemoveRecoveredMarks(Incarnation incarnation);
  // Turns the entries of InterruptionBacklog::resumed_inodes back into marks.
  Task<> WithdrawResumedFiles();

  Session& session_;
  InterruptionBacklog& backlog_;
  std::unordered_map<InodeNumber, size_t> path_sizes_;  // Of the marks in this incarnation's log.
  size_t path_bytes_ = 0;
  size_t overfull_record_bytes_ = 0;  // Stored since the disks of the records last had space.
  Condition backlog_changed_;
};

}  // namespace wutong::fs
