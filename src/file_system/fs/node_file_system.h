#pragma once

#include <memory>

#include "block/block_client.h"
#include "block/block_server.h"
#include "cluster/membership.h"
#include "fs/file_system.h"
#include "fs/layout.h"
#include "fs/repair.h"
#include "wal/write_ahead_log.h"

namespace wutong::fs {

struct SavedFiles;

struct FileSystemOptions {
  // Bounds the caches, the write buffers and the lock table together.
  size_t memory_budget_bytes = 64 * kMiB;
  // If false, every writer takes the whole directory's lock. That is never faster, and exists to
  // measure what per-name locks gain (journal/001-hot-directory.md).
  bool uses_name_locks = true;
  // If false, this node reads data only from replicas, never from the caches of peers.
  bool uses_cooperative_cache = true;
  // Of directories that this node stripes; a power of two up to 256.
  uint32_t stripe_count = 16;
  // The owner of the root directory, if this node is the first to use the cluster.
  uint32_t root_uid = 0;
  uint32_t root_gid = 0;
};

struct InterruptedWritesQuery {
  uint64_t position = 0;             // 0, or the `next_position` of the previous page.
  std::optional<uint32_t> owner;     // If set, selects the files of this user.
  bool removes_records = false;      // Those of all users, except for files with lost writes.
  std::vector<uint32_t> owner_gids;  // With `owner`: decide which paths the user may see.
};

// The files of one stored record can be spread over consecutive pages.
struct InterruptedWritesPage {
  std::vector<InterruptedWrites> records;
  std::optional<uint64_t> next_position;
  std::vector<InodeNumber>
      synced_inodes;                     // The files with no stored change after their last fsync.
  std::vector<InodeNumber> lost_inodes;  // The files that have lost writes.
};

// Every node runs one, with or without a mount, because it also runs the lock client and recovery.
class NodeFileSystem : public FileSystem {
 public:
  // The directory through which this node last reached `file`, or 0 if that is not cached.
  virtual InodeNumber FindCachedParent(InodeNumber file) const = 0;

  // Starts to use a new incarnation, which joined with GetAwaitedIncarnation. `local_server` is
  // null on a node without a disk.
  virtual void Attach(cluster::Membership& membership, block::BlockClient& blocks,
                      block::BlockServer* local_server, wal::WriteAheadLog& log) = 0;
  // The earlier incarnation whose log decides the outcome of interrupted operations; 0 if none.
  virtual Incarnation GetAwaitedIncarnation() const = 0;
  // Call after the incarnation's scope is closed, and before its components are destroyed.
  virtual void Detach() = 0;
  virtual Task<Result<>> ApplyRepairs(std::vector<Repair> repairs) = 0;
  // Makes all buffered data durable and writes the log home. Fails if the changes of an open file
  // have been dropped. Unless `is_final`, the next flush of each file still checks the redundancy
  // of its earlier writes. `is_final` requires that no program can use an open file again.
  virtual Task<Result<>> Synchronize(bool is_final = false) = 0;
  // Keeps the times of shared directories from decreasing when this node leaves. Call it after the
  // last file system call and before Synchronize. Waits for 1 s at most.
  virtual Task<> SettleDirectoryTimes() = 0;
  virtual bool HasUnflushedFiles() const = 0;
  // For a restart that keeps the open files; see docs/restarts.md. Poll this while no call is in
  // progress. It flushes and reserves the files in the background, and returns what it waits for.
  virtual std::optional<std::string> AdvanceHandover() = 0;
  // Whether it waits for the controller and the other nodes. That also proceeds during calls.
  virtual bool IsReservingFiles() = 0;
  virtual void CancelHandover() = 0;
  // Call it directly after AdvanceHandover has returned nullopt, and then leave the cluster.
  virtual SavedFiles SaveFiles() = 0;
  // In the next process, before the first Attach. If the reservation expires before the node has
  // joined, that counts as a fence.
  virtual void RestoreFiles(SavedFiles saved) = 0;
  // The files whose locks the restart has not taken over. Once calls are served, those are lost.
  virtual std::vector<std::string> ListUnreclaimedLockPaths() const = 0;
  // Lists the files that have a stored change, and whose writers ended without a successful close.
  // They may be incomplete. Omits those that have been deleted since.
  virtual Task<Result<InterruptedWritesPage>> ListInterruptedWrites(
      InterruptedWritesQuery query) = 0;
  // Lets a file with lost writes get new names again. Returns false if it has none.
  virtual Task<Result<bool>> ReleaseLostWrites(InodeNumber inode) = 0;
  // Returns the latest state of a metadata block. Takes no lock, but stalls while a node that holds
  // the block's lock for writing does not answer.
  virtual Task<Result<Block>> ReadMetadataBlock(BlockNumber number) = 0;
  // The transport of a SnapshotClient.
  virtual Task<Result<Buffer>> CallSnapshotService(Buffer request) = 0;
};

std::unique_ptr<NodeFileSystem> CreateFileSystem(FileSystemOptions options);

}  // namespace wutong::fs
