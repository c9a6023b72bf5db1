#include "fuse_linux/connection/crash_state_file.h"

#include <sys/mman.h>

#include <climits>

#include "base/codec.h"
#include "host/files.h"

namespace wutong::fuse {

Result<CrashStateFile> CrashStateFile::Create(const CrashSettings& settings) {
  const Buffer bytes = Encode(settings);
  real_runtime::OwnedDescriptor descriptor(memfd_create("crash-state", MFD_CLOEXEC));
  if (!descriptor || pwrite(descriptor.Get(), bytes.data(), bytes.size(), sizeof(CrashMemory)) !=
                         std::ssize(bytes)) {
    return host::MakeSystemError("create", "crash-state");
  }
  return Attach(std::move(descriptor));
}

Result<CrashStateFile> CrashStateFile::Attach(real_runtime::OwnedDescriptor descriptor) {
  void* const address =
      mmap(nullptr, sizeof(CrashMemory), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.Get(), 0);
  if (address == MAP_FAILED) return host::MakeSystemError("map", "crash-state");
  madvise(address, sizeof(CrashMemory), MADV_DONTDUMP);  // A dump would allocate every page.
  const auto unmap_memory = [](CrashMemory* memory) { munmap(memory, sizeof(CrashMemory)); };
  return CrashStateFile{std::move(descriptor), {static_cast<CrashMemory*>(address), unmap_memory}};
}

Result<CrashSettings> CrashStateFile::ReadSettings() const {
  std::string bytes(2UL * PATH_MAX, '\0');
  const ssize_t size = pread(descriptor.Get(), bytes.data(), bytes.size(), sizeof(CrashMemory));
  if (size < 0) return host::MakeSystemError("read", "crash-state");
  return Decode<CrashSettings>(Buffer::CopyFrom(bytes.substr(0, size)));
}

}  // namespace wutong::fuse
