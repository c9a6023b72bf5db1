#pragma once

#include "fuse/connection_state.h"
#include "fuse_linux/connection/device.h"
#include "real_runtime/real_event_loop.h"

namespace wutong::fuse {

// Takes the messages of a Connection. No method may attach or detach handlers.
class MessageHandlers {
 public:
  virtual ~MessageHandlers() = default;

  // While this is false, the connection awaits WaitForCapacity instead of reading.
  virtual bool HasCapacity() = 0;
  virtual Task<> WaitForCapacity() = 0;
  virtual void DispatchMessage(DeviceMessage message) = 0;
  // The kernel has ended the connection, after an unmount or an abort.
  virtual void RecordConnectionEnd() = 0;
};

// One FUSE connection: its descriptor, the task that reads from it, and what the kernel has got
// from it. It outlives its handlers. While none are attached, requests stay in the kernel's queue.
class Connection {
 public:
  Connection(real_runtime::RealEventLoop& loop, real_runtime::OwnedDescriptor descriptor)
      : loop_(loop), descriptor_(std::move(descriptor)), device_(descriptor_.Get()) {}

  // Requires an open descriptor, and that no handlers are attached.
  void AttachHandlers(MessageHandlers& handlers);
  // The handlers get no further call. Their requests can still be answered. Idempotent.
  void DetachHandlers() { reader_.reset(); }
  // Returns false if the kernel did not receive the reply.
  bool SendReply(uint64_t unique, int posix_errno, std::span<const iovec> segments);
  // Call after a reply that was written without SendReply.
  void RecordReply(uint64_t unique) { state_.crash_state.requests.EraseRecord(unique); }
  // For a request that the node's previous process has read. See RequestRecord.
  void RecordRequest(const SavedRequest& request, uint32_t crash_count);
  // Requires that no handlers are attached.
  void CloseDescriptor();
  // The same, but the caller must close the result.
  int ReleaseDescriptor() {
    CHECK(!reader_);
    return descriptor_.ReleaseOwnership();
  }

  bool IsOpen() const { return descriptor_.IsValid(); }
  // False after CloseDescriptor, or once a read has shown that the kernel has ended the connection.
  bool IsConnected() const { return IsOpen() && !has_ended_; }
  EventLoop& GetLoop() { return loop_; }
  Device& GetDevice() { return device_; }
  ConnectionState& GetState() { return state_; }

 private:
  Result<DeviceMessage> ReadRecordedMessage();
  Task<> ReadMessages(MessageHandlers& handlers);

  real_runtime::RealEventLoop& loop_;
  real_runtime::OwnedDescriptor descriptor_;
  Device device_;
  ConnectionState state_;
  bool has_ended_ = false;
  std::optional<TaskScope> reader_;  // Set while handlers are attached.
};

}  // namespace wutong::fuse
