#include "fuse_linux/connection/connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

namespace wutong::fuse {
namespace {

struct RecordingHandlers final : MessageHandlers {
  bool HasCapacity() override { return messages.size() < max_message_count; }
  Task<> WaitForCapacity() override {
    ++capacity_wait_count;
    co_await Sleep(1ms);
  }
  void DispatchMessage(DeviceMessage message) override { messages.push_back(std::move(message)); }
  void RecordConnectionEnd() override { ++end_count; }

  std::vector<DeviceMessage> messages;
  size_t max_message_count = SIZE_MAX;
  int capacity_wait_count = 0;
  int end_count = 0;
};

// A packet socket stands for /dev/fuse: each read returns one whole message.
class ConnectionTest : public testing::Test {
 protected:
  ConnectionTest() {
    std::array<int, 2> fds{};
    CHECK(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, fds.data()) == 0);
    kernel_socket_ = real_runtime::OwnedDescriptor(fds[0]);
    connection_.emplace(loop_, real_runtime::OwnedDescriptor(fds[1]));
  }

  void QueueRequest(uint32_t opcode, uint64_t unique, iovec arguments, std::string_view data = {}) {
    const fuse_in_header header{.opcode = opcode, .unique = unique};
    const std::array segments = {MakeSegment(header), arguments, MakeByteSegment(data)};
    ASSERT_GT(writev(kernel_socket_.Get(), segments.data(), segments.size()), 0);
  }
  void QueueLookup(uint64_t unique, const std::string& name) {
    QueueRequest(FUSE_LOOKUP, unique, MakeByteSegment({name.c_str(), name.size() + 1}));
  }
  bool WaitUntil(const std::function<bool()>& predicate) {
    const TimePoint deadline = loop_.GetTime() + 60s;
    while (!predicate() && loop_.GetTime() < deadline) loop_.RunTask(SleepFor(1ms));
    return predicate();
  }
  bool WaitForMessages(const RecordingHandlers& handlers, size_t message_count) {
    return WaitUntil([&] { return handlers.messages.size() >= message_count; });
  }

  real_runtime::RealEventLoop loop_;
  RecordingHandlers first_handlers_;
  RecordingHandlers second_handlers_;
  real_runtime::OwnedDescriptor kernel_socket_;
  std::optional<Connection> connection_;
};

TEST_F(ConnectionTest, MessageKeepsItsBytesAcrossLaterReads) {
  const std::string long_name(255, 'n');
  const std::string data(10000, 'd');
  connection_->AttachHandlers(first_handlers_);
  QueueLookup(1, "frame.exr");
  QueueLookup(2, long_name);
  QueueRequest(FUSE_WRITE, 3, MakeSegment(fuse_write_in{.fh = 7}), data);
  QueueRequest(FUSE_WRITE, 4, MakeSegment(fuse_write_in{.fh = 8}), std::string(10000, 'x'));
  ASSERT_TRUE(WaitForMessages(first_handlers_, 4));

  const std::vector<DeviceMessage>& messages = first_handlers_.messages;
  EXPECT_EQ(messages[0].GetArguments().ReadName(), "frame.exr");
  EXPECT_EQ(messages[1].GetArguments().ReadName(), long_name);
  EXPECT_EQ(messages[2].GetArguments().ReadStruct<fuse_write_in>().fh, 7);
  EXPECT_EQ(messages[2].write_data.GetView(), data);
  // The arguments hold no second copy of the data.
  EXPECT_EQ(messages[2].argument_bytes.size(), sizeof(fuse_write_in));
}

TEST_F(ConnectionTest, RequestsStayQueuedUntilHandlersAttach) {
  connection_->AttachHandlers(first_handlers_);
  QueueLookup(1, "a");
  ASSERT_TRUE(WaitForMessages(first_handlers_, 1));
  connection_->DetachHandlers();
  QueueLookup(2, "b");
  QueueLookup(3, "c");
  loop_.RunTask(SleepFor(10ms));
  EXPECT_TRUE(connection_->IsConnected());

  connection_->AttachHandlers(second_handlers_);
  ASSERT_TRUE(WaitForMessages(second_handlers_, 2));
  EXPECT_EQ(first_handlers_.messages.size(), 1);
  EXPECT_EQ(second_handlers_.messages[0].header.unique, 2);
  EXPECT_EQ(second_handlers_.messages[1].header.unique, 3);
}

TEST_F(ConnectionTest, AnswersRequestOfDetachedHandlers) {
  connection_->AttachHandlers(first_handlers_);
  QueueLookup(5, "a");
  ASSERT_TRUE(WaitForMessages(first_handlers_, 1));
  connection_->DetachHandlers();

  EXPECT_TRUE(connection_->SendReply(5, ENOTCONN, {}));
  fuse_out_header reply{};
  ASSERT_EQ(read(kernel_socket_.Get(), &reply, sizeof(reply)), sizeof(reply));
  EXPECT_EQ(reply.unique, 5);
  EXPECT_EQ(reply.error, -ENOTCONN);
}

TEST_F(ConnectionTest, ReadsNothingWhileHandlersLackCapacity) {
  first_handlers_.max_message_count = 1;
  connection_->AttachHandlers(first_handlers_);
  QueueLookup(1, "a");
  QueueLookup(2, "b");
  ASSERT_TRUE(WaitUntil([this] { return first_handlers_.capacity_wait_count > 1; }));
  EXPECT_EQ(first_handlers_.messages.size(), 1);

  first_handlers_.max_message_count = SIZE_MAX;
  EXPECT_TRUE(WaitForMessages(first_handlers_, 2));
}

TEST_F(ConnectionTest, ReportsFailedReadAsEndOfConnection) {
  connection_->AttachHandlers(first_handlers_);
  // Closing a socket that has unread data fails the next read of its peer.
  ASSERT_TRUE(connection_->SendReply(1, 0, {}));
  kernel_socket_ = real_runtime::OwnedDescriptor();
  ASSERT_TRUE(WaitUntil([this] { return !connection_->IsConnected(); }));
  EXPECT_EQ(first_handlers_.end_count, 1);
  EXPECT_TRUE(connection_->IsOpen());
}

}  // namespace
}  // namespace wutong::fuse
