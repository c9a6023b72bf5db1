#include "fuse/handlers/unlink_batch_handler.h"

#include <sys/stat.h>

#include "fuse/file_locks/removal_admission.h"
#include "fuse/file_locks/shared_memory_files.h"
#include "fuse/handlers/metadata_handlers.h"
#include "fuse/unlink_batch.h"

namespace wutong::fuse {
namespace {

constexpr Duration kAuthorizationDuration = 1s;

Result<std::vector<std::string>> ParseNames(ArgumentReader& arguments) {
  std::vector<std::string> names;
  for (std::string name = arguments.ReadName(); !name.empty(); name = arguments.ReadName()) {
    if (names.size() == kMaxUnlinkBatchCount) return MakePosixError(E2BIG);
    names.push_back(std::move(name));
  }
  return names;
}

}  // namespace

Task<Result<>> UnlinkBatchHandler::HandleUnlink(Request& request, LockHolders& holders) {
  const fuse_in_header& caller = request.header;
  const Authorization authorization{caller.nodeid, caller.pid, caller.uid, caller.gid,
                                    context_.loop.GetTime() + kAuthorizationDuration};
  CO_TRY(co_await HandleRemove(context_, request, holders));
  authorizations_.push_front(authorization);
  co_return Result<>{};
}

bool UnlinkBatchHandler::ConsumeAuthorization(const fuse_in_header& caller) {
  const auto latest = std::ranges::find(authorizations_, caller.pid, &Authorization::thread_id);
  return latest != authorizations_.end() && latest->directory == caller.nodeid &&
         latest->uid == caller.uid && latest->gid == caller.gid &&
         context_.loop.GetTime() < std::exchange(latest->deadline, {});
}

Task<Result<>> UnlinkBatchHandler::HandleIoctl(Request& request, LockHolders& holders) {
  if (request.arguments.ReadStruct<fuse_ioctl_in>().cmd != kUnlinkBatchCommand) {
    co_return MakePosixError(ENOTTY);
  }
  const fs::InodeNumber directory = request.inode;
  std::vector<std::string> names = CO_TRY(ParseNames(request.arguments));
  if (!ConsumeAuthorization(request.header)) co_return MakePosixError(EPERM);
  // Only an UNLINK checks that no peer uses the region. The reply's count makes the caller send it.
  std::erase_if(names, SharedMemoryFiles::IsAnyRegionName);
  const fs::Attributes attributes = CO_TRY(co_await context_.file_system.GetAttributes(directory));
  if ((attributes.status.mode & S_ISVTX) != 0) co_return MakePosixError(EPERM);

  RecordKernelCheck(context_, request, request.node, /*holds_inode_lock=*/false);
  co_await ReadCallerPrivileges(context_, request);
  RemovalAdmission admission(context_.file_system, holders.GetNames(), request.status,
                             {.directory = directory, .names = names});
  co_await admission.AppendGuardedWrites();
  // The kernel applies none of these unlinks, so it must not use their names meanwhile.
  CachePolicy& policy = context_.policy;
  std::vector<std::shared_ptr<void>> suspensions;
  const auto revoke_directory = [&] {
    for (const FuseNodeId node : policy.nodes.ListNodes(directory)) {
      suspensions.push_back(policy.entries.SuspendGrants(node));
      context_.cache.InvalidateAttributes(node);
      context_.cache.ExpireSuspectEntries(policy.entries.SuspectEntriesIn(
          node, /*includes_present_names=*/true, context_.loop.GetTime()));
    }
  };
  revoke_directory();
  fuse_ioctl_out reply{};
  for (const Result<fs::InodeNumber>& inode :
       co_await context_.file_system.UnlinkNames(directory, std::move(names), &request.status)) {
    if (!inode) continue;
    ++reply.result;
    context_.cache.InvalidateAttributes(FuseNodeId{*inode});
    context_.cache.RevokeName(FuseNodeId{*inode});
  }
  revoke_directory();
  request.SendReply(reply);
  co_return Result<>{};
}

}  // namespace wutong::fuse
