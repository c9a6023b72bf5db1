#include "fsck/directory_tree.h"

#include <algorithm>
#include <span>

#include "fs/space/serial_numbers.h"

namespace wutong::fsck {
namespace {

constexpr int kMaxPathDepth = 256;

}  // namespace

DirectoryTree::DirectoryTree(std::vector<InodeRecord> directories)
    : directories_(std::move(directories)) {
  std::ranges::sort(directories_, {}, &InodeRecord::number);
}

const InodeRecord* DirectoryTree::FindDirectory(fs::InodeNumber number) const {
  const auto record = std::ranges::lower_bound(directories_, number, {}, &InodeRecord::number);
  return record != directories_.end() && record->number == number ? &*record : nullptr;
}

std::string DirectoryTree::GetPath(fs::InodeNumber directory) const {
  std::string path;
  std::vector<fs::InodeNumber> visited;
  while (directory != fs::kRootInode) {
    const InodeRecord* record = FindDirectory(directory);
    if (record == nullptr || visited.size() > kMaxPathDepth ||
        std::ranges::count(visited, directory) > 0) {
      return fmt::format("<inode {}>{}", fs::GetDisplayNumber(directory), path);
    }
    path.insert(0, "/" + record->name);
    visited.push_back(std::exchange(directory, record->parent));
  }
  return path;
}

void DirectoryTree::FindCycles(std::set<Finding>& findings) const {
  std::vector<bool> is_visited(directories_.size());
  std::vector<const InodeRecord*> chain;
  for (const InodeRecord& start : directories_) {
    chain.clear();
    const InodeRecord* ancestor = &start;
    while (ancestor != nullptr && ancestor->number != fs::kRootInode && ancestor->link_count > 0 &&
           !is_visited[ancestor - directories_.data()]) {
      is_visited[ancestor - directories_.data()] = true;
      chain.push_back(ancestor);
      ancestor = FindDirectory(ancestor->parent);
    }
    const std::span cycle(std::ranges::find(chain, ancestor), chain.end());
    Version witness = 0;
    for (const InodeRecord* member : cycle) witness = std::max(witness, member->version);
    for (const InodeRecord* member : cycle) {
      findings.insert(
          {.kind = FindingKind::kDirectoryCycle,
           .block = member->number,
           .witness = witness,
           .description = fmt::format("directory {} is its own ancestor", member->number),
           .repairs = {fs::RemoveEntry{member->number, member->version, member->parent,
                                       member->name}},
           .affected_inode = member->number});
    }
  }
}

}  // namespace wutong::fsck
