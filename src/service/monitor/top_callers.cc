#include "monitor/top_callers.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <map>

#include "host/files.h"

namespace wutong::monitor {
namespace {

constexpr size_t kMaxListedCount = 20;
// Bounds the reads of /proc in one report.
constexpr size_t kMaxInspectedThreadCount = 512;

template <typename T>
void KeepBusiest(std::vector<T>& items, size_t max_count) {
  std::ranges::sort(items, std::greater(), [](const T& item) { return item.load.GetCost(); });
  items.resize(std::min(items.size(), max_count));
}

template <typename T>
std::vector<T> SelectBusiest(const std::map<uint32_t, T>& items_by_id) {
  std::vector<T> items;
  items.reserve(items_by_id.size());
  for (const auto& [id, item] : items_by_id) items.push_back(item);
  KeepBusiest(items, kMaxListedCount);
  return items;
}

// Replaces the id of a thread by that of its process.
void IdentifyProcess(ProcessLoad& thread) {
  const std::string status =
      host::ReadWholeFile(fmt::format("/proc/{}/status", thread.pid)).value_or("");
  for (absl::string_view line : absl::StrSplit(status, '\n')) {
    if (absl::ConsumePrefix(&line, "Tgid:")) std::ignore = absl::SimpleAtoi(line, &thread.pid);
  }
}

}  // namespace

TopCallers SummarizeCallers(const fuse::CallerLoads& threads) {
  std::map<uint32_t, UserLoad> users;
  std::vector<ProcessLoad> busiest_threads;
  for (const auto& [caller, load] : threads) {
    const auto [uid, thread_id] = caller;
    users.try_emplace(uid, UserLoad{uid}).first->second.load += load;
    busiest_threads.push_back({.pid = thread_id, .uid = uid, .load = load});
  }
  KeepBusiest(busiest_threads, kMaxInspectedThreadCount);
  std::map<uint32_t, ProcessLoad> processes;
  for (ProcessLoad& thread : busiest_threads) {
    IdentifyProcess(thread);
    const auto [entry, is_new] = processes.try_emplace(thread.pid, thread);
    if (!is_new) entry->second.load += thread.load;
  }
  TopCallers callers{SelectBusiest(users), SelectBusiest(processes)};
  for (ProcessLoad& process : callers.processes) {
    process.name = host::ReadWholeFile(fmt::format("/proc/{}/comm", process.pid)).value_or("");
    if (process.name.ends_with('\n')) process.name.pop_back();
  }
  return callers;
}

TopCallers MergeCallers(const std::vector<std::pair<NodeId, TopCallers>>& callers_by_node) {
  std::map<uint32_t, UserLoad> users;
  std::vector<ProcessLoad> processes;
  for (const auto& [node, callers] : callers_by_node) {
    for (const UserLoad& user : callers.users) {
      const auto [entry, is_new] = users.try_emplace(user.uid, user);
      if (is_new) continue;
      entry->second.load += user.load;
      ++entry->second.node_count;
    }
    for (const ProcessLoad& process : callers.processes)
      processes.emplace_back(process).node = node;
  }
  KeepBusiest(processes, kMaxListedCount);
  return {SelectBusiest(users), std::move(processes)};
}

}  // namespace wutong::monitor
