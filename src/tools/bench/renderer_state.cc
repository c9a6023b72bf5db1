#include "bench/renderer_state.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <condition_variable>
#include <cstring>

#include "base/buffer.h"

namespace wutong::bench {
namespace {

constexpr size_t kThreadCount = 256;
constexpr size_t kDescriptorCount = 5000;
constexpr size_t kMappedSize = kMiB;

void WaitForStop(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait(lock, stop, [] { return false; });
}

std::unexpected<Error> MakeCallError(std::string_view operation, const std::string& path) {
  return MakeError(ErrorCode::kIo, "{} {:?}: {}", operation, path,
                   std::generic_category().message(errno));
}

}  // namespace

Result<std::unique_ptr<RendererState>> RendererState::Create(
    const std::vector<std::string>& directories, size_t host_index) {
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  std::unique_ptr<RendererState> state(new RendererState());
  for (const std::string& directory : directories) {
    const std::string path =
        fmt::format("{}/cache.{}.{}", directory, host_index, state->paths_.size());
    const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_EXCL, 0644);
    if (descriptor < 0) return MakeCallError("create", path);
    state->paths_.push_back(path);
    state->descriptors_.push_back(descriptor);
    if (ftruncate(descriptor, kMappedSize) != 0) return MakeCallError("ftruncate", path);
    void* const mapping =
        mmap(nullptr, kMappedSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) return MakeCallError("mmap", path);
    state->mappings_.push_back(std::memset(mapping, 1, kMappedSize));
  }
  while (state->descriptors_.size() < kDescriptorCount) {
    const int descriptor = open("/dev/null", O_RDONLY);
    if (descriptor < 0) return MakeCallError("open", "/dev/null");
    state->descriptors_.push_back(descriptor);
  }
  while (state->threads_.size() < kThreadCount) state->threads_.emplace_back(WaitForStop);
  return state;
}

RendererState::~RendererState() {
  for (void* const mapping : mappings_) munmap(mapping, kMappedSize);
  for (const int descriptor : descriptors_) close(descriptor);
  for (const std::string& path : paths_) unlink(path.c_str());
}

}  // namespace wutong::bench
