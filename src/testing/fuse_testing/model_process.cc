#include "fuse_testing/model_process.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "base/posix_errno.h"

namespace wutong::fuse {
namespace {

using EntryPointer = ModelProcess::EntryPointer;
constexpr int64_t kExclusive = ModelInode::kExclusive;

bool IsDirectory(const ModelInode& inode) { return S_ISDIR(inode.attributes.mode); }

void DropEntry(const EntryPointer& entry) {
  if (const auto parent = entry->parent.lock()) {
    std::erase_if(parent->children, [&entry](const auto& child) { return child.second == entry; });
  }
}

void MoveEntry(const EntryPointer& entry, const ModelKernel::InodePointer& parent,
               const std::string& name) {
  DropEntry(entry);
  entry->parent = parent;
  entry->name = name;
  parent->children[name] = entry;
}

}  // namespace

Task<> ModelProcess::RunUserCode(Duration max_duration) {
  EventLoop& loop = kernel_.GetLoop();
  const Duration duration(loop.GenerateRandom() % max_duration.count());
  thread_.state.is_runnable = loop.GenerateRandom() % 2 == 0;
  for (int step = 0; step < 4; ++step) {
    co_await Sleep(duration / 4);
    if (thread_.state.is_runnable) thread_.state.cpu_time += duration / 4;
  }
  thread_.state.is_runnable = false;
}

Task<Result<std::string>> ModelProcess::SendRequest(uint32_t opcode, const ModelInode& inode,
                                                    std::string arguments, std::string data) {
  Result<std::string> reply = co_await kernel_.SendRequest(thread_, opcode, inode.node,
                                                           std::move(arguments), std::move(data));
  co_await kernel_.PreemptThread(thread_);
  co_return reply;
}

template <typename Operation>
std::invoke_result_t<Operation, bool> ModelProcess::RunSystemCall(SystemCall call,
                                                                  Operation operation) {
  thread_.system_call = call;
  thread_.removed_name.clear();
  thread_.state.is_blocked = true;
  auto result = co_await operation(false);
  if (!result && GetPosixErrno(result.error()) == ESTALE) result = co_await operation(true);
  thread_.state.is_runnable = thread_.state.is_blocked = false;
  thread_.created_path.clear();
  co_return result;
}

Task<Result<>> ModelProcess::CheckPermission(ModelInode& inode, uint32_t access) {
  const auto is_granted = [&] {
    const int shift = thread_.uid == inode.attributes.uid ? 6 : 0;
    return thread_.uid == 0 || ((inode.attributes.mode >> shift) & access) == access;
  };
  if (inode.expiry < kernel_.GetLoop().GetTime() || !is_granted()) {
    CO_TRY(co_await kernel_.RequestAttributes(thread_, inode));
  }
  if (!is_granted()) co_return MakePosixError(EACCES);
  co_await kernel_.PreemptThread(thread_);
  co_return {};
}

Task<Result<>> ModelProcess::CheckRemoval(ModelInode& parent, const ModelInode& child,
                                          bool is_directory) {
  CO_TRY(co_await CheckPermission(parent, W_OK | X_OK));
  if ((parent.attributes.mode & S_ISVTX) != 0 && thread_.uid != 0 &&
      thread_.uid != child.attributes.uid && thread_.uid != parent.attributes.uid) {
    co_return MakePosixError(EPERM);
  }
  if (IsDirectory(child) != is_directory) co_return MakePosixError(is_directory ? ENOTDIR : EISDIR);
  co_return {};
}

Task<Result<ModelProcess::Location>> ModelProcess::WalkToParent(std::string path,
                                                                bool revalidates) {
  for (InodePointer parent = kernel_.GetRoot();;) {
    CO_TRY(co_await CheckPermission(*parent, X_OK));
    const size_t slash = path.find('/');
    const Location location{parent, path.substr(0, slash)};
    if (slash == std::string::npos) co_return location;
    parent = CO_TRY(co_await FindEntry(location, revalidates, /*has_lock=*/false))->inode;
    if (!parent || !IsDirectory(*parent)) co_return MakePosixError(parent ? ENOTDIR : ENOENT);
    path.erase(0, slash + 1);
  }
}

Task<Result<EntryPointer>> ModelProcess::FindEntry(Location location, bool revalidates,
                                                   bool has_lock) {
  ModelInode& parent = *location.parent;
  if (const auto cached = parent.children.find(location.name); cached != parent.children.end()) {
    const EntryPointer entry = cached->second;
    if (co_await RevalidateEntry(location, entry, revalidates)) co_return entry;
    DropEntry(entry);
  }
  // Linux takes this lock shared, and serializes the lookups of one name.
  if (!has_lock) {
    const Semaphore::Permit lock = co_await parent.lock.Acquire(kExclusive - 1);
    co_return co_await FindEntry(location, revalidates, /*has_lock=*/true);
  }
  if (parent.is_removed) co_return MakePosixError(ENOENT);
  const uint64_t version = kernel_.GetVersion();
  const std::string reply = CO_TRY(co_await SendRequest(FUSE_LOOKUP, parent, location.name + '\0'));
  co_return co_await AddEntry(location, reply, version);
}

Task<bool> ModelProcess::RevalidateEntry(Location location, EntryPointer entry, bool revalidates) {
  if (!revalidates && entry->expiry >= kernel_.GetLoop().GetTime()) co_return true;
  if (!entry->inode) co_return false;
  const uint64_t version = kernel_.GetVersion();
  const auto reply = DecodeReply<fuse_entry_out>(
      (co_await SendRequest(FUSE_LOOKUP, *location.parent, location.name + '\0')).value_or(""));
  if (FuseNodeId{reply.nodeid} != entry->inode->node) {
    if (reply.nodeid != 0) kernel_.QueueForget(FuseNodeId{reply.nodeid}, 1);
    co_return false;
  }
  ++entry->inode->lookup_count;
  co_await kernel_.ApplyAttributes(thread_, *entry->inode, reply.attr,
                                   reply.attr_valid * 1s + reply.attr_valid_nsec * 1ns, version);
  entry->expiry = kernel_.ComputeExpiry(reply.entry_valid * 1s + reply.entry_valid_nsec * 1ns);
  co_return true;
}

// fuse_iget and d_splice_alias.
Task<Result<EntryPointer>> ModelProcess::AddEntry(Location location, std::string encoded_reply,
                                                  uint64_t version) {
  const auto reply = DecodeReply<fuse_entry_out>(encoded_reply);
  EntryPointer entry = std::make_shared<ModelEntry>();
  if (reply.nodeid != 0) {
    const InodePointer inode = kernel_.AcquireInode(FuseNodeId{reply.nodeid}, reply.attr);
    co_await kernel_.ApplyAttributes(thread_, *inode, reply.attr,
                                     reply.attr_valid * 1s + reply.attr_valid_nsec * 1ns, version);
    if (const EntryPointer existing = inode->entry.lock()) {
      const InodePointer old_parent = existing->parent.lock();
      if (old_parent != location.parent &&
          (!kernel_.GetRenameLock().IsIdle() || (old_parent && !old_parent->lock.IsIdle()))) {
        co_return MakePosixError(ESTALE);
      }
      entry = existing;
    }
    entry->inode = inode;
    if (IsDirectory(*inode)) inode->entry = entry;
  }
  MoveEntry(entry, location.parent, location.name);
  entry->expiry = kernel_.ComputeExpiry(reply.entry_valid * 1s + reply.entry_valid_nsec * 1ns);
  co_return entry;
}

Task<Result<EntryPointer>> ModelProcess::WalkPath(std::string path, bool revalidates) {
  const Location location = CO_TRY(co_await WalkToParent(path, revalidates));
  EntryPointer entry = CO_TRY(co_await FindEntry(location, revalidates, /*has_lock=*/false));
  if (!entry->inode) co_return MakePosixError(ENOENT);
  co_return entry;
}

Task<Result<EntryPointer>> ModelProcess::ResolvePath(std::string path) {
  return RunSystemCall(SystemCall::kPathWalk,
                       std::bind_front(&ModelProcess::WalkPath, this, std::move(path)));
}

Task<Result<fuse_attr>> ModelProcess::GetPathStatus(std::string path) {
  co_return co_await RunSystemCall(
      SystemCall::kPathWalk, [&](bool revalidates) -> Task<Result<fuse_attr>> {
        const EntryPointer entry = CO_TRY(co_await WalkPath(path, revalidates));
        co_return co_await GetStatus(entry->inode);
      });
}

Task<Result<fuse_attr>> ModelProcess::GetStatus(InodePointer inode, fuse_getattr_in arguments) {
  if (!inode->has_invalid_size && inode->expiry >= kernel_.GetLoop().GetTime()) {
    co_return inode->attributes;
  }
  co_return co_await kernel_.RequestAttributes(thread_, *inode, arguments);
}

Task<Result<>> ModelProcess::SetAttributes(std::string path, fuse_setattr_in changes) {
  const InodePointer inode = CO_TRY(co_await ResolvePath(path))->inode;
  const Semaphore::Permit lock = co_await inode->lock.Acquire(kExclusive);
  if (thread_.uid != 0 && thread_.uid != inode->attributes.uid) co_return MakePosixError(EPERM);
  inode->is_truncating = (changes.valid & FATTR_SIZE) != 0;
  const Result<std::string> reply =
      co_await SendRequest(FUSE_SETATTR, *inode, EncodeArguments(changes));
  inode->is_truncating = false;
  const fuse_attr attributes = DecodeReply<fuse_attr_out>(CO_TRY(reply)).attr;
  co_await kernel_.ApplyAttributes(thread_, *inode, attributes, 0ns, /*version=*/0);
  co_return {};
}

Task<Result<>> ModelProcess::MakeInode(std::string path, uint32_t mode) {
  co_return co_await RunSystemCall(
      SystemCall::kNameChange, [&](bool revalidates) -> Task<Result<>> {
        const Location location = CO_TRY(co_await WalkToParent(path, revalidates));
        ModelInode& parent = *location.parent;
        const Semaphore::Permit lock = co_await parent.lock.Acquire(kExclusive);
        const auto entry = co_await FindEntry(location, /*revalidates=*/true, /*has_lock=*/true);
        // Linux does not repeat the call after ESTALE from this lookup.
        if (!entry || (*entry)->inode) co_return MakePosixError(entry ? EEXIST : EIO);
        CO_TRY(co_await CheckPermission(parent, W_OK | X_OK));
        const std::string arguments = S_ISDIR(mode)
                                          ? EncodeArguments(fuse_mkdir_in{mode & ALLPERMS})
                                          : EncodeArguments(fuse_mknod_in{mode});
        const std::string reply = CO_TRY(co_await SendRequest(
            S_ISDIR(mode) ? FUSE_MKDIR : FUSE_MKNOD, parent, arguments + location.name + '\0'));
        CO_TRY(co_await AddEntry(location, reply, /*version=*/0));
        parent.has_invalid_size = true;
        co_return {};
      });
}

void ModelProcess::RecordUnlink(ModelInode& inode) {
  kernel_.AdvanceVersion(inode);
  inode.is_removed = IsDirectory(inode);
  inode.attributes.nlink = inode.is_removed ? 0 : std::max(inode.attributes.nlink, 1U) - 1;
  inode.has_invalid_size = true;
  inode.children.clear();
}

Task<Result<>> ModelProcess::RemoveName(std::string path, bool is_directory) {
  co_return co_await RunSystemCall(
      SystemCall::kNameChange, [&](bool revalidates) -> Task<Result<>> {
        const Location location = CO_TRY(co_await WalkToParent(path, revalidates));
        ModelInode& parent = *location.parent;
        const Semaphore::Permit lock = co_await parent.lock.Acquire(kExclusive);
        if (is_directory) thread_.removed_name = location.name;
        const EntryPointer entry =
            CO_TRY(co_await FindEntry(location, revalidates, /*has_lock=*/true));
        if (!entry->inode) co_return MakePosixError(ENOENT);
        CO_TRY(co_await CheckRemoval(parent, *entry->inode, is_directory));
        CO_TRY(co_await SendRequest(is_directory ? FUSE_RMDIR : FUSE_UNLINK, parent,
                                    location.name + '\0'));
        RecordUnlink(*entry->inode);
        DropEntry(entry);
        parent.has_invalid_size = true;
        co_return {};
      });
}

Task<Result<>> ModelProcess::RenamePath(std::string source, std::string target, uint32_t flags) {
  thread_.created_path = target;
  co_return co_await RunSystemCall(SystemCall::kRename, [&](bool revalidates) -> Task<Result<>> {
    const Location from = CO_TRY(co_await WalkToParent(source, revalidates));
    const Location to = CO_TRY(co_await WalkToParent(target, revalidates));
    if (flags == 0) thread_.removed_name = to.name;
    std::vector<Semaphore::Permit> locks;
    if (from.parent != to.parent) {
      locks.push_back(co_await kernel_.GetRenameLock().Acquire());
      locks.push_back(co_await to.parent->lock.Acquire(kExclusive));
    }
    locks.push_back(co_await from.parent->lock.Acquire(kExclusive));
    co_return co_await RenameEntry(from, to, flags, revalidates);
  });
}

Task<Result<>> ModelProcess::RenameEntry(Location source, Location target, uint32_t flags,
                                         bool revalidates) {
  const EntryPointer moved = CO_TRY(co_await FindEntry(source, revalidates, /*has_lock=*/true));
  if (!moved->inode) co_return MakePosixError(ENOENT);
  const EntryPointer other =
      CO_TRY(co_await FindEntry(target, /*revalidates=*/true, /*has_lock=*/true));
  const InodePointer replaced = other->inode;
  const bool is_exchange = flags == RENAME_EXCHANGE;
  if (replaced && flags == RENAME_NOREPLACE) co_return MakePosixError(EEXIST);
  if (replaced == moved->inode) co_return {};
  const bool is_directory = IsDirectory(*moved->inode);
  CO_TRY(co_await CheckRemoval(*source.parent, *moved->inode, is_directory));
  if (replaced) {
    CO_TRY(co_await CheckRemoval(*target.parent, *replaced,
                                 is_exchange ? IsDirectory(*replaced) : is_directory));
  }
  const fuse_rename2_in arguments{std::to_underlying(target.parent->node), flags};
  CO_TRY(
      co_await SendRequest(FUSE_RENAME2, *source.parent,
                           EncodeArguments(arguments) + source.name + '\0' + target.name + '\0'));
  if (replaced && !is_exchange) RecordUnlink(*replaced);
  MoveEntry(moved, target.parent, target.name);
  if (is_exchange) MoveEntry(other, source.parent, source.name);
  source.parent->has_invalid_size = target.parent->has_invalid_size = true;
  co_return {};
}

Task<Result<ModelProcess::Descriptor>> ModelProcess::OpenFile(std::string path, uint32_t flags) {
  co_return co_await RunSystemCall(
      SystemCall::kOpen, [&](bool revalidates) -> Task<Result<Descriptor>> {
        const InodePointer inode = CO_TRY(co_await WalkPath(path, revalidates))->inode;
        CO_TRY(co_await CheckPermission(*inode, (flags & O_ACCMODE) == O_RDONLY ? R_OK : W_OK));
        const auto reply = DecodeReply<fuse_open_out>(
            CO_TRY(co_await SendRequest(FUSE_OPEN, *inode, EncodeArguments(fuse_open_in{flags}))));
        if ((reply.open_flags & FOPEN_KEEP_CACHE) == 0)
          co_await ModelKernel::DropInodePages(*inode);
        co_return Descriptor{inode, reply.fh, flags};
      });
}

Task<Result<ModelProcess::Descriptor>> ModelProcess::CreateFile(std::string path,
                                                                uint32_t extra_flags) {
  thread_.created_path = path;
  co_return co_await RunSystemCall(
      SystemCall::kOpen, [&](bool revalidates) -> Task<Result<Descriptor>> {
        const Location location = CO_TRY(co_await WalkToParent(path, revalidates));
        ModelInode& parent = *location.parent;
        std::optional<Semaphore::Permit> lock = co_await parent.lock.Acquire(kExclusive);
        CO_TRY(co_await CheckPermission(parent, W_OK | X_OK));
        if (CO_TRY(co_await FindEntry(location, revalidates, /*has_lock=*/true))->inode) {
          co_return MakePosixError(EEXIST);
        }
        const fuse_create_in arguments{O_WRONLY | O_CREAT | extra_flags, S_IFREG | 0644};
        const std::string reply = CO_TRY(co_await SendRequest(
            FUSE_CREATE, parent, EncodeArguments(arguments) + location.name + '\0'));
        const EntryPointer entry = CO_TRY(co_await AddEntry(location, reply, /*version=*/0));
        parent.has_invalid_size = true;
        const auto opened = DecodeReply<fuse_open_out>(reply.substr(sizeof(fuse_entry_out)));
        lock.reset();
        if (const Result<> checked = co_await CheckPermission(*entry->inode, 0); !checked) {
          kernel_.QueueRequest(FUSE_RELEASE, entry->inode->node,
                               EncodeArguments(fuse_release_in{opened.fh}), "");
          co_return std::unexpected(checked.error());
        }
        co_return Descriptor{entry->inode, opened.fh, O_WRONLY};
      });
}

Task<Result<size_t>> ModelProcess::ListDirectory(std::string path) {
  const InodePointer inode = CO_TRY(co_await ResolvePath(path))->inode;
  const auto opened = DecodeReply<fuse_open_out>(
      CO_TRY(co_await SendRequest(FUSE_OPENDIR, *inode, EncodeArguments(fuse_open_in{}))));
  size_t entry_count = 0;
  for (fuse_read_in arguments{opened.fh, 0, 32 * kKiB};;) {
    const Semaphore::Permit lock = co_await inode->lock.Acquire();
    const std::string reply =
        CO_TRY(co_await SendRequest(FUSE_READDIR, *inode, EncodeArguments(arguments)));
    if (reply.empty()) break;
    for (std::string_view rest = reply; !rest.empty(); ++entry_count) {
      const auto entry = DecodeReply<fuse_dirent>(rest);
      arguments.offset = entry.off;
      rest.remove_prefix(FUSE_DIRENT_SIZE(&entry));
    }
  }
  CO_TRY(
      co_await SendRequest(FUSE_RELEASEDIR, *inode, EncodeArguments(fuse_release_in{opened.fh})));
  co_return entry_count;
}

Task<> ModelProcess::CloseFile(Descriptor file) {
  if ((file.flags & O_ACCMODE) != O_RDONLY) {
    std::ignore =
        co_await SendRequest(FUSE_FLUSH, *file.inode, EncodeArguments(fuse_flush_in{file.handle}));
  }
  std::ignore = co_await SendRequest(FUSE_RELEASE, *file.inode,
                                     EncodeArguments(fuse_release_in{file.handle}));
}

// fuse_cache_read_iter and filemap_read.
Task<Result<std::string>> ModelProcess::ReadPage(Descriptor file, uint64_t offset) {
  ModelInode& inode = *file.inode;
  CO_TRY(co_await GetStatus(file.inode, {.getattr_flags = FUSE_GETATTR_FH, .fh = file.handle}));
  if (offset >= inode.attributes.size) co_return "";
  const uint64_t page_offset = offset - offset % Buffer::kPageSize;
  const auto [position, is_new] =
      inode.pages.try_emplace(page_offset, std::make_shared<ModelPage>());
  const std::shared_ptr<ModelPage> page = position->second;
  if (is_new) {
    const uint64_t version = kernel_.GetVersion();
    const fuse_read_in arguments{file.handle, page_offset, Buffer::kPageSize};
    const Result<std::string> bytes =
        co_await kernel_.SendRequest(thread_, FUSE_READ, inode.node, EncodeArguments(arguments));
    page->filled.Set();
    if (!bytes) inode.pages.erase(page_offset);
    page->bytes = CO_TRY(bytes);
    if (page_offset + page->bytes.size() < inode.attributes.size &&
        page->bytes.size() < Buffer::kPageSize && inode.version <= version) {
      kernel_.AdvanceVersion(inode);
      inode.attributes.size = page_offset + page->bytes.size();
    }
    page->bytes.resize(Buffer::kPageSize);
  }
  co_await page->filled.Wait();
  co_await kernel_.PreemptThread(thread_);
  if (offset >= inode.attributes.size) co_return "";
  co_return page->bytes.substr(offset - page_offset, inode.attributes.size - offset);
}

// fuse_direct_write_iter.
Task<Result<>> ModelProcess::AppendBytes(Descriptor file, std::string data) {
  ModelInode& inode = *file.inode;
  const Semaphore::Permit lock = co_await inode.lock.Acquire(kExclusive);
  const fuse_write_in arguments{.fh = file.handle,
                                .offset = inode.attributes.size,
                                .size = static_cast<uint32_t>(data.size()),
                                .flags = file.flags | O_APPEND};
  thread_.write_size = {data.size(), 1};
  CO_TRY(co_await SendRequest(FUSE_WRITE, inode, EncodeArguments(arguments), data));
  kernel_.AdvanceVersion(inode);
  inode.attributes.size = std::max<uint64_t>(inode.attributes.size, arguments.offset + data.size());
  inode.has_invalid_size = true;
  co_return {};
}

// A worker of the node walks a path like any process.
Task<> ModelKernel::LookUpPath(std::string path) {
  ModelProcess process(*this, /*uid=*/0);
  path_walker_pids_.insert(process.GetPid());
  const Result<EntryPointer> entry = co_await process.ResolvePath(path.erase(0, 1));
  if (entry)
    std::ignore = co_await RequestAttributes(threads_.at(process.GetPid()), *(*entry)->inode);
}

}  // namespace wutong::fuse
