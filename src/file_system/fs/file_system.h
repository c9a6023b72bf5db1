#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/result.h"
#include "file_lock/file_lock.h"
#include "runtime/event_loop.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace wutong::fs {

using InodeNumber = BlockNumber;
using HandleId = uint64_t;

inline constexpr InodeNumber kRootInode = 1;
inline constexpr size_t kMaxNameLength = 255;
inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 50;

struct Timestamp {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;
  friend auto operator<=>(const Timestamp&, const Timestamp&) = default;
};

struct InodeStatus {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;
  uint64_t device = 0;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  Timestamp access_time;
  Timestamp modify_time;
  Timestamp change_time;
};

// Every `is_cacheable` flag below holds at the instant at which its task completes: a cluster lock
// covers the value, and KernelCache is called before that lock is given up. It says nothing once
// the caller has suspended.
struct Attributes {
  InodeNumber inode = 0;
  InodeStatus status;
  // Differs whenever the contents (a file's bytes, a directory's entries) differ.
  uint64_t data_version = 0;
  // False for a shared directory: its mode and owner are covered, but its times are not.
  bool is_cacheable = false;
  uint32_t acl_checksum = 0;   // Of the access ACL; 0 without one.
  uint64_t serial_number = 0;  // For st_ino: unique, stable and below 2^53.
  uint32_t naming_count = 0;   // Changes whenever a rename or a link gives the inode a name.
};

struct Entry {
  Attributes attributes;  // `attributes.inode` is 0 if the name is absent.
  // The entry of a directory is covered by that directory's NAME lock, any other entry by the lock
  // of its inode, and an absence by the parent's lock.
  bool is_cacheable = false;
  Timestamp parent_change_time;
};

struct NewInode {
  uint32_t mode = 0;  // With the file type; before the umask.
  uint32_t umask = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t device = 0;
  std::string symlink_target;
  // For Create with O_EXCL, which is durable on return: its caller may hold the name as a lock, so
  // a fence must not let a peer take it.
  bool is_exclusive = false;
  // Such a Create returns once it is logged. Other calls do not see it before it is durable, and
  // its caller must not report it before FileSystem::WaitForCreate has succeeded.
  bool defers_durability = false;
};

struct AttributeChanges {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint64_t> size;
  std::optional<Timestamp> access_time;
  std::optional<Timestamp> modify_time;
  bool clears_set_id_bits = false;
  bool defers_release = false;  // Like WriteRequest::may_be_continued.
  // These two only select the permission that the changes need.
  bool is_through_handle = false;
  bool is_touch = false;  // Both times are the current time.
};

struct OpenOptions {
  bool is_writable = false;
  bool truncates = false;
  bool clears_set_id_bits = false;  // With `truncates`.
  uint32_t access = 0;              // The bits of access(2) that the caller needs.
};

struct OpenedFile {
  HandleId handle = 0;
  Entry entry;                   // After Open, only `entry.attributes` is set.
  bool has_lost_writes = false;  // Set only by an Open whose `access` is R_OK.
};

// Decides, under the file's lock, whether mapped pages may be written back.
struct WritebackCheck {
  std::function<bool()> may_be_outdated;
  // Called only if so, with the file's bytes from the write's offset to the end of its last page.
  // Returns the data to write instead, or nullopt if it conflicts with those bytes.
  std::function<std::optional<Buffer>(std::string_view)> merge_contents;
  // No truncation to size 0 with a higher version has preceded a store into these pages.
  Version page_version = UINT64_MAX;
};

// Values of an open file's `data_version`, as of this node's last read or write.
struct ChangeVersions {
  Version GetLatest() const { return std::max(emptied_version, peer_version); }

  Version emptied_version = 0;  // After the last truncation to size 0.
  Version peer_version = 0;     // After the last change by another node.
};

struct WriteRequest {
  HandleId handle = 0;
  std::optional<uint64_t> offset;  // Unset: append atomically.
  Buffer data;
  bool clears_set_id_bits = false;
  // Set for mapped pages, which never extend the file. If their write fails, as it does with
  // outdated ones, so do the file's writable handles.
  std::optional<WritebackCheck> writeback_check;
  bool is_synchronous = false;    // As with O_DSYNC: the write is durable on return.
  bool is_failure_a_loss = true;  // Its failure after a crash or fence gives the file lost writes.
  // For one of several writes that must be contiguous. With the first field, the node keeps the
  // file's lock until EndAppend, or a write without it. With the second, the write fails with EINTR
  // unless the file has this size.
  bool may_be_continued = false;
  std::optional<uint64_t> expected_append_offset;
  // Clear it if the call may end with this write, whose durability must then not wait for
  // EndAppend.
  bool may_be_staged = true;
  // The write fails with EINTR unless the file has this ChangeVersions::peer_version.
  std::optional<Version> expected_peer_version;
};

// How the user of a handle ended.
enum class CloseKind : uint8_t {
  kCompleted,    // With a successful close(2).
  kInterrupted,  // Without one, so a file that it was writing may be incomplete.
  // The same, and its user may outlive the mount, whose end fails each further write unobserved.
  // The file gets lost writes, unless a peer has changed it since this node did.
  kDisconnected,
};

enum class RenameMode : uint8_t { kReplace, kNoReplace, kExchange };

struct RenameRequest {
  InodeNumber source_parent = 0;
  std::string source_name;
  InodeNumber target_parent = 0;
  std::string target_name;
  RenameMode mode = RenameMode::kReplace;
  // Called before a rename that peers can already see waits for their kernels.
  std::function<void()> prepare_peer_wait;
};

struct RenameOutcome {
  InodeNumber moved_inode = 0;
  InodeNumber other_inode = 0;  // Replaced or exchanged; 0 if none.
  bool needs_release = false;   // See FileSystem::ReleaseRenamedFile.
};

struct DirectoryEntry {
  std::string name;
  InodeNumber inode = 0;
  uint32_t type = 0;           // The S_IFMT bits.
  uint64_t next_offset = 0;    // Stable; below 2^63.
  uint64_t serial_number = 0;  // As in Attributes.
};

struct SpaceUsage {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
};

struct Caller;

// Decides whether the caller of a change may still make it.
class CallAdmission {
 public:
  virtual ~CallAdmission() = default;

  // Whether the change may take effect now. If not, it waits for VerifyCaller and starts again.
  virtual bool IsCurrent() const = 0;
  // Returns the error with which the change must fail.
  virtual Task<Result<>> VerifyCaller() = 0;
};

// Lets a caller abandon a change that is stalled. It must outlive the call. A change that has not
// taken effect by then fails with EINTR, so that it cannot undo what other nodes do afterwards.
struct CallStatus {
  bool is_abandoned = false;
  // Of Unlink: the caller has just looked the name up, only in order to remove it. That lookup does
  // not keep the file from being freed.
  bool follows_own_lookup = false;
  const Caller* caller = nullptr;  // Without it, the call checks no permission.
  CallAdmission* admission = nullptr;
  // Of SyncFile: whether the caller is a thread of the process with this FileLock::pid.
  std::function<bool(uint32_t)> is_of_process;
  // Of Open and SyncFile: whether the caller is an NFS server, whose descriptors are not those of
  // its clients.
  std::function<bool()> is_gateway;
};

// Caches above the file system. Each call precedes the release of the lock that covered the data,
// and no system call that starts after it gets that data.
class KernelCache {
 public:
  virtual ~KernelCache() = default;

  // True if a program's last close of `handle` has preceded the call, even if the kernel has yet to
  // report it. FileSystem::ReleaseFileLocks then follows. Only for a handle that holds a file lock.
  virtual Task<bool> IsHandleClosed(HandleId /*handle*/) { co_return false; }

  // A file lock on `inode` is about to be released or downgraded. Waits without a timeout for the
  // writes that it may have guarded, and may be cancelled.
  virtual Task<> PrepareUnlock(InodeNumber /*inode*/) { co_return; }

  // A peer may be about to remove a name of `inode`, which is a directory or a small file. Waits
  // for a bounded time, and may be cancelled.
  virtual Task<> PrepareRemovalByPeer(InodeNumber /*inode*/) { co_return; }

  // The lock of `inode` is due for release, and waits for FileSystem::EndAppend.
  virtual void RequestAppendEnd(InodeNumber /*inode*/) {}

  // A peer is about to change the inode's attributes or contents.
  virtual void InvalidateInode(InodeNumber inode) = 0;
  // A peer is about to add names to `directory`.
  virtual void InvalidateAbsences(InodeNumber directory) = 0;
  // A peer is about to change a name or the owner of `inode`.
  virtual void InvalidateName(InodeNumber inode) = 0;
  // A peer has moved `inode` or changed its owner. Returns when the kernel's copy shows that, and
  // may be cancelled.
  virtual Task<> RefreshInode(InodeNumber /*inode*/) { co_return; }
  // A peer has changed a file's contents and left it with `size`. Returns when no descriptor or
  // mapping can read older bytes or stop before the file's end, and may be cancelled.
  virtual Task<> RefreshContents(InodeNumber /*inode*/, uint64_t /*size*/) { co_return; }
  // Call after InvalidateInode. Until this node locks the file again, RefreshContents has nothing
  // to do for a smaller size than the result.
  virtual uint64_t GetMinRefreshSize(InodeNumber /*inode*/) { return 0; }

  // A peer is about to see this node's changes, also those whose callers have not yet returned: to
  // `inode` and its entries, or only to the entries of `directory` (if unset, of any directory).
  virtual void PublishInodeChanges(InodeNumber /*inode*/) {}
  virtual void PublishNameChanges(std::optional<InodeNumber> /*directory*/) {}
  // Returns when the calls above have taken effect on the attributes, which is at once unless they
  // overtook the reply that creates the kernel's inode.
  virtual Task<> WaitForInodeInvalidation(InodeNumber /*inode*/) { co_return; }

  // Whether the changes of `inode` belong to a process that has taken no file lock on it. The loss
  // of such a lock then fails only the handle that had it.
  virtual bool IsWrittenWithoutLock(InodeNumber /*inode*/) const { return false; }
  // A fence has ended the lock of an open file. With `had_file_lock`, its dirty pages must not be
  // written back. InvalidateAll follows.
  virtual void RecordLostLock(InodeNumber /*inode*/, bool /*had_file_lock*/) {}
  // The file has got a buffer mark, possibly without a call on it.
  virtual void RecordBufferMark(InodeNumber /*inode*/) {}
  // The inode shows the file's pending loss; see FileSystem::ListPendingLosses.
  virtual void RecordStoredLoss(InodeNumber /*inode*/) {}
  // A call is about to wait for the time of a shared `directory`, which has `name` in `parent`.
  virtual void RecordTimeQuery(InodeNumber /*directory*/, InodeNumber /*parent*/,
                               std::string_view /*name*/) {}
  // The file has left FileSystem::ListRefusedFiles.
  virtual void RecordEndedRefusal(InodeNumber /*inode*/) {}
  // A crash has failed `handle`. Its refused writes do not affect a file that has been truncated to
  // size 0 after `failure_version`.
  virtual void RecordFailedHandle(HandleId /*handle*/, Version /*failure_version*/) {}
  // A fence has ended every lock.
  virtual void InvalidateAll() {}
  // Returns those of `inodes` that a process may have changed under a file lock that a fence has
  // ended, on whichever file. Their uncommitted changes are dropped. Makes no call that stalls.
  virtual Task<std::vector<InodeNumber>> SelectFormerHolderFiles(
      std::vector<InodeNumber> /*inodes*/) {
    co_return {};
  }
};

// The file system as one node sees it, across its incarnations. Calls stall through faults. Errors
// are kPosix, with ESTALE for a freed inode; treat any other as EIO.
// Calls may run concurrently, but must not be cancelled before shutdown.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual void SetKernelCache(KernelCache* cache) = 0;
  virtual Incarnation GetIncarnation() const = 0;  // 0 between incarnations.
  // No cache timeout may extend past this time.
  virtual TimePoint GetLeaseDeadline() const = 0;

  // An inode that these return stays usable for at least 2 s, even if it is unlinked.
  virtual Task<Result<Entry>> Lookup(InodeNumber parent, std::string name) = 0;
  // Makes a directory, symbolic link, special file or empty file. Durable on return.
  virtual Task<Result<Entry>> MakeInode(InodeNumber parent, std::string name, NewInode inode,
                                        const CallStatus* call = nullptr) = 0;
  virtual Task<Result<Entry>> Link(InodeNumber inode, InodeNumber parent, std::string name,
                                   const CallStatus* call = nullptr) = 0;
  // Makes and opens a file; fails with EEXIST if the name exists. Durable by Flush.
  virtual Task<Result<OpenedFile>> Create(InodeNumber parent, std::string name, NewInode inode,
                                          const CallStatus* call = nullptr) = 0;
  // See NewInode::defers_durability. Fails with ESTALE if a fence has rolled the create back, and
  // with EIO if its log was lost. Succeeds for any other file, and in the process that follows a
  // crash.
  virtual Task<Result<>> WaitForCreate(InodeNumber inode) = 0;
  // A hint that a call is about to create `path`, whose parent may be `directory`.
  virtual void PrefetchCreate(InodeNumber directory, std::string_view path) = 0;

  // Like RemoveDirectory, returns the inode that `name` referred to.
  virtual Task<Result<InodeNumber>> Unlink(InodeNumber parent, std::string name,
                                           const CallStatus* call = nullptr) = 0;
  // Unlinks `names` concurrently, in steps small enough not to delay other calls. Returns for each
  // name the inode that it referred to.
  virtual Task<std::vector<Result<InodeNumber>>> UnlinkNames(InodeNumber parent,
                                                             std::vector<std::string> names,
                                                             const CallStatus* call = nullptr) = 0;
  virtual Task<Result<InodeNumber>> RemoveDirectory(InodeNumber parent, std::string name,
                                                    const CallStatus* call = nullptr) = 0;
  virtual Task<Result<RenameOutcome>> Rename(RenameRequest request,
                                             const CallStatus* call = nullptr) = 0;
  // Lets peers read `file` without a message to this node, which is slow. Returns within a second.
  // Peers can see the rename meanwhile, so the KernelCache must know of it before this call.
  virtual Task<> ReleaseRenamedFile(InodeNumber file) = 0;

  virtual Task<Result<Attributes>> GetAttributes(InodeNumber inode) = 0;
  virtual Task<Result<Attributes>> SetAttributes(InodeNumber inode, AttributeChanges changes,
                                                 const CallStatus* call = nullptr) = 0;
  virtual Task<Result<std::string>> ReadLink(InodeNumber inode) = 0;

  virtual Task<Result<std::map<std::string, std::string>>> GetExtendedAttributes(
      InodeNumber inode) = 0;
  // A missing `value` removes the attribute. `flags` are those of setxattr(2).
  virtual Task<Result<>> SetExtendedAttribute(InodeNumber inode, std::string name,
                                              std::optional<std::string> value, int flags,
                                              const CallStatus* call = nullptr) = 0;

  // Opens a file or a directory. Like Create, fails with ENFILE if the node has too many handles.
  virtual Task<Result<OpenedFile>> Open(InodeNumber inode, OpenOptions options,
                                        const CallStatus* call = nullptr) = 0;
  // Returns the error of a handle that has lost a file lock or written data. Never waits.
  virtual Result<> CheckHandle(HandleId handle) const = 0;
  // Returns the bytes in pieces; fewer than `size` only at the end of the file.
  virtual Task<Result<std::vector<Buffer>>> Read(HandleId handle, uint64_t offset, size_t size) = 0;
  // Returns the offset at which the data was written.
  virtual Task<Result<uint64_t>> Write(WriteRequest request, const CallStatus* call = nullptr) = 0;
  // See WriteRequest::may_be_continued.
  virtual void EndAppend(InodeNumber inode) = 0;
  // `mode` is that of fallocate(2). See files/preallocation.h for the space that it reserves.
  virtual Task<Result<>> Allocate(HandleId handle, int mode, uint64_t offset, uint64_t size,
                                  bool clears_set_id_bits = false,
                                  const CallStatus* call = nullptr) = 0;
  // `whence` is SEEK_DATA or SEEK_HOLE.
  virtual Task<Result<uint64_t>> Seek(HandleId handle, uint64_t offset, int whence) = 0;
  // For close(2): makes the file and this node's writes to it durable.
  virtual Task<Result<>> Flush(HandleId handle) = 0;
  // For fsync(2): like Flush, but includes the writes of other nodes. For a directory, makes this
  // node's changes to its entries durable. Fails once after any node has lost writes to the file.
  virtual Task<Result<>> SyncFile(HandleId handle, const CallStatus* call = nullptr) = 0;
  // For syncfs(2): flushes every file that is open on this node.
  virtual Task<Result<>> SyncAllFiles() = 0;
  // Returns when the earlier writes to all files are in the log, or have been dropped. Unlike a
  // flush, this neither waits for a running append nor restores redundancy.
  virtual Task<> CommitAllFiles() = 0;
  virtual Task<> CommitFile(InodeNumber inode) = 0;  // The same for one file.
  // Like CommitFile, but returns once the writes are appended to the log. They are durable no later
  // than any subsequent change of the same incarnation.
  virtual Task<> AppendFileToLog(InodeNumber inode) = 0;
  // The files that have been changed at or after `time`, and in which a fence would redo a change.
  virtual std::vector<InodeNumber> ListChangedFiles(TimePoint time) = 0;
  // Whether a fence would redo a change of the file.
  virtual bool HasUncommittedChanges(InodeNumber inode) const = 0;
  // Whether the file has writable handles, of which none has failed or has anything to flush.
  virtual bool HasOnlyFlushedWriters(InodeNumber inode) const = 0;
  // Whether the file's inode may have a buffer mark, although no accepted write depends on it.
  virtual bool HasUnusedMark(InodeNumber inode) const = 0;
  // A mapping of the writable `handle` is about to get pages, into which it can store without a
  // request. If this node is changing the file, that has a buffer mark until the next flush.
  virtual Task<> MarkMappedFile(HandleId /*handle*/) { co_return; }
  // The files that have a loss of writes which their inode does not show yet.
  virtual std::vector<InodeNumber> ListPendingLosses() const = 0;
  // The files that cannot be opened read-only while they are empty and have lost writes, because a
  // crash of this node has failed their writer.
  virtual std::set<InodeNumber> ListRefusedFiles() const = 0;
  // Flushes and ends the handle.
  virtual Task<> Close(HandleId handle, CloseKind kind = CloseKind::kCompleted) = 0;

  // Locks or unlocks through `lock.handle`; an unlock flushes the file first. On a conflict, waits
  // until `interrupt` is set (EINTR), or fails with EAGAIN if that is null. A handle that holds a
  // lock when the node is fenced fails with EIO from then on, like the file's writable handles.
  // `after_grant` runs under the new lock. If a fence ends that lock first, it is taken again.
  virtual Task<Result<>> SetFileLock(file_lock::FileLock lock, Event* interrupt,
                                     std::function<Task<>()> after_grant = {},
                                     const CallStatus* call = nullptr) = 0;
  virtual Task<Result<std::optional<file_lock::FileLock>>> FindConflictingFileLock(
      file_lock::FileLock lock) = 0;
  // Releases `owner`'s fcntl locks on the handle's file. Without `owner`, releases every lock that
  // was taken through the handle, which the caller must do before Close.
  virtual Task<> ReleaseFileLocks(HandleId handle, std::optional<uint64_t> owner) = 0;
  virtual ChangeVersions GetChangeVersions(InodeNumber inode) const = 0;
  // Whether a lock on `inode` is held or requested on this node.
  virtual bool HasFileLocks(InodeNumber inode) const = 0;
  // The locks that programs had on `inode` at a restart of the node. Empty once it has joined.
  virtual std::vector<file_lock::FileLock> ListRestoredLocks(InodeNumber inode) const = 0;
  // Whether `owner` holds a lock through `handle` that no other node can share.
  virtual bool HasExclusiveFileLock(InodeNumber inode, HandleId handle, uint64_t owner) const = 0;
  // Whether this node holds a shared lock on `inode` whose range `excludes_other_nodes`.
  virtual bool HasSharedMemoryLock(InodeNumber inode) const = 0;

  // Returns up to `max_count` entries from `offset` on, "." and ".." included; none at the end.
  virtual Task<Result<std::vector<DirectoryEntry>>> ReadDirectory(HandleId handle, uint64_t offset,
                                                                  size_t max_count) = 0;

  virtual Task<Result<SpaceUsage>> GetSpaceUsage() = 0;
  // Reads the names of the directory and its ancestors one after another. Empty for the root.
  virtual Task<Result<std::string>> FindDirectoryPath(InodeNumber directory) = 0;
  // The path by which this node last reached `inode`, for log messages. Never waits.
  virtual std::string DescribePath(InodeNumber inode) const = 0;
};

}  // namespace wutong::fs
