// What the file system passes to the node's next process. See docs/restarts.md#the-saved-state.
#pragma once

#include "file_lock/file_lock_client.h"
#include "fs/files/open_file_table.h"

namespace wutong::fs {

// The fields have the meanings of those of Handle and OpenFile.
struct SavedHandle {
  static constexpr size_t kBaseFieldCount = 7;

  HandleId id = 0;
  bool is_writable = false;
  bool is_directory = false;
  bool has_lost_lock = false;
  bool has_program_lock = false;
  uint64_t failure_count = 0;
  uint64_t reported_drop_number = 0;
  Version failure_version = 0;
};

struct SavedFile {
  InodeNumber inode = 0;
  std::vector<SavedHandle> handles;
  std::string path;
  bool has_write_mark = false;
  bool is_synced = false;
  bool has_unmarked_writers = false;
  Version known_data_version = 0;
  Version emptied_version = 0;
  Version peer_version = 0;
  uint64_t failure_count = 0;
  int last_errno = 0;
  uint64_t last_drop_number = 0;
  uint64_t reported_drop_number = 0;
  UnflushedBlocks::State unflushed_blocks;
  std::optional<UnflushedName> unflushed_name;
};

struct SavedFiles {
  static constexpr size_t kBaseFieldCount = 5;

  Incarnation incarnation = 0;  // That has made the cluster::RestartReservation.
  HandleId last_handle_id = 0;
  std::vector<SavedFile> files;
  std::vector<file_lock::SavedLocks> locks;
  std::set<Incarnation> marking_incarnations;
  bool lists_all_unflushed_blocks = false;  // Release 0.3.0 omits those from before its restart.
  // Unset if release 0.3.0, which gives no inode a buffer mark, has saved the state.
  std::optional<std::map<InodeNumber, PendingLoss>> pending_losses;
  Incarnation crashed_incarnation =
      0;  // The last one of a process that has crashed, if it is known.
  std::set<InodeNumber> refused_inodes;
};

}  // namespace wutong::fs
