#include "fuse_linux/connection/connection.h"

#include "real_runtime/descriptor_watcher.h"

namespace wutong::fuse {
namespace {

// Bounds the delay of the loop's other work.
constexpr int kMaxMessagesPerTurn = 32;

}  // namespace

void Connection::AttachHandlers(MessageHandlers& handlers) {
  CHECK(IsOpen() && !reader_);
  reader_.emplace(loop_).Spawn(ReadMessages(handlers));
}

bool Connection::SendReply(uint64_t unique, int posix_errno, std::span<const iovec> segments) {
  const int error = WriteMessage(descriptor_.Get(), unique, -posix_errno, segments);
  ReportReplyError(unique, error);
  return error == 0;
}

void Connection::CloseDescriptor() {
  CHECK(!reader_);
  descriptor_ = real_runtime::OwnedDescriptor();
}

Task<> Connection::ReadMessages(MessageHandlers& handlers) {
  real_runtime::DescriptorWatcher watcher(loop_, descriptor_.Get());
  while (true) {
    co_await watcher.WaitUntilReadable();
    for (int i = 0; i < kMaxMessagesPerTurn; ++i) {
      co_await YieldIfOverdue();
      while (!handlers.HasCapacity()) co_await handlers.WaitForCapacity();
      const TimePoint read_time = loop_.GetTime();
      Result<DeviceMessage> message = device_.ReadMessage();
      if (!message && message.error().posix_errno == EAGAIN) break;
      if (!message) {
        Log(LogLevel::kWarning, "the FUSE connection ended: {}",
            std::strerror(message.error().posix_errno));
        has_ended_ = true;
        handlers.RecordConnectionEnd();
        co_return;
      }
      message->read_time = read_time;
      handlers.DispatchMessage(*std::move(message));
    }
  }
}

}  // namespace wutong::fuse
