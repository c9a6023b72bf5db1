#include "real_runtime/descriptor_watcher.h"

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>

namespace wutong::real_runtime {

struct DescriptorWatcher::State {
  using Stream =
      boost::asio::posix::basic_stream_descriptor<boost::asio::io_context::executor_type>;
  struct Direction {
    bool is_armed = false;
    Condition ready;
  };

  State(boost::asio::io_context& context, int descriptor) : stream(context, descriptor) {}

  Stream stream;
  std::array<Direction, 2> directions;
};

DescriptorWatcher::DescriptorWatcher(RealEventLoop& loop, int descriptor)
    : state_(std::make_shared<State>(loop.GetIoContext(), descriptor)) {
  state_->stream.non_blocking(true);
}

DescriptorWatcher::~DescriptorWatcher() { state_->stream.release(); }

Condition::Awaiter DescriptorWatcher::StartWait(bool is_write) {
  State::Direction& direction = state_->directions[is_write ? 1 : 0];
  if (!std::exchange(direction.is_armed, true)) {
    state_->stream.async_wait(is_write ? State::Stream::wait_write : State::Stream::wait_read,
                              [state = state_, &direction](boost::system::error_code /*error*/) {
                                direction.is_armed = false;
                                direction.ready.NotifyAll();
                              });
  }
  return direction.ready.Wait();
}

}  // namespace wutong::real_runtime
