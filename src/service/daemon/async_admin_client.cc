#include "daemon/async_admin_client.h"

#include <array>

#include "daemon/admin_transport.h"
#include "real_runtime/descriptor_watcher.h"
#include "runtime/combinators.h"

namespace wutong::daemon {
namespace {

constexpr Duration kStallThreshold = 100ms;

// Appends what has arrived to `text`. Returns false at the end of the stream.
bool ReceiveBytes(int descriptor, std::string& text) {
  std::array<char, 65536> chunk;
  while (true) {
    const ssize_t size = recv(descriptor, chunk.data(), chunk.size(), 0);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    text.append(chunk.data(), size);
  }
}

Task<> ReceiveResponse(real_runtime::DescriptorWatcher& watcher, int descriptor,
                       std::string& text) {
  do {
    co_await watcher.WaitUntilReadable();
  } while (ReceiveBytes(descriptor, text));
}

}  // namespace

Task<Result<monitor::Json>> AsyncAdminClient::CallCommand(std::string command,
                                                          monitor::Json arguments) {
  const Semaphore::Permit permit = co_await call_slots_.Acquire();
  Semaphore::Permit recent_permit = co_await recent_call_slots_.Acquire();
  const real_runtime::OwnedDescriptor connection =
      CO_TRY(SendAdminRequest(runtime_directory_, command, std::move(arguments), /*timeout=*/{}));
  EventLoop& loop = co_await GetCurrentLoop();
  real_runtime::DescriptorWatcher watcher(dynamic_cast<real_runtime::RealEventLoop&>(loop),
                                          connection.Get());
  std::string text;
  if (!co_await RunWithTimeout(ReceiveResponse(watcher, connection.Get(), text), kStallThreshold)) {
    recent_permit.reset();
    co_await ReceiveResponse(watcher, connection.Get(), text);
  }
  co_return ParseAdminResponse(runtime_directory_, text, /*timeout=*/{});
}

}  // namespace wutong::daemon
