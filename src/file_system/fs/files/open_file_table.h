// The state of open files. It outlives incarnations, so that a descriptor survives a fence.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>

#include "fs/files/byte_ranges.h"
#include "fs/files/readahead.h"
#include "fs/layout.h"
#include "runtime/sync.h"
#include "wal/write_ahead_log.h"

namespace wutong::fs {

// A create that is redone if its record is lost to a fence.
struct PendingCreate {
  wal::Sequence sequence = 0;
  InodeNumber parent = 0;
  std::string name;
  Inode inode;
};

// A window whose data was written to `group` under the map of `epoch`.
struct WrittenWindow {
  uint64_t offset = 0;
  GroupId group = 0;
  Epoch epoch = 0;
};

// One per inode that has a handle on this node.
struct OpenFile {
  bool HasBufferedData() const { return !dirty.IsEmpty() || !uploading.IsEmpty(); }
  bool HasUnflushedChanges() const {
    return HasBufferedData() || !logged.empty() || pending_create || truncation_sequence != 0;
  }
  void FailWritableHandles(int posix_errno) {
    ++failure_count;
    last_errno = posix_errno;
  }

  InodeNumber inode = 0;
  size_t handle_count = 0;

  // Written data moves from `dirty` through `uploading` to `logged`, where it stays until its
  // record is durable. The node holds X on the inode while any of them is not empty.
  ByteRanges dirty;
  ByteRanges uploading;
  std::deque<std::pair<wal::Sequence, ByteRanges>> logged;
  size_t accounted_bytes = 0;
  bool is_uploading_in_background = false;
  Condition upload_progress;

  Timestamp write_time;            // Of the last write.
  Timestamp modify_time;           // The same, unless a call has set another since.
  Version write_version = 0;       // Replaces the inode's `data_version` while data is buffered.
  Version known_data_version = 0;  // The inode's, when this node last wrote to it.

  wal::Sequence last_sequence = 0;  // The last record that a flush must wait for.
  std::optional<PendingCreate> pending_create;
  wal::Sequence truncation_sequence = 0;       // Of an open with O_TRUNC that is not durable yet.
  std::vector<WrittenWindow> written_windows;  // Since the last flush.
  bool is_listed_in_log = false;               // As open for writing.
  bool needs_revalidation = false;             // Has uncommitted changes from before a fence.
  bool has_lost_lock = false;                  // Those changes were made under a file lock.
  std::string path_at_fence;  // For messages: the next incarnation has no cached names.

  // Counts the times that data or a file lock was lost; `last_errno` is the last cause.
  uint64_t failure_count = 0;
  int last_errno = 0;
};

struct CachedInode;

// The fetched part of one listing.
struct ListingCursor {
  // A stripe, or a part of one.
  struct Segment {
    std::deque<DirectoryEntry> entries;
    BlockRange remainder{0, 0};
    uint64_t page_span = 1;  // How many block numbers of `remainder` are likely to fit in a page.
  };

  std::list<Segment> segments;             // In the order of the listing.
  std::deque<BlockNumber> cached_buckets;  // Those that this listing has cached, oldest first.
  uint64_t offset = UINT64_MAX;            // Entries up to this offset have been dropped.
  uint64_t returned_offset = 0;            // Entries up to this offset have been returned.
  // Set while the listing is filling this directory's bucket cache, with its state at the start.
  std::weak_ptr<CachedInode> filled_directory;
  Version directory_version = 0;
  uint64_t eviction_count = 0;
  Duration duration{};       // The time spent in the calls of this listing.
  bool is_prefetch = false;  // Only fills the cache, and keeps no entries.
  Semaphore mutex;
};

struct Handle {
  std::shared_ptr<OpenFile> file;
  bool is_writable = false;
  bool is_directory = false;
  uint64_t failure_count = 0;  // The file's, at open. A handle fails from the next failure on.
  std::unique_ptr<ListingCursor> cursor;
  bool has_lost_lock = false;  // It held a file lock when the node was fenced.
  Readahead readahead;
};

class OpenFileTable {
 public:
  HandleId AddHandle(InodeNumber inode, bool is_writable);
  // Returns whether it was the inode's last handle.
  bool RemoveHandle(HandleId id);
  // Both return null if there is none.
  std::shared_ptr<Handle> FindHandle(HandleId id) const;
  std::shared_ptr<OpenFile> FindFile(InodeNumber inode) const;
  const std::map<InodeNumber, std::shared_ptr<OpenFile>>& GetFiles() const { return files_; }

  // Drops what records up to `durable_sequence` made durable, and updates GetBufferedBytes.
  void UpdateBuffers(OpenFile& file, wal::Sequence durable_sequence);
  // Drops the buffered data, and fails the file's current handles with `posix_errno`.
  void FailFile(OpenFile& file, int posix_errno);
  // After a fence: fails the handle and the file's writable ones, and has the file's uncommitted
  // changes dropped.
  void RecordLostLock(HandleId id);
  // After a fence: makes everything dirty again that records up to `last_sequence` do not hold.
  void RollBack(wal::Sequence last_sequence);
  size_t GetBufferedBytes() const { return buffered_bytes_; }

 private:
  std::unordered_map<HandleId, std::shared_ptr<Handle>> handles_;
  std::map<InodeNumber, std::shared_ptr<OpenFile>> files_;
  HandleId last_handle_id_ = 0;
  size_t buffered_bytes_ = 0;
};

}  // namespace wutong::fs
