#pragma once

#include <boost/container/devector.hpp>
#include <string>

#include "real_runtime/delayed_ack_restorer.h"
#include "real_runtime/descriptor_watcher.h"
#include "real_runtime/posix.h"
#include "runtime/network.h"

namespace wutong::real_runtime {

// Frames on a connected stream socket, each preceded by its size as a FrameSize. The system calls
// of large transfers are bulk work.
class TcpConnection final : public Connection, private BatchedOutput {
 public:
  // `ack_restorer` must outlive this object.
  TcpConnection(RealEventLoop& loop, DelayedAckRestorer& ack_restorer, OwnedDescriptor socket,
                Address peer_address);
  ~TcpConnection() override;

  void Send(const Encoder& header, const Encoder& body) override;
  Task<Result<Buffer>> Receive(size_t max_size) override;
  Address GetPeerAddress() const override { return peer_address_; }

 private:
  // Copied bytes, followed by a large buffer that is sent without a copy.
  struct Segment {
    std::string bytes;
    Buffer buffer;
  };

  Segment& GetOpenSegment();
  void FlushOutput() override;
  // Returns false if the socket is full.
  bool WriteSegments();
  Task<bool> OffloadWrite();
  // `result` is a number of bytes, or a negated errno. Returns false if the socket is full.
  bool RecordWrite(ssize_t result);
  void DropSentBytes(size_t size);
  Task<> WriteInBackground(bool is_socket_full);
  // `result` is as for RecordWrite. Returns 0 if no byte was available.
  Result<size_t> RecordRead(ssize_t result);
  Result<> ReadAhead();
  Buffer TakeInput(size_t size);

  RealEventLoop& loop_;
  std::shared_ptr<const OwnedDescriptor> socket_;  // Shared with bulk work.
  DescriptorWatcher watcher_;
  DelayedAckRestorer& ack_restorer_;
  DelayedAckRestorer::Socket restored_socket_;
  Address peer_address_;
  Buffer input_;
  boost::container::devector<Segment> output_;
  size_t sent_size_ = 0;  // Of the first segment.
  size_t unsent_size_ = 0;
  int send_error_number_ = 0;
  bool has_offloaded_write_ = false;
  TaskScope background_writer_;
};

}  // namespace wutong::real_runtime
