#include "fuse/handlers/request_admission.h"

namespace wutong::fuse {
namespace {

// Exceeds two intervals of the poll for killed callers, so only a delay of this process reaches it.
constexpr Duration kMaxKillCheckAge = 250ms;

}  // namespace

RequestAdmission::RequestAdmission(HandlerContext& context, FormerHolders& holders,
                                   Request& request, std::optional<fs::HandleId> handle)
    : context_(context), holders_(holders), request_(request), handle_(handle) {
  request.status.admission = this;
}

bool RequestAdmission::IsCurrent() const {
  return !NeedsKillCheck() && !NeedsHolderCheck() && !BypassesLostLock() && CheckHandle();
}

Task<Result<>> RequestAdmission::VerifyCaller() {
  CO_TRY(CheckHandle());
  if (BypassesLostLock()) co_return MakePosixError(EIO);
  const ThreadId thread_id = request_.call->thread_id;
  if (NeedsHolderCheck()) {
    const uint64_t loss_count = holders_.GetLossCount();
    if (co_await holders_.IsFormerHolder(thread_id)) co_return MakePosixError(EIO);
    checked_loss_count_ = loss_count;
  }
  if (NeedsKillCheck()) {
    const TimePoint check_time = context_.loop.GetTime();
    is_caller_killed_ = !(co_await context_.processes.SelectKilledThreads({thread_id})).empty();
    if (is_caller_killed_) co_return MakePosixError(EINTR);
    request_.RecordCallerAlive(check_time);
  }
  co_return {};
}

bool RequestAdmission::NeedsKillCheck() const {
  return context_.loop.GetTime() > request_.alive_time + kMaxKillCheckAge;
}

// To recover, a program may open the locked file again before it closes its old descriptor.
bool RequestAdmission::NeedsHolderCheck() const {
  return holders_.HasLostLocks() && checked_loss_count_ != holders_.GetLossCount() &&
         !holders_.IsKnownUnrelated(request_.call->thread_id) &&
         !(request_.header.opcode == FUSE_OPEN && holders_.HasLostLockOn(request_.inode));
}

// An NFS 3 request names no lock, so a gateway does not use the descriptor that has lost it.
bool RequestAdmission::BypassesLostLock() const {
  if (holders_.NamesFileOfLostLock(request_)) return true;
  return (handle_ || request_.header.opcode == FUSE_SETATTR) &&
         holders_.HasGatewayLostLock(request_.call->thread_id, request_.inode);
}

Result<> RequestAdmission::CheckHandle() const {
  if (!handle_) return {};
  Result<> result = context_.file_system.CheckHandle(*handle_);
  // After ENOSPC, a program can still truncate the file to free its space.
  if (!result && request_.header.opcode == FUSE_SETATTR && GetPosixErrno(result.error()) != EIO) {
    return {};
  }
  return result;
}

}  // namespace wutong::fuse
