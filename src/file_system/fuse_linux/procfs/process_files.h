// Finds in /proc the processes that have a file open. These reads can wait for an execve(2) that is
// stalled in a FLUSH, so they must not run on the event loop.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "fuse/process_inspector.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// Reads the descriptors of each process once. Use and destroy it on one thread of the mount's
// WorkerPool. Destruction closes duplicates of descriptors, which waits for writes to their files.
class DescriptorScan {
 public:
  // Increments `step_count` for each process and each descriptor that it inspects.
  explicit DescriptorScan(std::shared_ptr<std::atomic<uint64_t>> step_count)
      : step_count_(std::move(step_count)) {}

  // These two implement ProcessInspector::SelectFileUsers and FindFileWriters.
  std::vector<ThreadId> SelectUsers(const FileUsers& users,
                                    const std::vector<ThreadId>& candidate_ids);
  std::vector<FileWriter> FindWriters(const std::set<FileIdentity>& files);

 private:
  struct Descriptor {
    ThreadId process_id;
    uint32_t number = 0;
  };
  using OpenFiles = std::map<FileIdentity, std::vector<Descriptor>>;

  // Both return nullopt if this process may not inspect the descriptors of `process_id`.
  std::optional<OpenFiles> ListOpenFiles(ThreadId process_id);
  std::optional<std::vector<Descriptor>> FindDescriptors(ThreadId process_id, FileIdentity file);
  static bool HaveSameDescription(Descriptor first, Descriptor second);
  // Returns nullopt if the access mode matches, and no request can show the descriptor's handle.
  std::optional<bool> HasDescription(Descriptor descriptor, const FileUsers& users);

  std::shared_ptr<std::atomic<uint64_t>> step_count_;
  std::map<ThreadId, std::optional<OpenFiles>> files_by_process_;
  std::vector<real_runtime::OwnedDescriptor> duplicates_;
};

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
