#include "daemon/file_map_storage.h"

#include <map>
#include <mutex>

#include "runtime/combinators.h"

namespace wutong::daemon {
namespace {

class FileMapStorage final : public cluster::MapStorage {
 public:
  explicit FileMapStorage(host::Path directory) : directory_(std::move(directory)) {}

  Task<Result<Buffer>> Load(std::string name) override {
    return RunBlocking([path = directory_ / name]() -> Result<Buffer> {
      return Buffer::CopyFrom(TRY(host::ReadWholeFile(path)));
    });
  }

  Task<Result<>> Save(std::string name, Buffer contents) override {
    return RunBlocking([order = order_, number = ++save_count_, path = directory_ / name,
                        contents = std::move(contents)]() -> Result<> {
      const std::lock_guard lock(order->mutex);
      uint64_t& saved_number = order->saved_numbers[path];
      if (saved_number > number) return {};
      TRY(host::ReplaceFile(path, contents.GetView()));
      saved_number = number;
      return {};
    });
  }

 private:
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
