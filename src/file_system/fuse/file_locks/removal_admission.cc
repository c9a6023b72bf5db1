#include "fuse/file_locks/removal_admission.h"

#include "base/safety_rules.h"

namespace wutong::fuse {

RemovalAdmission::RemovalAdmission(fs::FileSystem& file_system, LockNames& names,
                                   fs::CallStatus& call, LockNames::Removal removal)
    : file_system_(file_system),
      names_(names),
      call_(call),
      caller_admission_(*std::exchange(call.admission, this)),
      removal_(std::move(removal)) {}

Task<> RemovalAdmission::AppendGuardedWrites() {
  const Incarnation incarnation = file_system_.GetIncarnation();
  const bool has_writes = co_await names_.AppendBeforeRemoval(removal_);
  incarnation_.reset();
  if (has_writes && IsRuleEnabled("removal_follows_guarded_writes")) incarnation_ = incarnation;
}

Task<Result<>> RemovalAdmission::VerifyCaller() {
  if (!IsLogCurrent()) co_await AppendGuardedWrites();
  co_return co_await caller_admission_.VerifyCaller();
}

}  // namespace wutong::fuse
