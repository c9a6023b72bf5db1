#pragma once

#include <memory>
#include <string>

#include "fs/permissions.h"
#include "monitor/json.h"
#include "node/node.h"

namespace wutong::monitor {

// Describes files for `wutong info`, also while they are blocked: it takes no lock, and reads the
// stored copy of a block whose latest state does not arrive in time.
class PathInspector {
 public:
  explicit PathInspector(node::Node& node) : node_(node) {}

  // `path` is relative to the root. A symbolic link at its end is not followed. If the path passes
  // through a link or above the root, the result is only {"redirect": PATH}, C-escaped and relative
  // to the mount point. Like lstat(2), it needs `user` to have search permission on each directory.
  // For a bind mount, `mount_root` is the absolute form of the prefix of `path` that it shows.
  Task<Result<Json>> InspectPath(std::string path, fs::UserIdentity user,
                                 std::string mount_root = "/");

 private:
  struct Step {
    std::string path;
    fs::InodeNumber number = 0;
    fs::Inode inode;  // Only of the last step, so that a deep path takes little memory.
  };
  struct Inspection {
    std::string mount_root;
    std::vector<Step> steps;                                 // From the root on.
    std::vector<std::pair<std::string, BlockNumber>> locks;  // Each with its description.
    bool is_possibly_outdated = false;
  };

  // Returns the redirect, if any. On a failure, `inspection` holds what was reached.
  Task<Result<std::optional<std::string>>> ResolvePath(std::string path, fs::UserIdentity user,
                                                       Inspection& inspection);
  Task<Result<>> EnterInode(std::string path, fs::InodeNumber number, Inspection& inspection);
  template <typename T>
  Task<Result<T>> ReadStructure(BlockNumber number, Inspection& inspection);
  Task<Result<Json>> DescribeData(fs::Inode inode);
  Task<Json> DescribeLock(std::string description, BlockNumber name);
  Json DescribeGroup(GroupId group);

  node::Node& node_;
  // Each read that is still in progress holds a copy.
  std::shared_ptr<int> read_token_ = std::make_shared<int>();
};

}  // namespace wutong::monitor
