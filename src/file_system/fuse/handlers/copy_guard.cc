#include "fuse/handlers/copy_guard.h"

#include "fuse/handlers/handle_table.h"

namespace wutong::fuse {
namespace {

// An NFS client's copy after a failed rename has begun by then.
constexpr Duration kTargetTimeout = 4s;
// The copy of a directory reaches its files by then.
constexpr Duration kFailureLifetime = 1h;

// An append replaces no contents, and a program can open its own log at any time.
bool OpensForOverwrite(const Request& request) {
  if (request.header.opcode != FUSE_OPEN && request.header.opcode != FUSE_CREATE) return false;
  static_assert(offsetof(fuse_open_in, flags) == offsetof(fuse_create_in, flags));
  const auto flags = auto(request.arguments).ReadStruct<uint32_t>();
  return IsWritable(flags) && (flags & O_APPEND) == 0;
}

// Returns 0 unless `request` reads or releases a handle. dd(1) closes a duplicate of its source.
fs::HandleId FindUsedHandle(const Request& request) {
  const uint32_t opcode = request.header.opcode;
  if (opcode != FUSE_READ && opcode != FUSE_RELEASE) return 0;
  return auto(request.arguments).ReadStruct<uint64_t>();  // Both have `fh` first.
}

}  // namespace

Task<> CopyGuard::AddSource(const Request& request, fs::HandleId handle) {
  if (IsOfGateway(request)) co_return;
  const ThreadId thread_id = request.call->thread_id;
  const auto failure = failure_deadlines_.find(thread_id);
  const bool includes_other_threads =
      failure == failure_deadlines_.end() || failure->second <= context_.loop.GetTime();
  const std::optional<uint64_t> count =
      co_await context_.processes.CountReadCalls(thread_id, includes_other_threads);
  if (count && !request.status.is_abandoned) {
    sources_[thread_id] = {handle, request.inode, *count, includes_other_threads};
  }
}

Task<> CopyGuard::RecordFailure(const Request& request) {
  const uint32_t opcode = request.header.opcode;
  const bool adds_name = opcode == FUSE_RENAME || opcode == FUSE_RENAME2 || opcode == FUSE_LINK;
  if (!adds_name) co_return;
  const TimePoint now = context_.loop.GetTime();
  std::erase_if(failure_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  failure_deadlines_[request.call->thread_id] = now + kFailureLifetime;
  if (request.changed_keys.empty() || !IsOfGateway(request)) co_return;
  const EntryKey& key = request.changed_keys.back();
  const fs::InodeNumber directory = context_.policy.nodes.ResolveNode(key.parent);
  const Result<fs::Entry> entry = co_await context_.file_system.Lookup(directory, key.name);
  targets_.push_back({directory, key.name, entry ? entry->attributes.inode : 0,
                      context_.loop.ComputeDeadline(kTargetTimeout)});
}

Task<Result<>> CopyGuard::CheckRequest(const Request& request) {
  while (!targets_.empty() && targets_.front().deadline <= context_.loop.GetTime()) {
    targets_.pop_front();
  }
  if (OpensGatewayTarget(request)) co_return MakePosixError(EIO);
  if (const fs::HandleId handle = FindUsedHandle(request)) RemoveSource(handle);

  const ThreadId thread_id = request.call->thread_id;
  auto found = sources_.find(thread_id);
  if (found == sources_.end()) co_return {};
  const Source source = found->second;
  // "cp -f" removes a target that it cannot open. The source itself may be repaired or rewritten.
  const bool changes_target = request.header.opcode == FUSE_UNLINK
                                  ? source.has_refused_target
                                  : OpensForOverwrite(request) && request.inode != source.inode;
  if (!changes_target) co_return {};
  if (co_await context_.processes.CountReadCalls(thread_id, source.includes_other_threads) !=
      source.read_call_count) {
    RemoveSource(source.handle);
    co_return {};
  }
  found = sources_.find(thread_id);
  if (found == sources_.end()) co_return {};
  found->second.has_refused_target = true;
  Log(LogLevel::kError,
      "copy refused: path={:?} has lost writes; 'wutong interrupted' lists the file: delete or "
      "rewrite it, or accept its contents with --release",
      context_.file_system.DescribePath(source.inode));
  co_return MakePosixError(EIO);
}

bool CopyGuard::IsOfGateway(const Request& request) const {
  return context_.processes.IsGateway(context_.processes.FindProcessId(request.call->thread_id));
}

bool CopyGuard::OpensGatewayTarget(const Request& request) const {
  const uint32_t opcode = request.header.opcode;
  if (targets_.empty() || (opcode != FUSE_MKDIR && !OpensForOverwrite(request))) return false;
  ArgumentReader arguments = request.arguments;
  if (opcode == FUSE_MKDIR) arguments.ReadStruct<fuse_mkdir_in>();
  if (opcode == FUSE_CREATE) arguments.ReadStruct<fuse_create_in>();
  const std::string name = opcode == FUSE_OPEN ? std::string() : arguments.ReadName();
  const auto is_opened = [&](const Target& target) {
    return opcode == FUSE_OPEN ? target.inode == request.inode
                               : target.directory == request.inode && target.name == name;
  };
  return std::ranges::any_of(targets_, is_opened) && IsOfGateway(request);
}

void CopyGuard::RemoveSource(fs::HandleId handle) {
  std::erase_if(sources_, [handle](const auto& item) { return item.second.handle == handle; });
}

}  // namespace wutong::fuse
