// Finds in /proc the processes that have a file open. These reads can wait for an execve(2) that is
// stalled in a FLUSH, so they must not run on the event loop.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "fuse/policy/kernel_types.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

struct FileIdentity {
  uint64_t device = 0;         // st_dev. No other mount gets it while the file is open.
  uint64_t serial_number = 0;  // st_ino.
  friend auto operator<=>(const FileIdentity&, const FileIdentity&) = default;
};

struct FileUsers {
  FileIdentity file;
  std::vector<ThreadId> process_ids;
  // Whether other processes count if they have the same open file description.
  bool may_be_inherited = false;
  // The `fh` of that description. Unset if its mount has ended.
  std::optional<uint64_t> handle;
  // Threads that have since taken an exclusive flock on the file. A mapping that kept an earlier
  // lock would have blocked that, so the mappings of their processes do not count.
  std::vector<ThreadId> relocker_ids;
};

// Reads the descriptors of each process once. Use and destroy it on one thread of the mount's
// WorkerPool. Destruction closes duplicates of descriptors, which waits for writes to their files.
class DescriptorScan {
 public:
  // Returns the processes among `users.process_ids` and `candidate_ids` that may have the open file
  // description. Without `users.handle`, it returns none only if no process at all may have it.
  std::vector<ThreadId> SelectUsers(const FileUsers& users,
                                    const std::vector<ThreadId>& candidate_ids);
  // Returns the processes that have a writable descriptor or shared mapping of one of `files`.
  static std::multimap<FileIdentity, ThreadId> FindWriters(const std::set<FileIdentity>& files);
  // Whether a process that is being killed has a writable descriptor of `file`. Its exit waits for
  // the write-back of its mappings before it closes its descriptors.
  static bool HasKilledWriter(FileIdentity file);
  // Writes back the dirty pages of `file`, if this process may duplicate a descriptor that one of
  // `user_ids` has. A new open could drop the pages, and with them the bytes of a direct read.
  static void WriteBackPages(FileIdentity file, const std::vector<ThreadId>& user_ids);

 private:
  struct Descriptor {
    ThreadId process_id;
    uint32_t number = 0;
  };
  using OpenFiles = std::map<FileIdentity, std::vector<Descriptor>>;

  // Both return nullopt if this process may not inspect the descriptors of `process_id`.
  static std::optional<OpenFiles> ListOpenFiles(ThreadId process_id);
  std::optional<std::vector<Descriptor>> FindDescriptors(ThreadId process_id, FileIdentity file);
  static bool HaveSameDescription(Descriptor first, Descriptor second);
  // Returns nullopt without `handle`, or if this process may not duplicate `descriptor`.
  std::optional<bool> HasHandle(Descriptor descriptor, std::optional<uint64_t> handle);

  std::map<ThreadId, std::optional<OpenFiles>> files_by_process_;
  std::vector<real_runtime::OwnedDescriptor> duplicates_;
};

// Returns the keys of `openers` that may have a shared mapping in the process of one of
// `holder_ids` or `remover_id`, or in a descendant that has opened them. If the holders have
// exited, the remover can be a command such as rm(1), so its parent counts instead.
std::set<FileIdentity> SelectMappedFiles(const std::multimap<FileIdentity, ThreadId>& openers,
                                         const std::vector<ThreadId>& holder_ids,
                                         std::optional<ThreadId> remover_id);
// Returns the working directories of all processes that are on the FUSE mount with this st_dev.
std::set<FuseNodeId> ListWorkingDirectories(uint64_t device);
// Sends no request to any file system.
UsedNodes ListUsedNodes(uint64_t device);
// Returns each component of the paths, within the "MAJOR:MINOR" `device`, of the mounts that any
// process sees on it.
std::set<std::string> ListMountPathNames(const std::string& device);
// Whether a process sees a mount whose path within the "MAJOR:MINOR" `device` includes `name`.
bool HasMountBelowName(const std::string& device, const std::string& name);

}  // namespace wutong::fuse
