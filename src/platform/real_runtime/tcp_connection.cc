#include "real_runtime/tcp_connection.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <ranges>

#include "runtime/bulk_work.h"

namespace wutong::real_runtime {
namespace {

// A frame that extends past this is read directly into its own buffer.
constexpr size_t kReadAheadSize = 16 * kKiB;
// Past this size, batching saves little compared with the cost of the bytes.
constexpr size_t kMaxBatchSize = 32 * kKiB;
constexpr size_t kMaxIoVectorCount = 128;
constexpr size_t kMaxWrittenSegmentCount = kMaxIoVectorCount / 2;
// Large frames pass a window before they get here, so only a peer that has stopped reading for
// long reaches this.
constexpr size_t kMaxUnsentSize = 512 * kMiB;

// These two return the number of bytes, or the negated errno.
ssize_t SendSegments(const OwnedDescriptor& socket, const auto& segments, size_t skipped_size) {
  boost::container::static_vector<iovec, kMaxIoVectorCount> vectors;
  for (const auto& segment : segments | std::views::take(kMaxWrittenSegmentCount)) {
    for (std::string_view bytes : {std::string_view(segment.bytes), segment.buffer.GetView()}) {
      const size_t prefix_size = std::min(skipped_size, bytes.size());
      skipped_size -= prefix_size;
      bytes.remove_prefix(prefix_size);
      if (!bytes.empty()) vectors.push_back({const_cast<char*>(bytes.data()), bytes.size()});
    }
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t size = sendmsg(socket.Get(), &message, MSG_NOSIGNAL);
  return size < 0 ? -errno : size;
}

ssize_t ReceiveBytes(const OwnedDescriptor& socket, char* output, size_t max_size) {
  const ssize_t size = recv(socket.Get(), output, max_size, 0);
  return size < 0 ? -errno : size;
}

}  // namespace

TcpConnection::TcpConnection(RealEventLoop& loop, DelayedAckRestorer& ack_restorer,
                             OwnedDescriptor socket, Address peer_address)
    : loop_(loop),
      socket_(std::make_shared<OwnedDescriptor>(std::move(socket))),
      watcher_(loop, socket_->Get()),
      ack_restorer_(ack_restorer),
      restored_socket_(socket_->Get()),
      peer_address_(std::move(peer_address)),
      background_writer_(loop) {}

TcpConnection::~TcpConnection() {
  if (!has_offloaded_write_) WriteSegments();
}

void TcpConnection::Send(const Encoder& header, const Encoder& body) {
  if (send_error_number_ != 0) return;
  if (unsent_size_ >= kMaxUnsentSize) {
    send_error_number_ = ENOBUFS;
    shutdown(socket_->Get(), SHUT_RDWR);  // Fails the pending write, and wakes Receive.
    return;
  }
  const FrameSize size = header.GetSize() + body.GetSize();
  GetOpenSegment().bytes.append(reinterpret_cast<const char*>(&size), sizeof(size));
  for (const Encoder* part : {&header, &body}) {
    part->VisitSegments(
        [this](std::string_view bytes) {
          if (!bytes.empty()) GetOpenSegment().bytes.append(bytes);
        },
        [this](const Buffer& buffer) { GetOpenSegment().buffer = buffer; });
  }
  unsent_size_ += sizeof(size) + size;
  if (unsent_size_ >= kMaxBatchSize) return FlushOutput();
  loop_.ScheduleFlush(*this);
}

TcpConnection::Segment& TcpConnection::GetOpenSegment() {
  if (output_.empty() || !output_.back().buffer.empty() ||
      output_.back().bytes.size() >= kMaxBatchSize) {
    output_.emplace_back().bytes.reserve(256);
  }
  return output_.back();
}

void TcpConnection::FlushOutput() {
  if (!background_writer_.IsEmpty()) return;
  const bool is_offloaded = ShouldOffload(unsent_size_);
  if (is_offloaded || !WriteSegments()) {
    background_writer_.Spawn(WriteInBackground(/*is_socket_full=*/!is_offloaded));
  }
}

Task<> TcpConnection::WriteInBackground(bool is_socket_full) {
  while (unsent_size_ > 0) {
    if (is_socket_full) co_await watcher_.WaitUntilWritable();
    if (ShouldOffload(unsent_size_)) {
      is_socket_full = !co_await OffloadWrite();
    } else {
      is_socket_full = !WriteSegments();
    }
  }
  output_.shrink_to_fit();
}

bool TcpConnection::WriteSegments() {
  while (unsent_size_ > 0) {
    if (!RecordWrite(SendSegments(*socket_, output_, sent_size_))) return false;
  }
  return true;
}

// Send may extend the last segment meanwhile, so the work has copies.
Task<bool> TcpConnection::OffloadWrite() {
  const auto segments = output_ | std::views::take(kMaxWrittenSegmentCount);
  has_offloaded_write_ = true;
  const ssize_t result = co_await RunBulkWork(
      unsent_size_,
      [socket = socket_, copies = std::vector<Segment>(segments.begin(), segments.end()),
       skipped_size = sent_size_] { return SendSegments(*socket, copies, skipped_size); });
  has_offloaded_write_ = false;
  co_return RecordWrite(result);
}

bool TcpConnection::RecordWrite(ssize_t result) {
  if (result == -EAGAIN) return false;
  DropSentBytes(result >= 0 ? result : unsent_size_);
  if (result < 0) {
    if (send_error_number_ == 0) send_error_number_ = static_cast<int>(-result);
    shutdown(socket_->Get(), SHUT_RDWR);  // Wakes Receive, which reports the error.
  }
  return true;
}

void TcpConnection::DropSentBytes(size_t size) {
  unsent_size_ -= size;
  sent_size_ += size;
  for (; !output_.empty(); output_.pop_front()) {
    const size_t segment_size = output_.front().bytes.size() + output_.front().buffer.size();
    if (sent_size_ < segment_size) return;
    sent_size_ -= segment_size;
  }
  output_.clear();  // Moves the next insertion back to the start of the storage.
}

Task<Result<Buffer>> TcpConnection::Receive(size_t max_size) {
  FrameSize size;
  while (input_.size() < sizeof(size)) {
    co_await watcher_.WaitUntilReadable();
    CO_TRY(ReadAhead());
  }
  std::memcpy(&size, TakeInput(sizeof(size)).data(), sizeof(size));
  CO_TRY(ValidateFrameSize(size, max_size));
  if (size <= input_.size()) co_return TakeInput(size);

  Buffer frame = Buffer::Allocate(size);
  size_t position = input_.size();
  std::ranges::copy(TakeInput(position).GetView(), frame.GetMutableData());
  while (true) {
    const auto receive_rest = [socket = socket_, rest = frame.Slice(position, size - position)] {
      return ReceiveBytes(*socket, auto(rest).GetMutableData(), rest.size());
    };
    position += CO_TRY(RecordRead(co_await RunBulkWork(size - position, receive_rest)));
    if (position == size) co_return frame;
    co_await watcher_.WaitUntilReadable();
  }
}

Result<> TcpConnection::ReadAhead() {
  // On the stack, so that an idle connection holds no buffer.
  std::array<char, kReadAheadSize> bytes;
  std::ranges::copy(input_.GetView(), bytes.data());
  const size_t size = TRY(RecordRead(
      ReceiveBytes(*socket_, bytes.data() + input_.size(), bytes.size() - input_.size())));
  input_ = Buffer::CopyFrom({bytes.data(), input_.size() + size});
  return {};
}

Result<size_t> TcpConnection::RecordRead(ssize_t result) {
  if (result > 0) {
    ack_restorer_.RecordReceive(restored_socket_);
    return result;
  }
  if (send_error_number_ != 0) {
    return MakeErrnoError(ErrorCode::kUnavailable, "send", send_error_number_);
  }
  if (result == 0) return MakeError(ErrorCode::kUnavailable, "connection closed by the peer");
  if (result == -EAGAIN) return 0;
  return MakeErrnoError(ErrorCode::kUnavailable, "recv", static_cast<int>(-result));
}

Buffer TcpConnection::TakeInput(size_t size) {
  if (size == input_.size()) return std::move(input_);
  Buffer prefix = input_.Slice(0, size);
  input_ = input_.Slice(size, input_.size() - size);
  return prefix;
}

}  // namespace wutong::real_runtime
