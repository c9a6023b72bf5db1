#include "fs/session.h"

namespace wutong::fs {

Session::Session(cluster::Membership& membership, block::BlockClient& blocks,
                 block::BlockServer* local_server, wal::WriteAheadLog& log, lock::LockClient& locks,
                 file_lock::FileLockClient& file_locks, OpenFileTable& open_files,
                 const FileSystemOptions& options)
    : membership(membership),
      loop(membership.GetLoop()),
      blocks(blocks),
      log(log),
      locks(locks),
      file_locks(file_locks),
      open_files(open_files),
      options(options),
      local_server(local_server) {}

Timestamp Session::GetTimestamp() const {
  const Duration time = loop.GetWallTime();
  return {time / 1s, static_cast<uint32_t>((time % 1s).count())};
}

Task<> Session::WaitUntilObservable(wal::Sequence sequence) {
  if (provisional.IsProvisional(sequence)) co_await log.WaitUntilDurable(sequence);
}

Task<> Session::PinOpenFile(InodeNumber inode) {
  if (open_pins.contains(inode)) co_return;
  Result<lock::LockPin> pin = co_await locks.Acquire({inode, lock::kOpen});
  if (pin && open_files.FindFile(inode)) open_pins[inode] = std::move(*pin);
}

std::string Session::DescribePath(InodeNumber inode) const {
  constexpr size_t kMaxPathLength = 4096;
  const std::shared_ptr<OpenFile> file = open_files.FindFile(inode);
  std::string path;
  while (inode != kRootInode) {
    const std::string* name = nullptr;
    InodeNumber parent = 0;
    if (const NameCache::Location* location = names.FindLocation(inode)) {
      parent = location->first;
      name = &location->second;
    } else if (const auto cached = inodes.Find(inode)) {
      const bool uses_stored_name = cached->inode.IsDirectory() || cached->last_parent == 0;
      parent = uses_stored_name ? cached->inode.parent : cached->last_parent;
      name = uses_stored_name ? &cached->inode.name : &cached->last_name;
    }
    if (parent == 0 || path.size() > kMaxPathLength) {
      if (file && !file->last_known_path.empty()) return file->last_known_path;
      return fmt::format("<inode {}>{}", inode, path);
    }
    path.insert(0, *name).insert(0, 1, '/');
    inode = parent;
  }
  return path.empty() ? "/" : path;
}

}  // namespace wutong::fs
