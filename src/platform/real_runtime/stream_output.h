#pragma once

#include <sys/socket.h>

#include <cerrno>
#include <string>

#include "real_runtime/descriptor_watcher.h"

namespace wutong::real_runtime {

// Sends `bytes` on the stream socket of `watcher`. Also returns if the connection fails.
inline Task<> SendAllBytes(DescriptorWatcher& watcher, int descriptor, std::string bytes) {
  for (std::string_view rest = bytes; !rest.empty();) {
    co_await watcher.WaitUntilWritable();
    const ssize_t size = send(descriptor, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) co_return;
    if (size > 0) rest.remove_prefix(size);
  }
}

}  // namespace wutong::real_runtime
