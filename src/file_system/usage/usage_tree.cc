#include "usage/usage_tree.h"

#include <algorithm>

namespace wutong::usage {

std::optional<size_t> Subtree::FindDirectory(uint64_t serial_number) const {
  const auto found = indexes_.find(serial_number);
  return found == indexes_.end() ? std::nullopt : std::optional(found->second);
}

void Subtree::RecordLink(uint64_t serial_number, size_t directory_index) {
  const auto file = unlocated_files_.find(serial_number);
  if (file == unlocated_files_.end()) return;
  directories_[directory_index].owners[file->second.uid] += file->second.usage;
  unlocated_files_.erase(file);
}

std::vector<Subtree::Directory> Subtree::TakeTotals() {
  for (size_t index = directories_.size() - 1; index > 0; --index) {
    UsageByOwner& parent_owners = directories_[directories_[index].parent_index].owners;
    for (const auto& [uid, usage] : directories_[index].owners) parent_owners[uid] += usage;
  }
  return std::move(directories_);
}

void UsageTree::AddPage(const UsagePage& page) {
  for (const OwnerUsage& sum : page.file_sums) {
    owners_by_directory_[sum.parent][sum.uid] += sum.usage;
  }
  for (const InodeUsage& directory : page.directories) {
    directories_.push_back(directory);
    if (directory.owned.usage.IsEmpty()) continue;
    owners_by_directory_[directory.number][directory.owned.uid] += directory.owned.usage;
  }
  linked_files_.insert(linked_files_.end(), page.linked_files.begin(), page.linked_files.end());
}

std::optional<Subtree> UsageTree::TakeSubtree(uint64_t serial_number) {
  const auto get_parent = [](const InodeUsage& inode) { return inode.owned.parent; };
  std::ranges::sort(directories_, {}, get_parent);
  const auto root = std::ranges::find(directories_, serial_number, &InodeUsage::serial_number);
  if (root == directories_.end()) return std::nullopt;

  Subtree subtree;
  std::vector<fs::InodeNumber> numbers;
  boost::unordered_flat_map<fs::InodeNumber, size_t> indexes;
  const auto add_directory = [&](const InodeUsage& inode, size_t parent_index, size_t depth) {
    subtree.indexes_[inode.serial_number] = indexes[inode.number] = numbers.size();
    numbers.push_back(inode.number);
    subtree.directories_.push_back({.parent_index = parent_index,
                                    .depth = depth,
                                    .owners = std::move(owners_by_directory_[inode.number])});
  };
  add_directory(*root, 0, 0);
  for (size_t index = 0; index < numbers.size(); ++index) {
    for (const InodeUsage& child :
         std::ranges::equal_range(directories_, numbers[index], {}, get_parent)) {
      // The tree's root is its own parent, and moves during the scan can leave a cycle.
      if (child.number == root->number) continue;
      add_directory(child, index, subtree.directories_[index].depth + 1);
      ++subtree.directories_[index].subdirectory_count;
    }
  }
  for (const InodeUsage& file : linked_files_) {
    subtree.unlocated_files_[file.serial_number] = file.owned;
    if (const auto parent = indexes.find(file.owned.parent); parent != indexes.end()) {
      subtree.RecordLink(file.serial_number, parent->second);
    }
  }
  return subtree;
}

}  // namespace wutong::usage
