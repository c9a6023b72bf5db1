#include "real_runtime/tcp_connection.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

namespace wutong::real_runtime {
namespace {

// A frame that extends past this is read directly into its own buffer.
constexpr size_t kReadAheadSize = 16 * kKiB;
// Past this size, batching saves little compared with the cost of the bytes.
constexpr size_t kMaxBatchSize = 32 * kKiB;
constexpr size_t kMaxIoVectorCount = 128;

}  // namespace

TcpConnection::TcpConnection(RealEventLoop& loop, OwnedDescriptor socket, Address peer_address)
    : loop_(loop),
      socket_(std::move(socket)),
      watcher_(loop, socket_.Get()),
      peer_address_(std::move(peer_address)),
      blocked_writer_(loop) {}

TcpConnection::~TcpConnection() { WriteSegments(); }

void TcpConnection::Send(const Encoder& header, const Encoder& body) {
  if (send_error_number_ != 0) return;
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
  if (blocked_writer_.IsEmpty() && !WriteSegments()) blocked_writer_.Spawn(WriteWhenWritable());
}

Task<> TcpConnection::WriteWhenWritable() {
  do {
    co_await watcher_.WaitUntilWritable();
  } while (!WriteSegments());
  output_.shrink_to_fit();
}

bool TcpConnection::WriteSegments() {
  while (unsent_size_ > 0) {
    boost::container::static_vector<iovec, kMaxIoVectorCount> vectors;
    size_t skipped_size = sent_size_;
    for (const Segment& segment : output_) {
      if (vectors.size() + 2 > kMaxIoVectorCount) break;
      for (std::string_view bytes : {std::string_view(segment.bytes), segment.buffer.GetView()}) {
        const size_t prefix_size = std::min(skipped_size, bytes.size());
        skipped_size -= prefix_size;
        bytes.remove_prefix(prefix_size);
        if (!bytes.empty()) vectors.push_back({const_cast<char*>(bytes.data()), bytes.size()});
      }
    }
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t size = sendmsg(socket_.Get(), &message, MSG_NOSIGNAL);
    if (size >= 0) {
      DropSentBytes(size);
    } else if (errno == EAGAIN) {
      return false;
    } else {
      send_error_number_ = errno;
      DropSentBytes(unsent_size_);
      shutdown(socket_.Get(), SHUT_RDWR);  // Wakes Receive, which reports the error.
    }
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
    position += CO_TRY(ReadSome(frame.GetMutableData() + position, size - position));
    if (position == size) co_return frame;
    co_await watcher_.WaitUntilReadable();
  }
}

Result<> TcpConnection::ReadAhead() {
  // On the stack, so that an idle connection holds no buffer.
  std::array<char, kReadAheadSize> bytes;
  std::ranges::copy(input_.GetView(), bytes.data());
  const size_t size = TRY(ReadSome(bytes.data() + input_.size(), bytes.size() - input_.size()));
  input_ = Buffer::CopyFrom({bytes.data(), input_.size() + size});
  return {};
}

Result<size_t> TcpConnection::ReadSome(char* output, size_t size) {
  const ssize_t result = recv(socket_.Get(), output, size, 0);
  if (result > 0) return result;
  if (send_error_number_ != 0) {
    return MakeErrnoError(ErrorCode::kUnavailable, "send", send_error_number_);
  }
  if (result == 0) return MakeError(ErrorCode::kUnavailable, "connection closed by the peer");
  if (errno == EAGAIN) return 0;
  return MakeErrnoError(ErrorCode::kUnavailable, "recv");
}

Buffer TcpConnection::TakeInput(size_t size) {
  if (size == input_.size()) return std::move(input_);
  Buffer prefix = input_.Slice(0, size);
  input_ = input_.Slice(size, input_.size() - size);
  return prefix;
}

}  // namespace wutong::real_runtime
