// The values that the cache policy exchanges with the kernel.
#pragma once

#include <boost/container_hash/hash.hpp>
#include <set>
#include <string>
#include <utility>

#include "fs/file_system.h"

namespace wutong::fuse {

// The id of a kernel inode: the number of its inode, or an alias. See NodeIdTable.
enum class FuseNodeId : uint64_t { kNone = 0, kRoot = fs::kRootInode };
// kInvisible stands for every thread outside the node's PID namespace, and for a write-back.
enum class ThreadId : uint32_t { kInvisible = 0 };

struct EntryKey {
  size_t ComputeHash() const {
    size_t hash = std::to_underlying(parent);
    boost::hash_combine(hash, name);
    return hash;
  }
  friend bool operator==(const EntryKey&, const EntryKey&) = default;

  FuseNodeId parent = FuseNodeId::kNone;
  std::string name;
};

// The kernel inodes that are the target of a descriptor, a working or root directory, or a mount.
struct UsedNodes {
  std::set<FuseNodeId> nodes;
  bool is_complete = false;
  bool omits_unlinked_node = false;
};

struct ThreadState {
  bool is_runnable = false;  // Otherwise the thread sleeps, is stopped or has exited.
  Duration cpu_time{};       // Set if `is_runnable`.
  bool is_blocked = false;   // It sleeps uninterruptibly, as it does on a lock of the kernel.
  bool has_exited = false;
  bool is_in_read = false;  // See ProcessInspector::ReadReaderStates.
};

// The system call that has sent a LOOKUP. The request itself does not name it.
enum class SystemCall : uint8_t {
  kUnknown,
  kListing32Bit,  // getdents of a 32-bit program, which sends only READDIR.
  kReadOpenAcl,   // fgetxattr of the access ACL, which checks no permission.
  kPathWalk,      // Repeats its path walk once after ESTALE, and needs that retry for nothing else.
  kReadLink,      // The same, for readlinkat.
  kReadAcl,       // The same, for a getxattr of the access ACL.
  kOpen,          // The same, but it may hold the lock of a directory.
  kNameChange,    // mkdir, mknod, symlink, link, unlink or rmdir.
  kRename,
  kExchange,  // RENAME_EXCHANGE.
};

// The system call that has sent a WRITE, or a SETATTR of the size.
enum class WriteCall : uint8_t {
  kUnknown,
  kAsynchronous,  // Of io_uring or AIO, with unknown flags.
  kTruncate,      // ftruncate.
  kWrite,         // It appends if its descriptor has O_APPEND.
  kAppend,        // With RWF_APPEND.
  kPositioned,    // With RWF_NOAPPEND.
};

}  // namespace wutong::fuse
