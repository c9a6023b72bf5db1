// The paths of /proc, and their contents. No other file of the adapter names such a path. A file or
// directory that cannot be read, as after the thread's exit, is empty.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

inline constexpr char kProcDirectory[] = "/proc";

std::filesystem::path GetThreadPath(ThreadId thread_id, std::string_view name = {});
std::filesystem::path GetDescriptorPath(ThreadId thread_id, uint32_t descriptor);
std::filesystem::path GetOwnProcessPath(std::string_view name = {});
// A descriptor of the thread that opens the result. Workers have their own descriptor tables.
std::filesystem::path GetOwnDescriptorPath(int descriptor);
// A descriptor of the calling thread, whichever thread opens the result.
std::filesystem::path ResolveOwnDescriptorPath(int descriptor);

// These two can block, so they must not run on the event loop. See proc_parsers.h for the contents.
std::string ReadThreadFile(ThreadId thread_id, std::string_view name);
std::string ReadDescriptorInfo(ThreadId thread_id, uint32_t descriptor);
std::string ReadLink(const std::filesystem::path& path);

std::vector<ThreadId> ListProcesses();
// Returns the threads of the process that has `thread_id`.
std::vector<ThreadId> ListThreads(ThreadId thread_id);

}  // namespace wutong::fuse
