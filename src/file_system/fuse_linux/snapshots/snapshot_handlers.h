#pragma once

#include <map>

#include "fs/snapshots/snapshot_client.h"
#include "fuse/message.h"

namespace wutong::fuse {

// Translates the requests of a snapshot mount into those of a SnapshotClient.
class SnapshotHandlers {
 public:
  explicit SnapshotHandlers(fs::SnapshotClient client);

  // Returns false unless `message` is of a kind that gets no reply.
  bool HandleNotification(const DeviceMessage& message);
  // Returns the bytes of the reply.
  Task<Result<std::string>> HandleRequest(DeviceMessage message);

 private:
  struct Node {
    fs::SnapshotId snapshot = 0;
    fs::SnapshotInode inode;
    uint64_t lookup_count = 0;
  };

  Task<Result<std::string>> LookUp(const Node& parent, std::string name);
  Task<Result<std::string>> OpenDirectory(const Node& directory);
  std::string ReadDirectory(const fuse_read_in& arguments) const;
  // Returns the ready snapshots by the names of their directories.
  Task<Result<std::map<std::string, fs::SnapshotId>>> ListSnapshots() const;
  bool IsRoot(const Node& node) const { return &node == &nodes_.at(FUSE_ROOT_ID); }
  // Programs take two files with one st_ino for the same.
  uint64_t GetSerialNumber(fs::SnapshotId snapshot, uint64_t serial_number);
  fuse_attr GetAttributes(const Node& node);
  void ForgetNode(uint64_t id, uint64_t count);

  fs::SnapshotClient client_;
  std::map<uint64_t, Node> nodes_;  // By node id.
  std::map<std::pair<fs::SnapshotId, fs::InodeNumber>, uint64_t> node_ids_;
  std::map<fs::SnapshotId, uint64_t> serial_prefixes_;
  // By handle. The `inode` of each entry is its serial number.
  std::map<uint64_t, std::vector<fs::StoredEntry>> listings_;
  uint64_t last_id_ = FUSE_ROOT_ID;  // Of nodes and handles.
};

}  // namespace wutong::fuse
