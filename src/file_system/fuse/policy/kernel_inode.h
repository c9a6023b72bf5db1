#pragma once

#include <boost/container/flat_set.hpp>

#include "fs/caller.h"
#include "fuse/policy/call_table.h"

namespace wutong::fuse {

enum class ReplyKind : uint8_t {
  // The kernel discards these two if anything has changed or invalidated the inode since it made
  // the request, and does not report that.
  kLookup,
  kGetAttributes,
  kChange,  // SETATTR, CREATE, MKNOD, MKDIR, SYMLINK and LINK, which it applies however late.
};

struct SavedInode;

// What a kernel inode may have cached. The kernel's own copy of the attributes decides permission
// checks and bounds cached reads and mappings, so a reply may show only attributes for which
// IsCurrent holds. Otherwise the inode must be *synchronized* first.
class KernelInode {
 public:
  // What a call does to the kernel's copy when it is applied. Each value includes the earlier ones.
  enum class Effect : uint8_t {
    kNone,
    kRestoresCopy,  // It sets the present copy, and no invalidation prevents that.
    kChangesSize,
    // The permissions, the link count, or a size for which the kernel ignores replies meanwhile.
    kChangesAttributes,
  };
  struct HandleMode {
    bool is_readable = false;
    bool is_writable = false;
  };

  // `exists_in_kernel`: the kernel has the inode, with attributes and pages of any age.
  KernelInode(FuseNodeId node, bool exists_in_kernel);

  FuseNodeId GetNode() const { return node_; }
  bool IsAbsent() const { return copy_ == CopyState::kAbsent; }
  // The kernel's copy has these once the recorded calls are applied, unless it is unknown.
  const fs::Attributes& GetAttributes() const { return attributes_; }
  // Returns the permissions against which the kernel has checked the request that has just arrived,
  // if those are known. `holds_inode_lock`: the request's caller has the kernel's lock on the
  // inode.
  std::optional<fs::Permissions> GetCheckedPermissions(bool holds_inode_lock);

  // Replies.
  bool IsCurrent(const fs::Attributes& attributes, ReplyKind kind, const Call& call) const;
  void RecordReply(const fs::Attributes& attributes, ReplyKind kind, const CallPointer& call,
                   bool has_timeout);
  // The calls that may still give the inode a timeout, if the kernel does not have it yet.
  CallList ListCallsWithTimeout() const;
  // Returns false if the invalidation must be repeated, because a caller may yet create the inode.
  bool RecordInvalidation(bool exists_in_kernel);
  // The kernel has forgotten as many replies as this record has had.
  void RecordLastForget() { may_be_created_ = false; }

  // Changes that the kernel makes to its copy when it applies the reply of `call`.
  void RecordCall(const CallPointer& call, Effect effect, bool has_timeout = false);
  void RecordGrowth(uint64_t size);
  void RecordTruncation(uint64_t size);
  // During a synchronization, this defers the decrement of the link count: a refresh with the new
  // count could precede the kernel's own decrement.
  void RecordUnlink(const CallPointer& call);
  const CallList& GetDeferredUnlinks() const { return deferred_unlinks_; }
  // The kernel has applied the first `count` of them.
  void ApplyDeferredUnlinks(size_t count);
  // The kernel's size may be anything from `min_size` up.
  void ForgetSize(uint64_t min_size);
  // A page fill has found the file shorter than the kernel's copy.
  void LowerSize(const fs::Attributes& attributes);
  // The file has changed by a call whose reply the kernel has not received.
  void ForgetContents();
  // A lower bound of the kernel's size once the recorded calls are applied.
  uint64_t GetMinimumSize() const { return min_size_.value_or(attributes_.status.size); }
  // Otherwise the kernel's size may exceed the record's.
  bool IsSizeKnown() const {
    return !min_size_ && !HasOtherCall(Effect::kChangesAttributes, nullptr);
  }
  CallList ListCalls(Effect min_effect) const;

  // Handles of a regular file. Returns false if the cached pages must be dropped before the reply.
  // The opener's own LOOKUP does not make the size known: the kernel discards every reply during
  // another thread's truncate(2), whose request may not have arrived yet.
  bool AddHandle(HandleMode mode, uint64_t data_version);
  void RemoveHandle(HandleMode mode);
  bool HasReadableHandle() const { return open_ && open_->readable_handle_count > 0; }
  uint32_t GetHandleCount() const { return open_ ? open_->handle_count : 0; }

  // Under an attribute timeout, a cached read sends no request. These three require a handle.
  // Until the file is closed, each read must send one, so that the node can check its handle.
  void ForbidTimeouts() { open_->forbids_timeouts = true; }
  bool ForbidsTimeouts() const { return open_->forbids_timeouts; }
  void RecordUnknownReaders() { open_->has_unknown_readers = true; }
  // Returns whether a thread that ListReaders omits may have started a read since the last call.
  bool TakeUnknownReaders();

  // Whether the holder of the inode's kernel lock may have taken `size` from the kernel's copy.
  bool MayHaveSeenSize(uint64_t size) const;
  // Sets or clears the thread whose WRITE has not succeeded, and returns the previous one.
  std::optional<ThreadId> ExchangeFailedWriter(std::optional<ThreadId> thread_id);

  // Pages.
  void RecordCachedPages() { pages_ = PageState::kCached; }
  // The thread may read from the page cache without a further request, until it exits or the file
  // is closed. Returns whether it is time to look for exited readers.
  bool RecordReader(ThreadId thread_id);
  void RemoveReader(ThreadId thread_id);
  std::vector<ThreadId> ListReaders() const;
  bool HasCachedPages() const { return pages_ == PageState::kCached; }
  // Whether pages are cached or being dropped.
  bool HasPages() const { return HasCachedPages() || page_drop_count_ > 0; }
  // The same, or a reader may still hold a dropped page.
  bool MayHavePageInUse() const { return pages_ != PageState::kNone || page_drop_count_ > 0; }
  void BeginPageDrop(bool includes_all_pages);
  void EndPageDrop(bool includes_all_pages);

  // A write-through WRITE takes its data from the page cache after the kernel has unlocked the
  // page. Returns the number of leading bytes that a synchronization cannot have zeroed meanwhile.
  size_t CountIntactBytes(ThreadId thread_id, uint64_t offset, std::string_view data);
  // A writer holds the inode's kernel lock, so no size that the kernel has had affects a later one.
  void RecordLockedWrite();
  // The kernel has the present size, and the thread is not within a write.
  void RecordSynchronizedThread(ThreadId thread_id);
  // Returns whether pages were dropped since the last call. A READ may then have replaced the page
  // of a write-through WRITE with older bytes.
  bool TakePageDropFlag();

  // For KernelConnection::RefreshSize, which ends by zeroing the cached bytes beyond the size that
  // it has set.
  void BeginSizeRefresh();
  void EndSizeRefresh();
  bool HasSizeRefresh() const { return size_refresh_count_ > 0; }

  // Synchronization: drop the pages, wait for ListCalls and TakeReaders, and then refresh the
  // kernel's copy until it matches.
  void BeginSynchronization(const fs::Attributes& attributes);
  // A cached read takes a page and then the size, so it could take the zeros that pad a dropped
  // last page for appended bytes. Returns the threads that must leave such a read before the size
  // grows.
  std::vector<ThreadId> TakeReaders();
  bool MatchesCopy(const fs::InodeStatus& copy) const;
  void EndSynchronization(ThreadId thread_id);

  // For a restart of the node. Both require a handle.
  SavedInode SaveState() const;
  void RestoreState(const SavedInode& saved);

 private:
  enum class CopyState : uint8_t {
    kAbsent,
    kUnrecorded,  // Of any age.
    kKnown,
    kUnknown,
    kSynchronizing,
  };
  enum class PageState : uint8_t { kNone, kDropped, kCached };
  struct RecordedCall {
    CallPointer call;
    Effect effect;
    bool has_timeout;
  };
  struct OpenState {
    uint32_t handle_count = 0;
    uint32_t readable_handle_count = 0;
    boost::container::flat_set<ThreadId> readers;
    uint32_t added_reader_count = 0;
    bool forbids_timeouts = false;
    bool has_unknown_readers = false;
    // What else the kernel's size may have been since the last write or truncation. A full list
    // stands for every size.
    std::vector<uint64_t> earlier_sizes;
    std::optional<ThreadId> failed_writer;
    // Since the last write-through WRITE.
    bool has_dropped_pages = false;
    std::optional<std::pair<uint64_t, uint64_t>> synchronized_sizes;  // The smallest and largest.
    std::vector<ThreadId> synchronized_threads;
  };

  void ExpectNewSize(uint64_t size);
  void AddEarlierSize(uint64_t size);
  void RecordLockedResize(uint64_t size);
  bool HasOtherCall(Effect min_effect, const Call* own_call) const;
  bool HasSamePermissions(const fs::Attributes& attributes) const;
  bool HasSameSize(const fs::Attributes& attributes) const;

  FuseNodeId node_;
  fs::Attributes attributes_;
  std::optional<uint64_t> min_size_;  // Set while the size of the kernel's copy is unknown.
  CopyState copy_;
  // A caller that waits for the inode's kernel lock may have been checked against older ones.
  bool has_new_permissions_ = false;
  // With a timeout. The kernel either creates the inode of a reply or sends FORGET, and its caller
  // can use any amount of time to reclaim memory first.
  bool may_be_created_ = false;
  PageState pages_;
  uint16_t page_drop_count_ = 0;
  uint16_t size_refresh_count_ = 0;
  std::optional<uint64_t> page_version_;  // No cached page is older than this data version.
  boost::container::small_vector<RecordedCall, 1> calls_;
  CallList deferred_unlinks_;
  std::unique_ptr<OpenState> open_;
};

}  // namespace wutong::fuse
