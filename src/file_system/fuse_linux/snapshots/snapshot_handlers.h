#pragma once

#include <map>

#include "fs/snapshots/snapshot_client.h"
#include "fuse/message.h"
#include "fuse_linux/snapshots/snapshot_numbers.h"

namespace wutong::fuse {

// Translates the requests of a snapshot mount into those of a SnapshotClient.
class SnapshotHandlers {
 public:
  SnapshotHandlers(EventLoop& loop, fs::SnapshotClient client);

  // Returns false unless `message` is of a kind that gets no reply.
  bool HandleNotification(const DeviceMessage& message);
  // Returns the bytes of the reply.
  Task<Result<std::string>> HandleRequest(DeviceMessage message);

 private:
  struct Node {
    fs::SnapshotId snapshot = 0;
    fs::SnapshotInode inode;  // Its `serial_number` is the node id.
    uint64_t lookup_count = 0;
  };

  Task<Result<std::string>> LookUp(const Node& parent, std::string name);
  // Handles the lookups of "." and "..", with which the kernel opens a file handle.
  Task<Result<std::string>> LookUpByHandle(uint64_t id, bool is_parent);
  Task<Result<std::string>> AddNode(fs::SnapshotLookupRequest request);
  Task<Result<std::string>> OpenDirectory(const Node& directory);
  std::string ReadDirectory(const fuse_read_in& arguments) const;
  // Returns the ready snapshots by the names of their directories. Advances the root's times if
  // they have changed.
  Task<Result<std::map<std::string, fs::SnapshotId>>> ListSnapshots();
  void AdvanceRootTimes();
  bool IsRoot(const Node& node) const { return &node == &nodes_.at(FUSE_ROOT_ID); }
  void ForgetNode(uint64_t id, uint64_t count);

  EventLoop& loop_;
  fs::SnapshotClient client_;
  // Random, so that a file handle of another mount is stale.
  const uint32_t generation_;
  SnapshotNumbers numbers_;
  std::map<std::string, fs::SnapshotId> listed_snapshots_;
  std::map<uint64_t, Node> nodes_;  // By node id.
  // By handle. The `inode` of each entry is its st_ino.
  std::map<uint64_t, std::vector<fs::StoredEntry>> listings_;
  uint64_t last_handle_ = 0;
};

}  // namespace wutong::fuse
