#include "fuse_linux/procfs/proc_reader.h"

#include <absl/strings/numbers.h>

#include <fstream>

namespace wutong::fuse {
namespace {

std::vector<ThreadId> ListThreadIds(const std::filesystem::path& directory) {
  std::vector<ThreadId> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (uint32_t id = 0; absl::SimpleAtoi(entry->path().filename().native(), &id)) {
      thread_ids.push_back(ThreadId{id});
    }
  }
  return thread_ids;
}

}  // namespace

std::filesystem::path GetThreadPath(ThreadId thread_id, std::string_view name) {
  return fmt::format("{}/{}/{}", kProcDirectory, std::to_underlying(thread_id), name);
}

std::filesystem::path GetDescriptorPath(ThreadId thread_id, uint32_t descriptor) {
  return GetThreadPath(thread_id, fmt::format("fd/{}", descriptor));
}

std::filesystem::path GetOwnProcessPath(std::string_view name) {
  return fmt::format("{}/self/{}", kProcDirectory, name);
}

std::filesystem::path GetOwnDescriptorPath(int descriptor) {
  return fmt::format("{}/thread-self/fd/{}", kProcDirectory, descriptor);
}

std::filesystem::path ResolveOwnDescriptorPath(int descriptor) {
  const std::filesystem::path directory = kProcDirectory;
  return directory / ReadLink(directory / "thread-self") / "fd" / std::to_string(descriptor);
}

std::string ReadThreadFile(ThreadId thread_id, std::string_view name) {
  std::string text;
  std::getline(std::ifstream(GetThreadPath(thread_id, name)), text, '\0');
  return text;
}

std::string ReadDescriptorInfo(ThreadId thread_id, uint32_t descriptor) {
  return ReadThreadFile(thread_id, fmt::format("fdinfo/{}", descriptor));
}

std::string ReadLink(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::read_symlink(path, ignored);
}

std::vector<ThreadId> ListProcesses() { return ListThreadIds(kProcDirectory); }

std::vector<ThreadId> ListThreads(ThreadId thread_id) {
  return ListThreadIds(GetThreadPath(thread_id, "task"));
}

}  // namespace wutong::fuse
