#pragma once

#include "fuse/file_locks/lock_names.h"

namespace wutong::fuse {

// Admits the removal of possible lock names only into the log that has their guarded writes. The
// durable part of a log is a prefix, so those writes need no wait and no record of their own.
class RemovalAdmission final : public fs::CallAdmission {
 public:
  // Extends the admission of `call`, which must have one, until this object is destroyed.
  RemovalAdmission(fs::FileSystem& file_system, LockNames& names, fs::CallStatus& call,
                   LockNames::Removal removal);
  RemovalAdmission(const RemovalAdmission&) = delete;
  ~RemovalAdmission() override { call_.admission = &caller_admission_; }

  // Call before the removal. VerifyCaller repeats it after a fence.
  Task<> AppendGuardedWrites();

  bool IsCurrent() const override { return IsLogCurrent() && caller_admission_.IsCurrent(); }
  Task<Result<>> VerifyCaller() override;

 private:
  bool IsLogCurrent() const {
    return !incarnation_ || *incarnation_ == file_system_.GetIncarnation();
  }

  fs::FileSystem& file_system_;
  LockNames& names_;
  fs::CallStatus& call_;
  fs::CallAdmission& caller_admission_;
  const LockNames::Removal removal_;
  std::optional<Incarnation>
      incarnation_;  // At the start of the appends. Unset if there were none.
};

}  // namespace wutong::fuse
