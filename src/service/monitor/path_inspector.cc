#include "monitor/path_inspector.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <climits>

#include "fs/caching/metadata_reader.h"
#include "fs/space/serial_numbers.h"
#include "host/files.h"
#include "runtime/combinators.h"
#include "wal/write_back_queue.h"

namespace wutong::monitor {
namespace {

constexpr Duration kLatestReadTimeout = 500ms;
constexpr Duration kStoredReadTimeout = 4s;
constexpr long kMaxPendingReadCount = 64;
constexpr size_t kMaxComponentCount = 256;
constexpr uint32_t kMaxScannedPageCount = 1024;

// A node that holds X on an inode changes its buckets and map pages without their locks, so those
// changes are visible here only after its write-back.
Task<> WaitForWriteBack(node::Node& node) {
  const node::IncarnationComponents* components = node.GetIncarnation();
  if (components == nullptr) co_return;
  co_await Sleep(wal::GetWriteBackDelay(components->membership->GetMap()) + 300ms);
}

// The task of `start` is cancelled at the timeout.
template <typename T, typename Start>
Task<Result<T>> RunStoredRead(node::Node& node, BlockNumber number, Start start) {
  return node.RunInIncarnation<T>([=](node::IncarnationComponents& components) -> Task<Result<T>> {
    auto result = co_await RunWithTimeout(start(*components.block_client), kStoredReadTimeout);
    if (result) co_return *std::move(result);
    co_return MakeError(ErrorCode::kTimeout, "no replica of group {} answered within {} s",
                        GetGroupId(number), kStoredReadTimeout / 1s);
  });
}

std::string_view GetTypeName(uint32_t mode) {
  if (S_ISDIR(mode)) return "directory";
  if (S_ISLNK(mode)) return "symlink";
  return S_ISREG(mode) ? "file" : "special";
}

Json DescribeRights(lock::LockRights rights) {
  constexpr std::pair<lock::LockRights, std::string_view> kModes[] = {
      {lock::kModeX, "X"},       {lock::kModeS, "S"},          {lock::kModeIX, "IX"},
      {lock::kModeIS, "IS"},     {lock::kModeNameX, "NAME X"}, {lock::kNameRead, "NAME S"},
      {lock::kDelete, "DELETE"}, {lock::kOpen, "OPEN"}};
  Json modes = Json::array();
  lock::LockRights unnamed_rights = rights;
  for (const auto& [mode, name] : kModes) {
    if (!lock::HasAllRights(rights, mode) || (unnamed_rights & mode) == 0) continue;
    modes.push_back(name);
    unnamed_rights &= ~mode;
  }
  return modes;
}

std::string GetNodeName(const cluster::ClusterMap& map, NodeId node) {
  const auto record = map.nodes.find(node);
  return record == map.nodes.end() ? fmt::format("#{}", node) : record->second.name;
}

Json ConvertLockStatus(const cluster::ClusterMap& map, const lock::LockStatus& status) {
  const auto convert = [&](const lock::LockParticipant& participant) {
    return Json{{"node", GetNodeName(map, participant.node)},
                {"modes", DescribeRights(participant.rights)},
                {"is_fenced", !map.IsLive(participant.incarnation)}};
  };
  Json result{{"master", GetNodeName(map, status.master)},
              {"holders", Json::array()},
              {"waiters", Json::array()},
              {"unreported_nodes", Json::array()}};
  for (const lock::LockParticipant& holder : status.holders) {
    Json& entry = result["holders"].emplace_back(convert(holder));
    entry["is_blocking"] =
        std::ranges::any_of(status.waiters, [&](const lock::LockParticipant& waiter) {
          return waiter.incarnation != holder.incarnation &&
                 (lock::GetConflictingRights(waiter.rights) & holder.rights) != 0;
        });
  }
  for (const lock::LockParticipant& waiter : status.waiters)
    result["waiters"].push_back(convert(waiter));
  for (const Incarnation incarnation : status.unreported) {
    const auto record = map.incarnations.find(incarnation);
    if (record == map.incarnations.end()) continue;
    result["unreported_nodes"].push_back(GetNodeName(map, record->second.node));
  }
  return result;
}

}  // namespace

Task<Result<Json>> PathInspector::InspectPath(std::string path, fs::UserIdentity user,
                                              std::string mount_root) {
  Inspection inspection{.mount_root = std::move(mount_root)};
  const auto redirect = co_await ResolvePath(path, std::move(user), inspection);
  if (redirect && *redirect) co_return Json{{"redirect", absl::CEscape(**redirect)}};
  // An entry that a stalled node has made may not be stored yet, so the locks are still of use.
  const bool is_blocked =
      !redirect && (redirect.error().code == ErrorCode::kTimeout ||
                    (redirect.error().posix_errno == ENOENT && inspection.is_possibly_outdated));
  if (!redirect && !is_blocked) co_return std::unexpected(redirect.error());

  std::vector<Task<Json>> lock_queries;
  lock_queries.reserve(inspection.locks.size());
  for (const auto& [description, name] : inspection.locks) {
    lock_queries.push_back(DescribeLock(description, name));
  }
  Json result{{"path", EscapeName("/" + path)},
              {"is_possibly_outdated", inspection.is_possibly_outdated},
              {"locks", co_await WhenAll(std::move(lock_queries))}};
  if (is_blocked) {
    result["error"] = DescribeError(redirect.error());
    result["inode_group"] = DescribeGroup(GetGroupId(inspection.locks.back().second));
    co_return result;
  }
  const Step& step = inspection.steps.back();
  const fs::InodeStatus& status = step.inode.status;
  result.update({{"path", EscapeName(step.path)},
                 {"inode", fs::GetDisplayNumber(step.number)},
                 {"type", GetTypeName(status.mode)},
                 {"size", status.size},
                 {"mode", status.mode & ALLPERMS},
                 {"uid", status.uid},
                 {"gid", status.gid},
                 {"link_count", status.link_count},
                 {"inode_group", DescribeGroup(GetGroupId(step.number))}});
  const Result<Json> data = co_await DescribeData(step.inode);
  result.update(data ? *data : Json{{"error", DescribeError(data.error())}});
  co_return result;
}

Task<Result<std::optional<std::string>>> PathInspector::ResolvePath(std::string path,
                                                                    fs::UserIdentity user,
                                                                    Inspection& inspection) {
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  if (path.size() >= PATH_MAX || names.size() > kMaxComponentCount) {
    co_return MakePosixError(ENAMETOOLONG);
  }
  std::vector<Step>& steps = inspection.steps;
  CO_TRY(co_await EnterInode("/", fs::kRootInode, inspection));
  for (auto name = names.begin(); name != names.end(); ++name) {
    const fs::Inode& inode = steps.back().inode;
    if (S_ISLNK(inode.status.mode)) {
      const std::string target(inode.inline_data.data(), inode.inline_data.size());
      const host::Path base =
          ("." / host::Path(steps.back().path).lexically_relative(inspection.mount_root))
              .parent_path() /
          target;
      co_return fmt::format("{}/{}", base.string(), fmt::join(name, names.end(), "/"));
    }
    if (!inode.IsDirectory()) co_return MakePosixError(ENOTDIR);
    if (!fs::MaySearchDirectory(inode, user)) co_return MakePosixError(EACCES);
    if (*name == ".") continue;
    if (*name == "..") {
      if (steps.size() == 1 || steps.back().path == inspection.mount_root) {
        co_return fmt::format("{}", fmt::join(name, names.end(), "/"));
      }
      steps.pop_back();
      while (inspection.locks.back().second != steps.back().number) inspection.locks.pop_back();
      steps.back().inode =
          CO_TRY(co_await ReadStructure<fs::Inode>(steps.back().number, inspection));
      continue;
    }
    const std::string child_path = host::Path(steps.back().path) / *name;
    fs::Bucket bucket = inode.inline_bucket;
    if (inode.IsStriped()) {
      const BlockNumber number = fs::GetBucketNumber(inode, *name);
      inspection.locks.emplace_back("entry " + EscapeName(child_path), number);
      bucket = CO_TRY(co_await ReadStructure<fs::Bucket>(number, inspection));
      if (bucket.FindEntry(*name) == nullptr && !inspection.is_possibly_outdated) {
        co_await WaitForWriteBack(node_);
        bucket = CO_TRY(co_await ReadStructure<fs::Bucket>(number, inspection));
      }
    }
    const fs::StoredEntry* entry = bucket.FindEntry(*name);
    if (entry == nullptr) co_return MakePosixError(ENOENT);
    CO_TRY(co_await EnterInode(child_path, entry->inode, inspection));
  }
  co_return std::nullopt;
}

Task<Result<>> PathInspector::EnterInode(std::string path, fs::InodeNumber number,
                                         Inspection& inspection) {
  inspection.locks.emplace_back(EscapeName(path), number);
  fs::Inode inode = CO_TRY(co_await ReadStructure<fs::Inode>(number, inspection));
  if (inode.status.mode == 0) co_return MakePosixError(ENOENT);
  if (!inspection.steps.empty()) inspection.steps.back().inode = {};
  inspection.steps.push_back({std::move(path), number, std::move(inode)});
  co_return {};
}

// A file system call must not be cancelled, so the read of the latest state runs on after its
// timeout. After one timeout, the inspection waits for no other.
template <typename T>
Task<Result<T>> PathInspector::ReadStructure(BlockNumber number, Inspection& inspection) {
  if (!inspection.is_possibly_outdated && read_token_.use_count() <= kMaxPendingReadCount) {
    const auto start_read = [&node = node_, number,
                             token = read_token_](node::IncarnationComponents&) {
      return node.GetFileSystem().ReadMetadataBlock(number);
    };
    const std::optional<Result<Block>> block =
        co_await RunWithTimeout(node_.RunInIncarnation<Block>(start_read), kLatestReadTimeout);
    if (block) co_return fs::DecodeBlock<T>(CO_TRY(*block));
  }
  inspection.is_possibly_outdated = true;
  co_return fs::DecodeBlock<T>(CO_TRY(co_await RunStoredRead<Block>(
      node_, number, [number](block::BlockClient& blocks) { return blocks.Read({number}); })));
}

Task<Result<Json>> PathInspector::DescribeData(fs::Inode inode) {
  std::map<GroupId, uint64_t> bytes_by_group;
  const auto add_page = [&](const fs::MapPage& page) {
    for (const fs::Extent& extent : page.extents) {
      bytes_by_group[GetGroupId(extent.block)] += extent.size;
    }
  };
  add_page(inode.first_page);
  for (const BlockNumber stripe : inode.stripes) bytes_by_group.try_emplace(GetGroupId(stripe));
  fs::PageRange pages{1, inode.GetPageCount()};
  if (inode.HasMapPages()) co_await WaitForWriteBack(node_);
  for (uint32_t page_count = 0; pages.first < pages.end && page_count < kMaxScannedPageCount;) {
    const BlockRange range = inode.GetPageBlocks(pages);
    const ScanPage page = CO_TRY(co_await RunStoredRead<ScanPage>(
        node_, range.first,
        [range](block::BlockClient& blocks) { return blocks.Scan({range, 64}); }));
    for (const Block& block : page.blocks) {
      if (inode.IsPageStale(pages.first + (block.range.first - range.first))) continue;
      add_page(CO_TRY(fs::DecodeBlock<fs::MapPage>(block)));
    }
    page_count += std::max<size_t>(page.blocks.size(), 1);
    pages.first += range.count - page.remainder.count;
  }
  Json groups = Json::array();
  for (const auto [group, byte_count] : bytes_by_group) {
    groups.emplace_back(DescribeGroup(group))["bytes"] = byte_count;
  }
  co_return Json{{"data_groups", std::move(groups)},
                 {"is_data_list_complete", pages.first == pages.end}};
}

Task<Json> PathInspector::DescribeLock(std::string description, BlockNumber name) {
  Json result{{"subject", std::move(description)},
              {"master", DescribeGroup(GetGroupId(name)).at("primary")}};
  const Result<Json> status = co_await node_.RunInIncarnation<Json>(
      [name](node::IncarnationComponents& components) -> Task<Result<Json>> {
        const lock::LockStatus status =
            CO_TRY(co_await lock::QueryLockStatus(*components.membership, name));
        co_return ConvertLockStatus(components.membership->GetMap(), status);
      });
  result.update(status ? *status : Json{{"error", DescribeError(status.error())}});
  co_return result;
}

Json PathInspector::DescribeGroup(GroupId group) {
  Json result{{"group", group}, {"primary", nullptr}, {"replicas", Json::array()}};
  if (node_.GetIncarnation() == nullptr) return result;
  const cluster::ClusterMap& map = node_.GetIncarnation()->membership->GetMap();
  if (group >= map.groups.size()) return result;
  const cluster::GroupRecord& record = map.groups[group];
  const auto add_replica = [&](cluster::DiskId disk, std::string_view state) {
    result["replicas"].push_back(
        {{"node", GetNodeName(map, map.disks.at(disk).node)}, {"state", state}});
  };
  if (const auto primary = record.GetPrimary()) result["primary"] = GetNodeName(map, *primary);
  for (const cluster::Replica& replica : record.write_set) {
    add_replica(replica.disk, replica.is_complete ? "complete" : "incomplete");
  }
  for (const cluster::DiskId disk : record.assigned_disks) {
    if (record.FindReplica(disk) == nullptr) add_replica(disk, "absent");
  }
  return result;
}

}  // namespace wutong::monitor
