#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

#include "usage/messages.h"

namespace wutong::usage {

using UsageByOwner = boost::container::flat_map<uint32_t, Usage>;

// The directories of one subtree. A parent precedes its subdirectories, and the root has index 0.
class Subtree {
 public:
  struct Directory {
    size_t parent_index = 0;
    size_t depth = 0;
    size_t subdirectory_count = 0;
    std::string name;  // Empty until the caller sets it.
    UsageByOwner owners;
  };

  Directory& GetDirectory(size_t index) { return directories_[index]; }
  std::optional<size_t> FindDirectory(uint64_t serial_number) const;

  // Whether some file, whose latest link is not in this subtree, could have another link here.
  bool HasUnlocatedFiles() const { return !unlocated_files_.empty(); }
  // Counts the file in that directory, if it is such a file and has not been counted.
  void RecordLink(uint64_t serial_number, size_t directory_index);

  // Returns the directories, each with the usage of everything below it too.
  std::vector<Directory> TakeTotals();

 private:
  friend class UsageTree;

  std::vector<Directory> directories_;
  boost::unordered_flat_map<uint64_t, size_t> indexes_;  // By serial number.
  boost::unordered_flat_map<uint64_t, OwnerUsage> unlocated_files_;
};

// Joins the pages of all groups.
class UsageTree {
 public:
  void AddPage(const UsagePage& page);
  // Consumes the pages. Returns nullopt if no directory has `serial_number`.
  std::optional<Subtree> TakeSubtree(uint64_t serial_number);

 private:
  boost::unordered_flat_map<fs::InodeNumber, UsageByOwner> owners_by_directory_;
  std::vector<InodeUsage> directories_;
  std::vector<InodeUsage> linked_files_;
};

}  // namespace wutong::usage
