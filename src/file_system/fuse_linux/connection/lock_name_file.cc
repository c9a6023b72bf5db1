#include "fuse_linux/connection/lock_name_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "host/files.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

static_assert(sizeof(LockNameRecord) == 24 && offsetof(LockNameMemory, names) == 8);

Result<std::shared_ptr<LockNameMemory>> MapLockNameFile(const std::filesystem::path& path) {
  constexpr size_t kSize = sizeof(LockNameMemory);
  const real_runtime::OwnedDescriptor descriptor(
      open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!descriptor) return host::MakeSystemError("open", path);
  // A store into a hole of a full file system would raise SIGBUS.
  errno = posix_fallocate(descriptor.Get(), 0, kSize);
  if (errno != 0) return host::MakeSystemError("extend", path);
  void* const address =
      mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.Get(), 0);
  if (address == MAP_FAILED) return host::MakeSystemError("map", path);
  return std::shared_ptr<LockNameMemory>(static_cast<LockNameMemory*>(address),
                                         [](LockNameMemory* memory) { munmap(memory, kSize); });
}

}  // namespace wutong::fuse
