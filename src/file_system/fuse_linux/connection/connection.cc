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
  RecordReply(unique);
  return error == 0;
}

void Connection::RecordRequest(const SavedRequest& request, uint32_t crash_count) {
  RequestRecord record{.crash_count = crash_count};
  request.bytes.copy(reinterpret_cast<char*>(&record), RequestRecord::kMessageSize);
  if (NeedsReply(record.opcode)) state_.crash_state.requests.StoreRecord(record);
}

Result<DeviceMessage> Connection::ReadRecordedMessage() {
  SharedTable<RequestRecord>& requests = state_.crash_state.requests;
  RequestRecord* const record = requests.PrepareRecord();
  if (record == nullptr) return device_.ReadMessage();
  record->crash_count = 0;
  Result<DeviceMessage> message =
      device_.ReadMessage({reinterpret_cast<char*>(record), RequestRecord::kMessageSize});
  if (message && NeedsReply(record->opcode)) {
    requests.CommitRecord();
  } else {
    record->key = 0;
  }
  return message;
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
      Result<DeviceMessage> message = ReadRecordedMessage();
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
