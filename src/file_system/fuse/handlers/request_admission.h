#pragma once

#include "fuse/file_locks/former_holders.h"

namespace wutong::fuse {

// Admits the change of one request only while its caller is alive, is no former holder of a file
// lock, and uses no handle that has failed.
class RequestAdmission final : public fs::CallAdmission {
 public:
  // `handle` is the one through which `request` changes a file. Registers itself in the request.
  RequestAdmission(HandlerContext& context, FormerHolders& holders, Request& request,
                   std::optional<fs::HandleId> handle);
  RequestAdmission(const RequestAdmission&) = delete;

  bool IsCurrent() const override;
  Task<Result<>> VerifyCaller() override;
  // Whether VerifyCaller has failed because the caller was killed.
  bool IsCallerKilled() const { return is_caller_killed_; }

 private:
  bool NeedsKillCheck() const;
  bool NeedsHolderCheck() const;
  bool BypassesLostLock() const;
  Result<> CheckHandle() const;

  HandlerContext& context_;
  FormerHolders& holders_;
  Request& request_;
  const std::optional<fs::HandleId> handle_;
  uint64_t checked_loss_count_ = 0;
  bool is_caller_killed_ = false;
};

}  // namespace wutong::fuse
