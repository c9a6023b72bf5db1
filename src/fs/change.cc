#include "fs/change.h"

#include <algorithm>

namespace wutong {

void Change::PutInode(CachedInode& cached) {
  if (std::ranges::find(inodes_, &cached) == inodes_.end()) inodes_.push_back(&cached);
}

void Change::PutDirectoryTime(CachedInode& directory) {
  shared_directories_.push_back(&directory);
  PutBlock(directory.inode.time_range + session_.membership.GetNodeId(),
           EncodeTagged(DirectoryTime{time_}));
}

void Change::PutBlock(BlockNumber number, Buffer data) {
  std::erase_if(transaction_.images, [number](const auto& image) { return image.first == number; });
  std::erase(transaction_.discards, BlockRange{number, 1});
  if (data.empty()) {
    transaction_.discards.push_back({number, 1});
  } else {
    transaction_.images.emplace_back(number, std::move(data));
  }
}

void Change::AddOrphan(InodeNumber inode) {
  transaction_.added_orphans.push_back(inode);
  session_.new_orphans.Push(inode);
}

Sequence Change::Commit() {
  for (CachedInode* cached : inodes_) {
    Buffer image = cached->exists ? EncodeTagged(cached->inode) : Buffer();
    session_.inodes.SetEncodedSize(*cached, image.size());
    PutBlock(cached->number, std::move(image));
  }
  const AppendResult result = session_.log.Append(std::move(transaction_));
  inodes_.insert(inodes_.end(), shared_directories_.begin(), shared_directories_.end());
  for (CachedInode* cached : inodes_) {
    cached->version = result.version;
    cached->sequence = result.sequence;
  }
  return result.sequence;
}

}  // namespace wutong
