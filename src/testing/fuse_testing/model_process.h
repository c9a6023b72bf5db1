#pragma once

#include "fuse_testing/model_kernel.h"

namespace wutong::fuse {

// The system calls of one thread on a ModelKernel, with the decisions that Linux's VFS makes from
// its caches. A path is relative to the root, and has no symbolic link.
class ModelProcess {
 public:
  using InodePointer = ModelKernel::InodePointer;
  using EntryPointer = std::shared_ptr<ModelEntry>;
  struct Descriptor {
    InodePointer inode;
    uint64_t handle = 0;
    uint32_t flags = 0;
  };

  ModelProcess(ModelKernel& kernel, uint32_t uid)
      : kernel_(kernel), thread_(kernel.AddThread(uid)) {}

  uint32_t GetPid() const { return thread_.pid; }
  // Sleeps or computes between two calls, for a random time up to `max_duration`.
  Task<> RunUserCode(Duration max_duration);

  // Like an open with O_PATH, or the mount point of a nested mount.
  Task<Result<EntryPointer>> ResolvePath(std::string path);
  Task<Result<fuse_attr>> GetPathStatus(std::string path);
  Task<Result<fuse_attr>> GetStatus(InodePointer inode, fuse_getattr_in arguments = {});
  // Sets the fields of `changes` that its `valid` selects.
  Task<Result<>> SetAttributes(std::string path, fuse_setattr_in changes);

  // mknod(2), or mkdir(2) for a directory's `mode`.
  Task<Result<>> MakeInode(std::string path, uint32_t mode);
  Task<Result<>> RemoveName(std::string path, bool is_directory = false);
  Task<Result<>> RenamePath(std::string source, std::string target, uint32_t flags = 0);

  Task<Result<Descriptor>> OpenFile(std::string path, uint32_t flags);
  // An open with O_WRONLY, O_CREAT and `extra_flags` of a name that must be absent.
  Task<Result<Descriptor>> CreateFile(std::string path, uint32_t extra_flags = 0);
  // Returns the number of entries, including "." and "..".
  Task<Result<size_t>> ListDirectory(std::string path);
  Task<> CloseFile(Descriptor file);
  // Reads through the page cache, up to the end of one page.
  Task<Result<std::string>> ReadPage(Descriptor file, uint64_t offset);
  Task<Result<>> AppendBytes(Descriptor file, std::string data);

 private:
  struct Location {
    InodePointer parent;
    std::string name;
  };

  Task<Result<std::string>> SendRequest(uint32_t opcode, const ModelInode& inode,
                                        std::string arguments, std::string data = {});
  Task<Result<>> CheckPermission(ModelInode& inode, uint32_t access);
  Task<Result<>> CheckRemoval(ModelInode& parent, const ModelInode& child, bool is_directory);
  Task<Result<Location>> WalkToParent(std::string path, bool revalidates);
  // `has_lock`: the caller holds the lock of the parent.
  Task<Result<EntryPointer>> FindEntry(Location location, bool revalidates, bool has_lock);
  Task<bool> RevalidateEntry(Location location, EntryPointer entry, bool revalidates);
  Task<Result<EntryPointer>> AddEntry(Location location, std::string encoded_reply,
                                      uint64_t version);
  // Calls `operation(revalidates)` again after ESTALE.
  template <typename Operation>
  std::invoke_result_t<Operation, bool> RunSystemCall(SystemCall call, Operation operation);
  Task<Result<EntryPointer>> WalkPath(std::string path, bool revalidates);
  Task<Result<>> RenameEntry(Location source, Location target, uint32_t flags, bool revalidates);
  void RecordUnlink(ModelInode& inode);

  ModelKernel& kernel_;
  ModelKernel::Thread& thread_;
};

}  // namespace wutong::fuse
