#pragma once

#include "sim/history.h"
#include "sim/model_kernel_cache.h"
#include "sim/simulated_farm.h"

namespace wutong::sim {

// An inode as a lookup or a create returned it. `inode` is 0 if the name is absent or on an error.
struct InodeReference {
  fs::InodeNumber inode = 0;
  std::optional<Instant> lookup_end;
};

struct RecordedHandle {
  fs::HandleId id = 0;
  fs::InodeNumber inode = 0;
  size_t open_index = 0;
};

// Calls the file system of one process through a model kernel cache, and appends each request and
// reply to a history. It must be destroyed with that process.
class RecordingClient {
 public:
  // The slot size of a file is one of `slot_sizes`, selected by its inode number.
  RecordingClient(SimulatedFarm& farm, size_t node, History& history,
                  std::vector<size_t> slot_sizes);
  RecordingClient(const RecordingClient&) = delete;
  // Records the crash.
  ~RecordingClient();

  ModelKernelCache& GetKernelCache() { return cache_; }
  size_t GetSlotSize(fs::InodeNumber inode) const;

  Task<InodeReference> Lookup(Name name);
  Task<std::vector<fs::DirectoryEntry>> ListDirectory(fs::InodeNumber directory, size_t page_size);
  Task<std::optional<RecordedHandle>> Create(Name name);
  Task<fs::InodeNumber> MakeDirectory(Name name);
  Task<> Link(fs::InodeNumber inode, Name name);
  Task<> MakeSymbolicLink(Name name);
  Task<> ReadLink(InodeReference reference);
  Task<> Unlink(Name name);
  // Records one unlink per name.
  Task<> UnlinkNames(fs::InodeNumber parent, std::vector<std::string> names);
  Task<> RemoveDirectory(Name name);
  Task<> Rename(Name source, Name target, fs::RenameMode mode);

  // Returns the slot count.
  Task<uint64_t> GetAttributes(InodeReference reference);
  Task<> SetMode(InodeReference reference, uint32_t mode);
  // Sets the inode's one extended attribute to a unique value.
  Task<> SetExtendedAttribute(InodeReference reference);
  Task<> GetExtendedAttribute(InodeReference reference);
  Task<> Truncate(InodeReference reference, uint64_t slot_count);

  Task<std::optional<RecordedHandle>> Open(InodeReference reference, fs::OpenOptions options);
  Task<> Read(RecordedHandle handle, uint64_t first_slot, size_t slot_count);
  // An unset `first_slot` appends.
  Task<> Write(RecordedHandle handle, std::optional<uint64_t> first_slot, size_t slot_count);
  Task<> PunchHole(RecordedHandle handle, uint64_t first_slot, size_t slot_count);
  Task<> Extend(RecordedHandle handle, uint64_t slot_count);
  Task<> Flush(RecordedHandle handle);
  // Flushes first.
  Task<> Close(RecordedHandle handle);

 private:
  Instant CreateInstant();
  Operation& BeginOperation(Operation operation);
  Operation& BeginChange(Operation operation);
  // `record_value(value)` copies a successful result into `operation`.
  template <typename T>
  void EndOperation(Operation& operation, const Result<T>& result, auto record_value);
  template <typename T>
  void EndOperation(Operation& operation, const Result<T>& result);
  void RecordAttributes(Operation& operation, const fs::Attributes& attributes) const;
  // Also offers `entry` to the kernel cache.
  void RecordEntry(Operation& operation, const fs::Entry& entry);
  Task<Result<std::vector<fs::DirectoryEntry>>> ReadEntries(fs::InodeNumber directory,
                                                            size_t page_size);

  sim_runtime::Simulator& simulator_;
  node::Node& node_;
  size_t node_index_;
  uint64_t disk_size_;
  fs::FileSystem& file_system_;
  History& history_;
  std::vector<size_t> slot_sizes_;
  ModelKernelCache cache_;
};

}  // namespace wutong::sim
