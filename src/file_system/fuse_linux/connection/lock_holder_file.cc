#include "fuse_linux/connection/lock_holder_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "host/files.h"

namespace wutong::fuse {
namespace {

static_assert(sizeof(LockHolderRecord) == 40);

// Several times the number of locks that a node can hold. The file covers only the slots in use.
constexpr size_t kMaxSlotCount = size_t{1} << 20;
constexpr size_t kMappingSize = kMaxSlotCount * sizeof(LockHolderRecord);
constexpr size_t kSlotsPerExtension = 1024;

}  // namespace

Result<std::unique_ptr<LockHolderFile>> LockHolderFile::Open(const std::filesystem::path& path) {
  real_runtime::OwnedDescriptor descriptor(
      open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status{};
  if (!descriptor || fstat(descriptor.Get(), &status) != 0) {
    return host::MakeSystemError("open", path);
  }
  void* const memory =
      mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.Get(), 0);
  if (memory == MAP_FAILED) return host::MakeSystemError("map", path);

  std::unique_ptr<LockHolderFile> file(new LockHolderFile());
  file->path_ = path;
  file->descriptor_ = std::move(descriptor);
  file->records_ = static_cast<LockHolderRecord*>(memory);
  file->slot_count_ = std::min(status.st_size / sizeof(LockHolderRecord), kMaxSlotCount);
  for (size_t slot = 0; slot < file->slot_count_; ++slot) {
    if (file->records_[slot].inode == 0) file->free_slots_.push_back(slot);
  }
  // Locks then work after the disk has filled. If it is full now, each lock call reports that.
  std::ignore = file->ReserveSlots(1);
  return file;
}

LockHolderFile::~LockHolderFile() { munmap(records_, kMappingSize); }

std::map<size_t, LockHolderRecord> LockHolderFile::ListRecords() const {
  std::map<size_t, LockHolderRecord> records;
  for (size_t slot = 0; slot < slot_count_; ++slot) {
    if (records_[slot].inode != 0) records[slot] = records_[slot];
  }
  return records;
}

Result<> LockHolderFile::ReserveSlots(size_t count) {
  while (free_slots_.size() < count) {
    const size_t new_count = slot_count_ + kSlotsPerExtension;
    const auto size = static_cast<off_t>(new_count * sizeof(LockHolderRecord));
    errno = new_count > kMaxSlotCount ? EFBIG : posix_fallocate(descriptor_.Get(), 0, size);
    if (errno != 0) return host::MakeSystemError("extend", path_);
    while (slot_count_ < new_count) free_slots_.push_back(slot_count_++);
  }
  return {};
}

size_t LockHolderFile::AllocateSlot() {
  CHECK(!free_slots_.empty());
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  return slot;
}

void LockHolderFile::FreeSlot(size_t slot) {
  records_[slot].inode = 0;
  free_slots_.push_back(slot);
}

}  // namespace wutong::fuse
