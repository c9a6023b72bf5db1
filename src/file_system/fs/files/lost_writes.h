#pragma once

#include "fs/files/crash_reports.h"
#include "fs/files/open_file_table.h"

namespace wutong::fs {

struct CachedInode;
struct Session;
class Change;

// Keeps the loss of accepted writes in the file's inode. See docs/write-back.md#lost-writes.
//
// A node gives the inode a durable *buffer mark* before it acknowledges a write that it has only
// buffered, and removes the mark with the commit that empties the buffer, at the latest when it
// releases X. So a node that finds the mark of another process knows that this buffer is gone,
// without any step by a recoverer or by the writer's node. What only the watchdog of a crashed
// node knows arrives in the map; see crash_reports.h.
class LostWrites {
 public:
  struct MarkUnpinner {
    void operator()(OpenFile* file) const { --file->mark_pin_count; }
  };
  using MarkPin = std::unique_ptr<OpenFile, MarkUnpinner>;

  explicit LostWrites(Session& session) : session_(session) {}

  // Marks `cached` in `change`, which logs it.
  void AddBufferMark(Change& change, CachedInode& cached, OpenFile& file);
  // Whether a write may be buffered now.
  bool HasDurableMark(const CachedInode& cached, const OpenFile& file) const;
  // The caller has pinned X. HasDurableMark holds until the result is destroyed.
  Task<MarkPin> PinDurableMark(CachedInode& cached, OpenFile& file);
  // Implements FileSystem::MarkMappedFile.
  Task<Result<>> MarkMappedFile(OpenFile& file);
  // Removes the mark from `inode`, which the caller logs together with the end of the buffer.
  // Returns whether `inode` has changed.
  bool RemoveBufferMark(Inode& inode, OpenFile& file);
  // Logs the removal under X, if the file has a mark and no uncommitted data.
  void RemoveIdleBufferMark(CachedInode& cached);
  // Forgets the losses of `inode`, which the caller truncates to size 0 or releases.
  void ClearLosses(Inode& inode, InodeNumber number) const;

  // This node has dropped writes to the file. Stores that in the background.
  void RecordLoss(InodeNumber inode, PendingLoss loss);
  // A write through the writable `handle` has failed with EIO. That is a loss, unless a peer has
  // changed the file since this node's fence, as the next holder of a lock does.
  Task<Result<>> RecordRefusedWrite(Handle& handle);
  // See CloseKind::kDisconnected.
  Task<Result<>> RecordDisconnection(OpenFile& file);
  // Stores the losses that an earlier incarnation or process has recorded, and from then on the
  // CrashReports on the files of which this node is the lock master.
  void ResumePendingLosses();
  Task<> WaitUntilStored(InodeNumber inode);

  // Whether `inode`, as it was read without a lock, has lost writes.
  bool HasStoredLoss(InodeNumber number, const Inode& inode) const;
  // For rename and link: fails with EIO if the file has lost writes.
  Result<> CheckNoLoss(const CachedInode& cached) const;
  // For a read-only open of a file of `size`: returns whether it has lost writes. Fails with EIO
  // for an empty file of FileSystem::ListRefusedFiles. No open of a file with data may fail,
  // because LevelDB and RocksDB delete a log that they cannot open.
  Result<bool> CheckReadOnlyOpen(const CachedInode& cached, uint64_t size, const CallStatus* call);
  // Logs that `operation` fails because `inode` `reason`, and fails with EIO.
  Result<> RefuseCall(std::string_view operation, InodeNumber inode, std::string_view reason) const;
  // False if the cached inode shows that ReportLoss would return false.
  bool MayHaveUnreportedLoss(InodeNumber inode) const;
  // For fsync(2), which must fail if this returns true: the file has a loss that no fsync has
  // reported, or none of this node's NFS server. The caller must not suspend before its reply. An
  // abandoned `call` reports nothing.
  Task<Result<bool>> ReportLoss(InodeNumber inode, const CallStatus* call);
  // Implements NodeFileSystem::ReleaseLostWrites.
  Task<Result<bool>> ReleaseFile(InodeNumber inode);

 private:
  bool HasCurrentMark(const CachedInode& cached, const OpenFile& file) const;
  // Whether the mark of `inode` stands for a buffer that this process does not have.
  bool HasForeignMark(const Inode& inode, InodeNumber number) const;
  bool HasLoss(const CachedInode& cached) const;
  bool HasUnreportedLoss(const CachedInode& cached) const;
  bool HasUnusedMark(const Inode& inode, InodeNumber number) const;
  // Whether the map has a loss of the file that `inode` does not show yet.
  bool HasReportedLoss(const Inode& inode, InodeNumber number) const;
  // Returns the loss that the map has of the file, unless this incarnation has recorded it.
  const CrashReports::Loss* FindNewReport(InodeNumber inode) const;
  void RecordReportedLoss(InodeNumber inode);
  Task<> StoreCrashReports();
  Task<> RemoveUnusedMark(CrashReports::Mark mark);
  // Replaces a foreign mark by the loss that it stands for.
  void ConvertForeignMark(CachedInode& cached) const;
  Task<> StorePendingLoss(InodeNumber inode);

  Session& session_;
  Condition loss_stored_;
  std::map<InodeNumber, Version> report_versions_;  // Of the calls of RecordReportedLoss.
  std::set<InodeNumber> gateway_reports_;  // An fsync of an NFS server has reported their losses.
};

}  // namespace wutong::fs
