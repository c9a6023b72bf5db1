#pragma once

#include <string>
#include <vector>

#include "fs/file_system.h"

namespace wutong::sim {

// Lists the directory of `handle` in pages of `page_size`, and closes the handle. Returns the
// entries other than "." and "..", sorted by name.
Task<Result<std::vector<fs::DirectoryEntry>>> ListAndCloseDirectory(fs::FileSystem& file_system,
                                                                    fs::HandleId handle,
                                                                    size_t page_size);

// Makes the calls that the kernel makes for path-based system calls, without any cache. Paths are
// absolute, and symbolic links are not followed.
class PathClient {
 public:
  explicit PathClient(fs::FileSystem& file_system) : file_system_(&file_system) {}

  fs::FileSystem& GetFileSystem() const { return *file_system_; }

  Task<Result<fs::Attributes>> GetAttributes(std::string path) const;
  // `flags` are those of open(2): the access mode, O_CREAT, O_EXCL and O_TRUNC.
  Task<Result<fs::HandleId>> Open(std::string path, int flags) const;
  // As close(2): returns the result of the flush.
  Task<Result<>> Close(fs::HandleId handle) const;
  Task<Result<std::string>> Read(fs::HandleId handle, uint64_t offset, size_t size) const;
  // An unset `offset` appends.
  Task<Result<>> Write(fs::HandleId handle, std::optional<uint64_t> offset, std::string data) const;

  // Creates or truncates, writes and closes.
  Task<Result<>> WriteFile(std::string path, std::string data) const;
  Task<Result<std::string>> ReadFile(std::string path) const;
  // Sorted, without "." and "..".
  Task<Result<std::vector<std::string>>> ListDirectory(std::string path) const;

  Task<Result<>> MakeDirectory(std::string path) const;
  Task<Result<>> RemoveDirectory(std::string path) const;
  Task<Result<>> Unlink(std::string path) const;
  Task<Result<>> Link(std::string existing_path, std::string path) const;
  Task<Result<>> Rename(std::string source, std::string target,
                        fs::RenameMode mode = fs::RenameMode::kReplace) const;

 private:
  struct Location {
    fs::InodeNumber parent = fs::kRootInode;
    std::string name;
  };
  Task<Result<Location>> ResolveParent(std::string path) const;

  fs::FileSystem* file_system_;
};

}  // namespace wutong::sim
