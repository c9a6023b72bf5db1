#pragma once

#include "fs/restart/saved_files.h"
#include "fuse/handover/crash_state.h"
#include "fuse_linux/connection/saved_mount.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// What the watchdog of a crashed node passes to the node's next process.
struct CrashedMount {
  // Raise it with any change of a saved structure other than an added field.
  static constexpr uint8_t kFormatTag = 1;

  std::string identity;  // CrashOptions::identity.
  SavedMount mount;
  fs::SavedFiles files;
  std::map<uint64_t, uint32_t> crash_counts;  // RequestRecord::crash_count, by `unique`.
};

// The part of the crash state that never changes.
struct CrashSettings {
  uint64_t timeout_ms = 0;
  CrashedMount crashed;  // Without descriptors, and without what the tables have.
};

// A memfd with a CrashMemory, and then the encoded CrashSettings.
struct CrashStateFile {
  static Result<CrashStateFile> Create(const CrashSettings& settings);
  // `descriptor` is that of a file from Create.
  static Result<CrashStateFile> Attach(real_runtime::OwnedDescriptor descriptor);
  Result<CrashSettings> ReadSettings() const;

  real_runtime::OwnedDescriptor descriptor;
  std::shared_ptr<CrashMemory> memory;
};

}  // namespace wutong::fuse
