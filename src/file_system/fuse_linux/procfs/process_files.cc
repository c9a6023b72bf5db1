#include "fuse_linux/procfs/process_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/kcmp.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "fuse_linux/mounts/mount_table.h"
#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "fuse_linux/procfs/process_status.h"

namespace wutong::fuse {
namespace {

using DirectoryIterator = std::filesystem::directory_iterator;

// Returns 0 if the name is not a number.
uint32_t ParseEntryName(const std::filesystem::directory_entry& entry) {
  const std::string name = entry.path().filename();
  uint32_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return number;
}

// Returns `thread_id`, unless it is a main thread that has exited before the rest of its process.
// /proc shows neither descriptors nor mappings for that one.
ThreadId FindLiveThread(ThreadId thread_id) {
  const auto is_live = [](ThreadId id) {
    std::error_code error;
    std::ignore = std::filesystem::read_symlink(GetThreadPath(id, "root"), error);
    return error != std::errc::no_such_file_or_directory;
  };
  if (is_live(thread_id)) return thread_id;
  const std::vector<ThreadId> thread_ids = ListThreads(thread_id);
  const auto found = std::ranges::find_if(thread_ids, is_live);
  return found == thread_ids.end() ? thread_id : *found;
}

// Omits the threads that have exited.
std::set<ThreadId> ConvertToProcessIds(const std::vector<ThreadId>& thread_ids) {
  std::set<ThreadId> process_ids;
  for (const ThreadId thread_id : thread_ids) {
    if (!HasClosedFiles(FindLiveThread(thread_id))) process_ids.insert(FindProcessId(thread_id));
  }
  return process_ids;
}

// Returns the /proc directory of one process in each mount namespace.
std::vector<std::filesystem::path> ListNamespaceProcesses() {
  std::set<std::filesystem::path> namespaces;
  std::vector<std::filesystem::path> directories;
  for (const ThreadId process_id : ListProcesses()) {
    const std::filesystem::path directory = GetThreadPath(process_id);
    std::error_code error;
    const std::filesystem::path name = std::filesystem::read_symlink(directory / "ns/mnt", error);
    if (!error && namespaces.insert(name).second) directories.push_back(directory);
  }
  return directories;
}

// The value says whether a mapping of the file is shared and writable.
std::map<FileIdentity, bool> ListMappedFiles(ThreadId process_id) {
  std::map<FileIdentity, bool> files;
  for (const Mapping& mapping : ParseMappings(ReadThreadFile(process_id, "maps"))) {
    files[{mapping.device, mapping.serial_number}] |= mapping.is_writable && mapping.is_shared;
  }
  return files;
}

// Returns S_IRUSR, S_IWUSR, both or neither, which are in the mode of the descriptor's link.
mode_t ReadAccessMode(ThreadId process_id, uint32_t number) {
  struct stat link{};
  if (lstat(GetDescriptorPath(process_id, number).c_str(), &link) != 0) return 0;
  return link.st_mode & (S_IRUSR | S_IWUSR);
}

bool IsDescriptorMappable(ThreadId process_id, uint32_t number) {
  return ReadAccessMode(process_id, number) == (S_IRUSR | S_IWUSR);
}

// `link` is a link of /proc, which leads to its target without a path walk.
void InsertLinkedNode(const std::filesystem::path& link, uint64_t device,
                      std::set<FuseNodeId>& nodes) {
  struct statx status{};
  // A struct file_handle with the two halves of the node id, and the generation.
  std::array<uint32_t, 5> handle = {3 * sizeof(uint32_t)};
  int mount_id = 0;
  if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, 0, &status) == 0 &&
      makedev(status.stx_dev_major, status.stx_dev_minor) == device &&
      name_to_handle_at(AT_FDCWD, link.c_str(), reinterpret_cast<file_handle*>(handle.data()),
                        &mount_id, AT_SYMLINK_FOLLOW) == 0) {
    nodes.insert(FuseNodeId{(uint64_t{handle[2]} << 32) | handle[3]});
  }
}

void InsertMountedNodes(const std::filesystem::path& process_directory, uint64_t device,
                        UsedNodes& used) {
  const std::string device_name = fmt::format("{}:{}", major(device), minor(device));
  const auto is_bind_mount = [&](const HostMount& mount) {
    return mount.device == device_name && mount.root != "/";
  };
  for (const auto& [path, stack] : ReadMountStacks(process_directory)) {
    if (std::any_of(stack.begin(), stack.end() - 1, is_bind_mount)) used.is_complete = false;
    if (!is_bind_mount(stack.back())) continue;
    const real_runtime::OwnedDescriptor root(
        open((process_directory / "root").c_str(), O_PATH | O_CLOEXEC));
    const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED | RESOLVE_IN_ROOT};
    const real_runtime::OwnedDescriptor target(
        static_cast<int>(syscall(SYS_openat2, root.Get(), path.c_str(), &how, sizeof(how))));
    if (!target) {
      used.is_complete = false;
      used.omits_unlinked_node |= stack.back().root.native().ends_with("//deleted");
    }
    InsertLinkedNode(GetOwnDescriptorPath(target.Get()), device, used.nodes);
  }
}

}  // namespace

std::optional<DescriptorScan::OpenFiles> DescriptorScan::ListOpenFiles(ThreadId process_id) {
  if (process_id == ThreadId::kInvisible) return std::nullopt;
  ++*step_count_;
  OpenFiles files;
  std::error_code error;
  for (DirectoryIterator entry(GetThreadPath(process_id, "fd"), error);
       entry != DirectoryIterator(); entry.increment(error)) {
    ++*step_count_;
    if (struct statx status{};
        statx(AT_FDCWD, entry->path().c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0) {
      const FileIdentity file{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
      files[file].push_back({process_id, ParseEntryName(*entry)});
      continue;
    }
    // Unlike an error of statx, this one cannot come from the descriptor's file system.
    std::ignore = std::filesystem::read_symlink(entry->path(), error);
    if (error == std::errc::permission_denied) break;
  }
  if (error == std::errc::permission_denied) return std::nullopt;
  return files;
}

bool DescriptorScan::HaveSameDescription(Descriptor first, Descriptor second) {
  return syscall(SYS_kcmp, std::to_underlying(first.process_id),
                 std::to_underlying(second.process_id), KCMP_FILE, uint64_t{first.number},
                 uint64_t{second.number}) == 0;
}

std::optional<std::vector<DescriptorScan::Descriptor>> DescriptorScan::FindDescriptors(
    ThreadId process_id, FileIdentity file) {
  const auto [files, is_new] = files_by_process_.try_emplace(process_id);
  if (is_new) files->second = ListOpenFiles(FindLiveThread(process_id));
  return files->second ? std::optional((*files->second)[file]) : std::nullopt;
}

// Only a request shows the handle of a descriptor. FileLockHandlers returns it in `l_start`.
std::optional<bool> DescriptorScan::HasDescription(Descriptor descriptor, const FileUsers& users) {
  const mode_t mode = (users.is_readable ? S_IRUSR : 0) | (users.is_writable ? S_IWUSR : 0);
  if (mode != 0 && ReadAccessMode(descriptor.process_id, descriptor.number) != mode) return false;
  if (!users.handle) return std::nullopt;
  const real_runtime::OwnedDescriptor process(
      static_cast<int>(syscall(SYS_pidfd_open, std::to_underlying(descriptor.process_id), 0)));
  if (!process) return errno == ESRCH ? std::optional(false) : std::nullopt;
  const int duplicate =
      static_cast<int>(syscall(SYS_pidfd_getfd, process.Get(), descriptor.number, 0));
  if (duplicate < 0) return errno == ESRCH || errno == EBADF ? std::optional(false) : std::nullopt;
  duplicates_.emplace_back(duplicate);
  struct flock query{.l_type = F_WRLCK};
  if (fcntl(duplicate, F_OFD_GETLK, &query) != 0) return false;  // As with O_PATH.
  return query.l_type != F_UNLCK && std::cmp_equal(query.l_start, *users.handle);
}

std::vector<FileWriter> DescriptorScan::FindWriters(const std::set<FileIdentity>& files) {
  std::vector<FileWriter> writers;
  for (const ThreadId process_id : ListProcesses()) {
    const ThreadId thread_id = FindLiveThread(process_id);
    for (const auto& [file, is_writable] : ListMappedFiles(thread_id)) {
      if (is_writable && files.contains(file))
        writers.push_back({file, thread_id, /*is_mapping=*/true});
    }
    for (const auto& [file, descriptors] : ListOpenFiles(thread_id).value_or(OpenFiles())) {
      if (files.contains(file) &&
          std::ranges::any_of(descriptors, std::bind_front(IsDescriptorMappable, thread_id),
                              &Descriptor::number)) {
        writers.push_back({file, thread_id});
      }
    }
  }
  return writers;
}

std::vector<ThreadId> DescriptorScan::SelectUsers(const FileUsers& users,
                                                  const std::vector<ThreadId>& candidate_ids) {
  std::set<ThreadId> user_ids;
  std::vector<Descriptor> known_descriptors;
  const std::set<ThreadId> relocker_ids = ConvertToProcessIds(users.relocker_ids);
  for (const ThreadId process_id : ConvertToProcessIds(users.process_ids)) {
    const auto descriptors = FindDescriptors(process_id, users.file);
    if (!descriptors) user_ids.insert(process_id);
    for (const Descriptor descriptor : descriptors.value_or(std::vector<Descriptor>())) {
      if (!HasDescription(descriptor, users).value_or(true)) continue;
      user_ids.insert(process_id);
      known_descriptors.push_back(descriptor);
    }
    // A mapping keeps an open file description, and so its lock.
    if (users.may_be_inherited && !user_ids.contains(process_id) &&
        !relocker_ids.contains(process_id) &&
        ListMappedFiles(FindLiveThread(process_id)).contains(users.file)) {
      user_ids.insert(process_id);
    }
  }
  const bool has_known_user = !user_ids.empty();
  for (const ThreadId process_id : users.process_ids) {
    if (users.includes_exited && HasClosedFiles(FindLiveThread(process_id))) {
      user_ids.insert(process_id);
    }
  }
  if (!users.may_be_inherited) return {user_ids.begin(), user_ids.end()};

  const auto may_be_inherited = [&](Descriptor descriptor) {
    if (const std::optional<bool> matches = HasDescription(descriptor, users)) return *matches;
    return !has_known_user ||
           std::ranges::any_of(known_descriptors, std::bind_front(HaveSameDescription, descriptor));
  };
  for (const ThreadId process_id :
       has_known_user || users.handle ? candidate_ids : ListProcesses()) {
    if (user_ids.contains(process_id)) continue;
    const auto descriptors = FindDescriptors(process_id, users.file);
    if (descriptors && std::ranges::any_of(*descriptors, may_be_inherited)) {
      user_ids.insert(process_id);
    }
  }
  return {user_ids.begin(), user_ids.end()};
}

std::set<FuseNodeId> ListWorkingDirectories(uint64_t device) {
  std::set<FuseNodeId> nodes;
  for (const ThreadId process_id : ListProcesses()) {
    InsertLinkedNode(GetThreadPath(process_id, "cwd"), device, nodes);
  }
  return nodes;
}

UsedNodes ListUsedNodes(uint64_t device) {
  UsedNodes used{.is_complete = true};
  for (const ThreadId process_id : ListProcesses()) {
    const std::filesystem::path directory = GetThreadPath(process_id);
    for (const char* name : {"cwd", "root"}) InsertLinkedNode(directory / name, device, used.nodes);
    std::error_code error;
    for (DirectoryIterator entry(directory / "fd", error); entry != DirectoryIterator();
         entry.increment(error)) {
      InsertLinkedNode(entry->path(), device, used.nodes);
    }
  }
  for (const auto& directory : ListNamespaceProcesses())
    InsertMountedNodes(directory, device, used);
  return used;
}

std::set<std::string> ListMountPathNames(const std::string& device) {
  std::set<std::string> names;
  for (const std::filesystem::path& directory : ListNamespaceProcesses()) {
    for (const auto& [path, stack] : ReadMountStacks(directory)) {
      for (const HostMount& mount : stack) {
        if (!mount.covered_directory.starts_with(device + '/')) continue;
        const std::filesystem::path covered_path = mount.covered_directory.substr(device.size());
        for (const std::filesystem::path& name : covered_path.relative_path()) {
          if (!name.empty()) names.insert(name);
        }
      }
    }
  }
  return names;
}

bool HasMountBelowName(const std::string& device, const std::string& name) {
  return ListMountPathNames(device).contains(name);
}

}  // namespace wutong::fuse
