#include "daemon/start_checks.h"

#include "cluster/edits/keyring_edits.h"
#include "daemon/disk_commands.h"
#include "daemon/file_map_storage.h"
#include "daemon/mount_lookup.h"
#include "daemon/node_keys.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "node/known_disk_paths.h"
#include "store/format1.h"

namespace wutong::daemon {
namespace {

// The next program would wait for its own reply. The configuration's validation sees neither
// symbolic links nor a mount from /etc/fstab.
Result<> CheckPathsAreOutsideOwnMount(const config::NodeConfig& config) {
  for (const host::Path& path : config::ListOwnPaths(config)) {
    const Result<MountEntry> mount = FindMount(path);
    if (!mount || mount->runtime_directory != config.runtime_directory) continue;
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is on the node's own mount", path.native());
  }
  return {};
}

// Applies the controller's rule to the node's copy of the keyring.
Result<> CheckKeyIsAdmitted(const config::NodeConfig& config, const security::KeyStore& keys) {
  // During an upgrade from release 0.1, that copy can lack the node's key.
  if (keys.GetCredentials().shared_key) return {};
  cluster::Keyring keyring = keys.GetKeyring();
  return cluster::AdmitNodeKey(keyring, {.name = config.name,
                                         .address = config.address.ToString(),
                                         .is_controller = config.is_controller,
                                         .link_key = keys.GetOwnLinkKey(),
                                         .is_ephemeral = config.is_ephemeral});
}

Result<> CheckAddressIsAvailable(const host::SocketAddress& address,
                                 const std::optional<std::string>& running_address) {
  host::SocketAddress resolved = TRY(host::ResolveSocketAddress(address));
  // The running node releases its own port, so only the host is checked then.
  if (!running_address ||
      host::ResolveSocketAddress(TRY(host::ParseSocketAddress(*running_address))) == resolved) {
    resolved.port = 0;
  }
  return host::CheckPortsAreFree(resolved, /*port_count=*/1);
}

std::set<host::Path> ListOpenPathsOfParent() {
  std::set<host::Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator
           entry(fuse::GetThreadPath(static_cast<fuse::ThreadId>(getppid()), "fd"), error),
       end;
       !error && entry != end; entry.increment(error)) {
    std::error_code link_error;  // The parent may have closed the descriptor.
    paths.insert(read_symlink(entry->path(), link_error));
  }
  return paths;
}

// Omits a new path of a disk that the running node has open, and so has locked.
Result<std::vector<std::string>> ListNewDiskPaths(const std::vector<host::Path>& paths,
                                                  const std::set<std::string>& known_paths) {
  const std::set<host::Path> open_paths = ListOpenPathsOfParent();
  std::map<host::Path, host::Path> paths_by_target;
  std::vector<std::string> new_paths;
  for (const host::Path& path : paths) {
    std::error_code error;
    const host::Path target = weakly_canonical(path, error);
    const auto [entry, is_first] = paths_by_target.try_emplace(error ? path : target, path);
    if (entry->second != path) {
      return MakeError(ErrorCode::kInvalidArgument, "{:?} and {:?} are the same disk",
                       entry->second.native(), path.native());
    }
    if (is_first && !known_paths.contains(path) && (error || !open_paths.contains(target))) {
      new_paths.push_back(path);
    }
  }
  return new_paths;
}

// A start fails unless every disk at a new path opens.
Task<Result<>> CheckNewDisksOpen(real_runtime::RealEventLoop& loop,
                                 const config::NodeConfig& config, uint64_t cluster_id) {
  const std::vector<host::Path> paths = config::ListDiskPaths(config);
  if (paths.size() > cluster::kMaxDiskCountPerNode) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a node has at most {} disks, not {}",
                        cluster::kMaxDiskCountPerNode, paths.size());
  }
  const auto storage = CreateFileMapStorage(GetMapDirectory(config.data_directory));
  const std::vector<std::string> new_paths =
      CO_TRY(ListNewDiskPaths(paths, co_await node::LoadKnownDiskPaths(*storage)));
  if (new_paths.empty()) co_return {};
  node::DiskManager manager(
      loop, MakeDiskOpener(loop, config), /*storage=*/nullptr,
      {.cluster_id = cluster_id,
       .format1_index = store::MakeFormat1Index(config.data_directory / "index")},
      /*wrap_store=*/nullptr);
  CO_TRY(co_await manager.OpenDisks(new_paths, config.disk_size.bytes));
  // The disks that stay are locked, but the saved map has their identifiers.
  const std::optional<cluster::ClusterMap> map = co_await cluster::LoadPersistedMap(*storage);
  if (!map) co_return {};
  for (const auto& [id, disk] : map->disks) {
    if (map->nodes.at(disk.node).name != config.name ||
        std::ranges::count(paths, host::Path(disk.path)) == 0 ||
        std::ranges::count(new_paths, disk.path) > 0) {
      continue;
    }
    CO_TRY(manager.GetDisks().CheckDiskIsUnique(disk.path, disk.uuid));
  }
  co_return {};
}

}  // namespace

Result<> CheckNextStart(const config::NodeConfig& config,
                        const std::optional<std::string>& running_address) {
  TRY(CheckPathsAreOutsideOwnMount(config));
  const std::unique_ptr<security::KeyStore> keys = TRY(GetKeyFiles(config).LoadKeyStore());
  TRY(CheckKeyIsAdmitted(config, *keys));
  TRY(CheckAddressIsAvailable(config.address, running_address));
  real_runtime::RealEventLoop loop;
  return loop.RunTask(CheckNewDisksOpen(loop, config, keys->GetCredentials().cluster_id));
}

}  // namespace wutong::daemon
