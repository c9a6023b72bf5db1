#include "fuse_linux/snapshots/snapshot_handlers.h"

#include <dirent.h>
#include <linux/xattr.h>
#include <sys/stat.h>

#include "fuse/handlers/replies.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

constexpr uint64_t kTimeoutSeconds = 3600;
constexpr uint64_t kRootTimeoutSeconds = 1;
// The node encodes each reply in one turn of its event loop.
constexpr uint32_t kMaxReadSize = 256 * kKiB;
// Page fills are background requests. With the kernel's default, 12 stalled ones block all others.
constexpr uint16_t kMaxBackgroundCount = 448;

template <typename T>
std::string CopyBytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::string NegotiateFeatures(const fuse_init_in& offer) {
  constexpr uint32_t kFlags = FUSE_ASYNC_READ | FUSE_PARALLEL_DIROPS | FUSE_POSIX_ACL |
                              FUSE_MAX_PAGES | FUSE_CACHE_SYMLINKS | FUSE_EXPORT_SUPPORT;
  return CopyBytes(fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                 .minor = FUSE_KERNEL_MINOR_VERSION,
                                 .max_readahead = UINT32_MAX,  // Keeps that of MountSnapshots.
                                 .flags = offer.flags & kFlags,
                                 .max_background = kMaxBackgroundCount,
                                 .congestion_threshold = kMaxBackgroundCount / 2,
                                 .max_write = Buffer::kPageSize,
                                 .time_gran = 1,
                                 .max_pages = kMaxReadSize / Buffer::kPageSize});
}

// For getxattr(2) and listxattr(2), whose `buffer_size` of 0 asks for the size.
Result<std::string> MakeSizedReply(std::string value, uint32_t buffer_size) {
  if (buffer_size == 0) {
    return CopyBytes(fuse_getxattr_out{.size = static_cast<uint32_t>(value.size())});
  }
  if (value.size() > buffer_size) return MakePosixError(ERANGE);
  return value;
}

std::string ListAttributeNames(const fs::SnapshotInode& inode, uint32_t caller_uid) {
  std::string names;
  // Programs copy attributes in this order, and an ACL can remove their permission to set others.
  std::string acl_names;
  for (const auto& [name, value] : inode.extended_attributes) {
    if (caller_uid != 0 && name.starts_with(XATTR_TRUSTED_PREFIX)) continue;
    (name.starts_with(XATTR_SYSTEM_PREFIX) ? acl_names : names).append(name).push_back('\0');
  }
  return names + acl_names;
}

fuse_attr GetAttributes(const fs::SnapshotInode& inode) {
  return ConvertAttributes({.status = inode.status, .serial_number = inode.serial_number});
}

}  // namespace

SnapshotHandlers::SnapshotHandlers(EventLoop& loop, fs::SnapshotClient client)
    : loop_(loop),
      client_(std::move(client)),
      generation_(static_cast<uint32_t>(loop.GenerateRandom())) {
  nodes_[FUSE_ROOT_ID].inode = {.serial_number = FUSE_ROOT_ID,
                                .status = {.mode = S_IFDIR | 0555, .link_count = 1}};
  AdvanceRootTimes();
}

bool SnapshotHandlers::HandleNotification(const DeviceMessage& message) {
  ArgumentReader arguments = message.GetArguments();
  switch (message.header.opcode) {
    case FUSE_FORGET:
      ForgetNode(message.header.nodeid, arguments.ReadStruct<fuse_forget_in>().nlookup);
      return true;
    case FUSE_BATCH_FORGET:
      for (uint32_t count = arguments.ReadStruct<fuse_batch_forget_in>().count; count > 0;
           --count) {
        const auto forget = arguments.ReadStruct<fuse_forget_one>();
        ForgetNode(forget.nodeid, forget.nlookup);
      }
      return true;
    default:
      return false;
  }
}

Task<Result<std::string>> SnapshotHandlers::HandleRequest(DeviceMessage message) {
  ArgumentReader arguments = message.GetArguments();
  const uint32_t opcode = message.header.opcode;
  if (opcode == FUSE_INIT) co_return NegotiateFeatures(arguments.ReadStruct<fuse_init_in>());
  const std::string name = opcode == FUSE_LOOKUP ? arguments.ReadName() : "";
  if (name == "." || name == "..")
    co_return co_await LookUpByHandle(message.header.nodeid, name == "..");
  const auto entry = nodes_.find(message.header.nodeid);
  // Without support for FUSE_INTERRUPT, which has no node, the kernel sends no other.
  if (entry == nodes_.end()) co_return MakePosixError(ENOSYS);
  const Node& node = entry->second;  // The kernel does not forget it during its request.
  switch (opcode) {
    case FUSE_LOOKUP:
      co_return co_await LookUp(node, name);
    case FUSE_GETATTR:
      // The root has attributes without the node too, because umount(8) may need them.
      if (IsRoot(node)) std::ignore = co_await RunWithTimeout(ListSnapshots(), 1s);
      co_return CopyBytes(
          fuse_attr_out{.attr_valid = IsRoot(node) ? kRootTimeoutSeconds : kTimeoutSeconds,
                        .attr = GetAttributes(node.inode)});
    case FUSE_READLINK:
      co_return node.inode.symlink_target;
    case FUSE_OPEN:
      co_return CopyBytes(fuse_open_out{.open_flags = FOPEN_KEEP_CACHE});
    case FUSE_READ: {
      const auto read = arguments.ReadStruct<fuse_read_in>();
      const fs::SnapshotReadRequest request{node.snapshot, node.inode.number, read.offset,
                                            read.size};
      co_return std::string(CO_TRY(co_await client_.Call(request)).GetView());
    }
    case FUSE_OPENDIR:
      co_return co_await OpenDirectory(node);
    case FUSE_READDIR:
      co_return ReadDirectory(arguments.ReadStruct<fuse_read_in>());
    case FUSE_RELEASEDIR:
      listings_.erase(arguments.ReadStruct<fuse_release_in>().fh);
      co_return "";
    case FUSE_RELEASE:
      co_return "";
    case FUSE_GETXATTR: {
      const uint32_t buffer_size = arguments.ReadStruct<fuse_getxattr_in>().size;
      const auto value = node.inode.extended_attributes.find(arguments.ReadName());
      if (value == node.inode.extended_attributes.end()) co_return MakePosixError(ENODATA);
      co_return MakeSizedReply(value->second, buffer_size);
    }
    case FUSE_LISTXATTR:
      co_return MakeSizedReply(ListAttributeNames(node.inode, message.header.uid),
                               arguments.ReadStruct<fuse_getxattr_in>().size);
    case FUSE_STATFS:
      co_return CopyBytes(
          fuse_statfs_out{{.bsize = Buffer::kPageSize, .namelen = fs::kMaxNameLength}});
    default:
      co_return MakePosixError(ENOSYS);
  }
}

Task<Result<std::string>> SnapshotHandlers::LookUp(const Node& parent, std::string name) {
  fs::SnapshotLookupRequest request{parent.snapshot, parent.inode.number, name};
  if (IsRoot(parent)) {
    const auto snapshots = CO_TRY(co_await ListSnapshots());
    if (!snapshots.contains(name)) co_return MakePosixError(ENOENT);
    request = {snapshots.at(name), fs::kRootInode};
  }
  co_return co_await AddNode(std::move(request));
}

Task<Result<std::string>> SnapshotHandlers::LookUpByHandle(uint64_t id, bool is_parent) {
  const std::optional<SnapshotNumbers::Inode> inode = numbers_.FindInode(id);
  if (!inode) co_return MakePosixError(ESTALE);
  if (!is_parent) co_return co_await AddNode({inode->snapshot, inode->number});
  if (inode->number == fs::kRootInode) {
    co_return CopyBytes(fuse_entry_out{.nodeid = FUSE_ROOT_ID,
                                       .attr = GetAttributes(nodes_.at(FUSE_ROOT_ID).inode)});
  }
  co_return co_await AddNode({inode->snapshot, nodes_.at(id).inode.parent});
}

Task<Result<std::string>> SnapshotHandlers::AddNode(fs::SnapshotLookupRequest request) {
  std::optional<fs::SnapshotInode> inode = CO_TRY(co_await client_.Call(request));
  if (!inode) co_return MakePosixError(ENOENT);
  const uint64_t id = numbers_.AssignNumber({request.snapshot, inode->number});
  inode->serial_number = id;
  Node& node = nodes_.try_emplace(id, Node{request.snapshot, *std::move(inode)}).first->second;
  ++node.lookup_count;
  // A snapshot can be deleted, and its name used again, at any time.
  co_return CopyBytes(
      fuse_entry_out{.nodeid = id,
                     .generation = generation_,
                     .entry_valid = node.inode.number == fs::kRootInode ? 0 : kTimeoutSeconds,
                     .attr_valid = kTimeoutSeconds,
                     .attr = GetAttributes(node.inode)});
}

Task<Result<std::string>> SnapshotHandlers::OpenDirectory(const Node& directory) {
  std::vector<fs::StoredEntry> entries{{".", directory.inode.serial_number, S_IFDIR},
                                       {"..", FUSE_ROOT_ID, S_IFDIR}};
  const auto add_entry = [&](fs::SnapshotId snapshot, fs::StoredEntry entry) {
    entry.inode = numbers_.AssignNumber({snapshot, entry.inode});
    entries.push_back(std::move(entry));
  };
  if (IsRoot(directory)) {
    for (const auto& [name, id] : CO_TRY(co_await ListSnapshots())) {
      add_entry(id, {name, fs::kRootInode, S_IFDIR});
    }
  } else {
    if (directory.inode.number != fs::kRootInode) {
      entries.pop_back();
      add_entry(directory.snapshot, {"..", directory.inode.parent, S_IFDIR});
    }
    for (fs::StoredEntry& entry :
         CO_TRY(co_await client_.ListDirectory(directory.snapshot, directory.inode.number))) {
      add_entry(directory.snapshot, std::move(entry));
    }
  }
  listings_[++last_handle_] = std::move(entries);
  co_return CopyBytes(fuse_open_out{.fh = last_handle_});
}

std::string SnapshotHandlers::ReadDirectory(const fuse_read_in& arguments) const {
  const std::vector<fs::StoredEntry>& entries = listings_.at(arguments.fh);
  std::string reply;
  for (uint64_t index = arguments.offset; index < entries.size(); ++index) {
    const fs::StoredEntry& entry = entries[index];
    const size_t end = reply.size() + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + entry.name.size());
    if (end > arguments.size) break;
    reply += CopyBytes(fuse_dirent{.ino = entry.inode,
                                   .off = index + 1,
                                   .namelen = static_cast<uint32_t>(entry.name.size()),
                                   .type = IFTODT(entry.type)});
    reply += entry.name;
    reply.resize(end);
  }
  return reply;
}

Task<Result<std::map<std::string, fs::SnapshotId>>> SnapshotHandlers::ListSnapshots() {
  // A concurrent call can find a snapshot that is newer than `list`.
  const std::map<std::string, fs::SnapshotId> earlier_snapshots = listed_snapshots_;
  const fs::SnapshotList list = CO_TRY(co_await client_.Call(fs::ListSnapshotsRequest{}));
  std::map<std::string, fs::SnapshotId> snapshots;
  for (const cluster::SnapshotRecord& record : list.table.records) {
    if (record.phase != cluster::SnapshotPhase::kReady) continue;
    const bool is_damaged = std::ranges::count(list.damaged_ids, record.id) > 0;
    snapshots[record.name + (is_damaged ? "+damaged" : "")] = record.id;
  }
  for (const auto& [name, id] : earlier_snapshots) {
    const cluster::SnapshotRecord* record = list.table.FindById(id);
    if (record == nullptr || record->phase > cluster::SnapshotPhase::kReady)
      numbers_.EraseSnapshot(id);
  }
  if (std::exchange(listed_snapshots_, snapshots) != snapshots) AdvanceRootTimes();
  co_return snapshots;
}

void SnapshotHandlers::AdvanceRootTimes() {
  const Duration now = loop_.GetWallTime();
  fs::InodeStatus& status = nodes_.at(FUSE_ROOT_ID).inode.status;
  status.modify_time = status.change_time = {now / 1s, static_cast<uint32_t>(now % 1s / 1ns)};
}

void SnapshotHandlers::ForgetNode(uint64_t id, uint64_t count) {
  const auto entry = nodes_.find(id);
  if (entry == nodes_.end() || id == FUSE_ROOT_ID) return;
  Node& node = entry->second;
  node.lookup_count -= std::min(count, node.lookup_count);
  if (node.lookup_count == 0) nodes_.erase(entry);
}

}  // namespace wutong::fuse
