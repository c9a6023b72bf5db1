#include "monitor/path_inspector.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <climits>

#include "fs/metadata_reader.h"
#include "host/files.h"
#include "runtime/combinators.h"
#include "wal/write_back_queue.h"

namespace wutong {
namespace {

constexpr Duration kLatestReadTimeout = 500ms;
constexpr Duration kStoredReadTimeout = 4s;
constexpr long kMaxPendingReadCount = 64;
constexpr size_t kMaxComponentCount = 256;
constexpr uint32_t kMaxScannedPageCount = 1024;

// A node that holds X on an inode changes its buckets and map pages without their locks, so those
// changes are visible here only after its write-back.
Task<> WaitForWriteBack(Node& node) {
  const IncarnationComponents* components = node.GetIncarnation();
  if (components == nullptr) co_return;
  co_await Sleep(GetWriteBackDelay(components->membership->GetMap()) + 300ms);
}

// The task of `start` is cancelled at the timeout.
template <typename T, typename Start>
Task<Result<T>> RunStoredRead(Node& node, BlockNumber number, Start start) {
  return node.RunInIncarnation<T>([=](IncarnationComponents& components) -> Task<Result<T>> {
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

Json DescribeRights(LockRights rights) {
  constexpr std::pair<LockRights, std::string_view> kModes[] = {
      {kModeX, "X"},          {kModeS, "S"},         {kModeIX, "IX"},     {kModeIS, "IS"},
      {kModeNameX, "NAME X"}, {kNameRead, "NAME S"}, {kDelete, "DELETE"}, {kOpen, "OPEN"}};
  Json modes = Json::array();
  LockRights unnamed_rights = rights;
  for (const auto& [mode, name] : kModes) {
    if (!HasAllRights(rights, mode) || (unnamed_rights & mode) == 0) continue;
    modes.push_back(name);
    unnamed_rights &= ~mode;
  }
  return modes;
}

std::string GetNodeName(const ClusterMap& map, NodeId node) {
  const auto record = map.nodes.find(node);
  return record == map.nodes.end() ? fmt::format("#{}", node) : record->second.name;
}

Json ConvertLockStatus(const ClusterMap& map, const LockStatus& status) {
  const auto convert = [&](const LockParticipant& participant) {
    return Json{{"node", GetNodeName(map, participant.node)},
                {"modes", DescribeRights(participant.rights)},
                {"is_fenced", !map.IsLive(participant.incarnation)}};
  };
  Json result{{"master", GetNodeName(map, status.master)},
              {"holders", Json::array()},
              {"waiters", Json::array()},
              {"unreported_nodes", Json::array()}};
  for (const LockParticipant& holder : status.holders) {
    Json& entry = result["holders"].emplace_back(convert(holder));
    entry["is_blocking"] = std::ranges::any_of(status.waiters, [&](const LockParticipant& waiter) {
      return waiter.incarnation != holder.incarnation &&
             (GetConflictingRights(waiter.rights) & holder.rights) != 0;
    });
  }
  for (const LockParticipant& waiter : status.waiters) result["waiters"].push_back(convert(waiter));
  for (const Incarnation incarnation : status.unreported) {
    const auto record = map.incarnations.find(incarnation);
    if (record == map.incarnations.end()) continue;
    result["unreported_nodes"].push_back(GetNodeName(map, record->second.node));
  }
  return result;
}

}  // namespace

Task<Result<Json>> PathInspector::InspectPath(std::string path, UserIdentity user) {
  Inspection inspection;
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
  const InodeStatus& status = step.inode.status;
  result.update({{"path", EscapeName(step.path)},
                 {"inode", step.number},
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
                                                                    UserIdentity user,
                                                                    Inspection& inspection) {
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  if (path.size() >= PATH_MAX || names.size() > kMaxComponentCount) {
    co_return MakePosixError(ENAMETOOLONG);
  }
  std::vector<Step>& steps = inspection.steps;
  CO_TRY(co_await EnterInode("/", kRootInode, inspection));
  for (auto name = names.begin(); name != names.end(); ++name) {
    const Inode& inode = steps.back().inode;
    if (S_ISLNK(inode.status.mode)) {
      const std::string target(inode.inline_data.data(), inode.inline_data.size());
      const Path base = Path("." + steps.back().path).parent_path() / target;
      co_return fmt::format("{}/{}", base.string(), fmt::join(name, names.end(), "/"));
    }
    if (!inode.IsDirectory()) co_return MakePosixError(ENOTDIR);
    if (!MaySearchDirectory(inode, user)) co_return MakePosixError(EACCES);
    if (*name == ".") continue;
    if (*name == "..") {
      if (steps.size() == 1) co_return fmt::format("{}", fmt::join(name, names.end(), "/"));
      steps.pop_back();
      while (inspection.locks.back().second != steps.back().number) inspection.locks.pop_back();
      continue;
    }
    const std::string child_path = Path(steps.back().path) / *name;
    Bucket bucket = inode.inline_bucket;
    if (inode.IsStriped()) {
      const BlockNumber number = GetBucketNumber(inode, *name);
      inspection.locks.emplace_back("entry " + EscapeName(child_path), number);
      bucket = CO_TRY(co_await ReadStructure<Bucket>(number, inspection));
      if (bucket.FindEntry(*name) == nullptr && !inspection.is_possibly_outdated) {
        co_await WaitForWriteBack(node_);
        bucket = CO_TRY(co_await ReadStructure<Bucket>(number, inspection));
      }
    }
    const StoredEntry* entry = bucket.FindEntry(*name);
    if (entry == nullptr) co_return MakePosixError(ENOENT);
    CO_TRY(co_await EnterInode(child_path, entry->inode, inspection));
  }
  co_return std::nullopt;
}

Task<Result<>> PathInspector::EnterInode(std::string path, InodeNumber number,
                                         Inspection& inspection) {
  inspection.locks.emplace_back(EscapeName(path), number);
  Inode inode = CO_TRY(co_await ReadStructure<Inode>(number, inspection));
  if (inode.status.mode == 0) co_return MakePosixError(ENOENT);
  inspection.steps.push_back({std::move(path), number, std::move(inode)});
  co_return {};
}

// A file system call must not be cancelled, so the read of the latest state runs on after its
// timeout. After one timeout, the inspection waits for no other.
template <typename T>
Task<Result<T>> PathInspector::ReadStructure(BlockNumber number, Inspection& inspection) {
  if (!inspection.is_possibly_outdated && read_token_.use_count() <= kMaxPendingReadCount) {
    const auto start_read = [&node = node_, number, token = read_token_](IncarnationComponents&) {
      return node.GetFileSystem().ReadMetadataBlock(number);
    };
    const std::optional<Result<Block>> block =
        co_await RunWithTimeout(node_.RunInIncarnation<Block>(start_read), kLatestReadTimeout);
    if (block) co_return DecodeBlock<T>(CO_TRY(*block));
  }
  inspection.is_possibly_outdated = true;
  co_return DecodeBlock<T>(CO_TRY(co_await RunStoredRead<Block>(
      node_, number, [number](BlockClient& blocks) { return blocks.Read({number}); })));
}

Task<Result<Json>> PathInspector::DescribeData(Inode inode) {
  std::map<GroupId, uint64_t> bytes_by_group;
  const auto add_page = [&](const MapPage& page) {
    for (const Extent& extent : page.extents) {
      bytes_by_group[GetGroupId(extent.block)] += extent.size;
    }
  };
  add_page(inode.first_page);
  for (const BlockNumber stripe : inode.stripes) bytes_by_group.try_emplace(GetGroupId(stripe));
  BlockRange range{inode.map_range, inode.map_range == 0 ? 0 : kRangeSize};
  if (range.count > 0) co_await WaitForWriteBack(node_);
  for (uint32_t page_count = 0; range.count > 0 && page_count < kMaxScannedPageCount;) {
    const ScanPage page = CO_TRY(co_await RunStoredRead<ScanPage>(
        node_, range.first, [range](BlockClient& blocks) { return blocks.Scan({range, 64}); }));
    for (const Block& block : page.blocks) {
      if (inode.IsPageStale(block.range.first - inode.map_range)) continue;
      add_page(CO_TRY(DecodeBlock<MapPage>(block)));
    }
    page_count += std::max<size_t>(page.blocks.size(), 1);
    range = page.remainder;
  }
  Json groups = Json::array();
  for (const auto [group, byte_count] : bytes_by_group) {
    groups.emplace_back(DescribeGroup(group))["bytes"] = byte_count;
  }
  co_return Json{{"data_groups", std::move(groups)}, {"is_data_list_complete", range.count == 0}};
}

Task<Json> PathInspector::DescribeLock(std::string description, BlockNumber name) {
  Json result{{"subject", std::move(description)},
              {"master", DescribeGroup(GetGroupId(name)).at("primary")}};
  const Result<Json> status = co_await node_.RunInIncarnation<Json>(
      [name](IncarnationComponents& components) -> Task<Result<Json>> {
        const LockStatus status = CO_TRY(co_await QueryLockStatus(*components.membership, name));
        co_return ConvertLockStatus(components.membership->GetMap(), status);
      });
  result.update(status ? *status : Json{{"error", DescribeError(status.error())}});
  co_return result;
}

Json PathInspector::DescribeGroup(GroupId group) {
  Json result{{"group", group}, {"primary", nullptr}, {"replicas", Json::array()}};
  if (node_.GetIncarnation() == nullptr) return result;
  const ClusterMap& map = node_.GetIncarnation()->membership->GetMap();
  if (group >= map.groups.size()) return result;
  const GroupRecord& record = map.groups[group];
  const auto add_replica = [&](NodeId node, std::string_view state) {
    result["replicas"].push_back({{"node", GetNodeName(map, node)}, {"state", state}});
  };
  if (const auto primary = record.GetPrimary()) result["primary"] = GetNodeName(map, *primary);
  for (const Replica& replica : record.write_set) {
    add_replica(replica.node, replica.is_complete ? "complete" : "incomplete");
  }
  for (const NodeId node : record.assigned_nodes) {
    if (record.FindReplica(node) == nullptr) add_replica(node, "absent");
  }
  return result;
}

}  // namespace wutong
