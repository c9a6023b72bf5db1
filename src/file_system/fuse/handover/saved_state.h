// What the handlers of a connection pass to the node's next process, which can be a later release.
// Each field has the meaning of the field with its name in the class that restores it. See
// docs/restarts.md#the-saved-state.
#pragma once

#include <array>
#include <map>
#include <set>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

struct SavedNodeIds {
  struct Node {
    FuseNodeId id{};
    FuseNodeId parent{};
    uint64_t lookup_count = 0;
    uint32_t key_hash = 0;
    bool is_moving = false;
    bool is_retired = false;
    bool may_move = false;
    bool was_retired_unused = false;
    int handle_count = 0;
  };

  std::vector<Node> nodes;
  std::map<fs::InodeNumber, std::vector<FuseNodeId>> aliases;
  uint64_t alias_count = 0;
};

// A thread that may be between two requests of one system call.
struct SavedThread {
  struct Lookup {
    uint64_t key_hash = 0;
    FuseNodeId node{};
    bool may_be_removal_retry = false;
    fs::InodeNumber private_inode = 0;
  };

  ThreadId id{};
  std::vector<Lookup> lookups;  // Latest first.
  bool is_after_lookup = false;
  bool has_source = false;
  bool may_be_in_retry = false;
  FuseNodeId lookup_parent{};
};

struct SavedSharedMemoryFile {
  uint64_t node = 0;
  uint64_t lock_offset = 0;
  uint64_t lookup_count = 0;
  bool has_ambiguous_name = false;
  bool is_removed_locally = false;
  bool needs_handle_lock = false;
};

struct SavedWriterState {
  bool is_closed = false;
  bool has_writer_failed = false;
  bool was_writer_killed = false;
  std::optional<uint64_t> last_writer;
  std::optional<uint32_t> last_closer_id;
  std::vector<std::pair<uint64_t, std::optional<uint32_t>>> writers;
};

struct SavedOpenFile {
  static constexpr size_t kBaseFieldCount = 16;

  fs::HandleId handle = 0;
  fs::InodeNumber inode = 0;
  uint64_t serial_number = 0;
  ThreadId opener_id{};
  ThreadId opener_process_id{};
  std::optional<ThreadId> locker_id;
  std::set<ThreadId> filler_ids;
  bool is_directory = false;
  bool is_readable = false;
  bool is_writable = false;
  bool needs_flush = false;
  bool is_direct = false;
  bool is_dirty = false;
  bool was_listed = false;
  std::vector<uint64_t> listing_offsets;  // Empty unless a 32-bit program lists it.
  SavedWriterState writer;
  bool is_program = false;
  bool is_new_file = false;  // See HandleTable::IsNewFile.
  bool is_diagnostic_log = false;
};

// The kernel inode of an open regular file.
struct SavedInode {
  FuseNodeId node{};
  fs::InodeStatus status;
  uint64_t data_version = 0;
  uint32_t acl_checksum = 0;
  uint64_t serial_number = 0;
  uint32_t naming_count = 0;
  bool is_copy_known = false;
  std::optional<uint64_t> min_size;
  std::vector<ThreadId> readers;
  std::vector<uint64_t> earlier_sizes;
  std::optional<ThreadId> failed_writer;
  std::optional<std::pair<uint64_t, uint64_t>> synchronized_sizes;
  bool has_cached_pages = false;
  bool may_have_page_in_use = false;
  bool has_unknown_readers = false;
  bool forbids_timeouts = false;
  bool was_written_back = false;
  bool was_locked_exclusively = false;
};

struct SavedChecksums {
  struct Page {
    uint64_t offset = 0;
    uint64_t checksum = 0;
    Version version = 0;
    uint16_t size = 0;
    uint16_t kernel_size = 0;
    bool may_lack_write = false;
    bool is_fenced = false;
    bool is_truncated = false;
  };

  fs::InodeNumber inode = 0;
  std::vector<Page> pages;
  std::set<fs::HandleId> failed_handles;
  std::set<fs::HandleId> suspect_handles;
  Version fence_version = 0;
};

// Each slot is one of the LockHolderStore, which outlasts the process.
struct SavedHeldLock {
  uint64_t slot = 0;
  fs::HandleId handle = 0;
  uint64_t owner = 0;
  std::optional<ThreadId> last_closer_id;
};

struct SavedLostLock {
  uint64_t slot = 0;
  std::optional<fs::HandleId> handle;
  std::optional<uint64_t> owner;
  std::vector<ThreadId> process_ids;
  std::vector<ThreadId> relocker_ids;
};

struct SavedLockNames {
  static constexpr size_t kBaseFieldCount = 2;

  struct Name {
    fs::InodeNumber directory = 0;
    std::string name;
    fs::InodeNumber inode = 0;
    ThreadId process_id{};
  };

  std::vector<Name> names;   // The older ones first.
  std::string evicted_bits;  // Eight per byte, from the lowest.
  bool is_stored = false;    // The process has kept its names in the LockNameMemory.
};

struct SavedHandlers {
  static constexpr size_t kBaseFieldCount = 10;

  SavedNodeIds node_ids;
  std::vector<SavedThread> threads;
  std::vector<SavedSharedMemoryFile> shared_memory_files;
  std::vector<SavedOpenFile> open_files;
  std::vector<SavedInode> inodes;
  std::vector<SavedChecksums> checksums;
  std::vector<SavedHeldLock> held_locks;
  std::vector<SavedLostLock> lost_locks;
  SavedLockNames lock_names;
  std::map<FuseNodeId, std::optional<fs::HandleId>> unlinked_inodes;
  std::vector<FuseNodeId> large_files;
  bool has_unreported_crash = false;
};

}  // namespace wutong::fuse
