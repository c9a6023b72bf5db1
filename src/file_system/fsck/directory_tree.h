#pragma once

#include <set>

#include "fsck/messages.h"

namespace wutong::fsck {

// All directories, linked by the parent and name that their own inodes record. That these agree
// with the entries is checked like any other reference.
class DirectoryTree {
 public:
  DirectoryTree() = default;
  explicit DirectoryTree(std::vector<InodeRecord> directories);

  bool Contains(fs::InodeNumber directory) const { return FindDirectory(directory) != nullptr; }
  // Has no final "/", so it is empty for the root. Starts with "<inode N>" if N is absent.
  std::string GetPath(fs::InodeNumber directory) const;
  void FindCycles(std::set<Finding>& findings) const;

 private:
  const InodeRecord* FindDirectory(fs::InodeNumber number) const;

  std::vector<InodeRecord> directories_;  // Ascending.
};

}  // namespace wutong::fsck
