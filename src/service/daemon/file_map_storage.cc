#include "daemon/file_map_storage.h"

#include <fcntl.h>

#include <map>
#include <mutex>

#include "runtime/combinators.h"

namespace wutong::daemon {
namespace {

Result<> ReplaceContents(const host::Path& path, std::string_view contents) {
  return host::ReplaceFile(path, contents);
}

Result<> OverwriteContents(const host::Path& path, std::string_view contents) {
  const real_runtime::OwnedDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file && errno != ENOENT) return host::MakeSystemError("open", path);
  if (!file) {
    TRY(ReplaceContents(path, contents));
    return OverwriteContents(path, contents);
  }
  // A map doubles when its groups are degraded. On a full disk, the earlier reserve may suffice.
  std::ignore = fallocate(file.Get(), FALLOC_FL_KEEP_SIZE, 0, (4 * contents.size()) + kMiB);
  for (size_t offset = 0; offset < contents.size();) {
    const ssize_t size = pwrite(file.Get(), &contents[offset], contents.size() - offset, offset);
    if (size < 0) return host::MakeSystemError("write", path);
    offset += size;
  }
  if (fdatasync(file.Get()) != 0) return host::MakeSystemError("synchronize", path);
  return {};
}

class FileMapStorage final : public cluster::MapStorage {
 public:
  explicit FileMapStorage(host::Path directory) : directory_(std::move(directory)) {}

  Task<Result<Buffer>> Load(std::string name) override {
    return RunBlocking([path = directory_ / name]() -> Result<Buffer> {
      return Buffer::CopyFrom(TRY(host::ReadWholeFile(path)));
    });
  }

  Task<Result<>> Save(std::string name, Buffer contents) override {
    return WriteInOrder(name, std::move(contents), ReplaceContents);
  }

  Task<Result<>> Overwrite(std::string name, Buffer contents) override {
    return WriteInOrder(name, std::move(contents), OverwriteContents);
  }

 private:
  Task<Result<>> WriteInOrder(const std::string& name, Buffer contents,
                              Result<> (*write_file)(const host::Path&, std::string_view)) {
    return RunBlocking([write_file, order = order_, number = ++save_count_,
                        path = directory_ / name, contents = std::move(contents)]() -> Result<> {
      const std::lock_guard lock(order->mutex);
      uint64_t& saved_number = order->saved_numbers[path];
      if (saved_number > number) return {};
      TRY(write_file(path, contents.GetView()));
      saved_number = number;
      return {};
    });
  }

  // A cancelled save keeps running on its thread, and must not overwrite a later one.
  struct SaveOrder {
    std::mutex mutex;
    std::map<host::Path, uint64_t> saved_numbers;
  };

  host::Path directory_;
  uint64_t save_count_ = 0;
  std::shared_ptr<SaveOrder> order_ = std::make_shared<SaveOrder>();
};

}  // namespace

std::unique_ptr<cluster::MapStorage> CreateFileMapStorage(host::Path directory) {
  return std::make_unique<FileMapStorage>(std::move(directory));
}

}  // namespace wutong::daemon
