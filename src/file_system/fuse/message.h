// The messages of the FUSE protocol.
#pragma once

#include <linux/fuse.h>
#include <sys/uio.h>

#include <boost/container/small_vector.hpp>
#include <cstring>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "runtime/event_loop.h"

namespace wutong::fuse {

inline constexpr size_t kMaxTransferSize = kMiB;

template <typename T>
iovec MakeSegment(const T& value) {
  return {const_cast<T*>(&value), sizeof(T)};
}
inline iovec MakeByteSegment(std::string_view bytes) {
  return {const_cast<char*>(bytes.data()), bytes.size()};
}

// Consumes the arguments of a request in order. Does not own them.
class ArgumentReader {
 public:
  explicit ArgumentReader(std::string_view bytes = {}) : bytes_(bytes) {}

  // Fields that an older kernel does not send are zero.
  template <typename T>
  T ReadStruct() {
    T value{};
    const std::string_view bytes = ReadBytes(sizeof(T));
    std::memcpy(&value, bytes.data(), bytes.size());
    return value;
  }
  std::string ReadName() {
    std::string name(ReadBytes(bytes_.find('\0')));
    ReadBytes(1);
    return name;
  }
  std::string_view ReadBytes(size_t size) {
    const std::string_view bytes = bytes_.substr(0, size);
    bytes_.remove_prefix(bytes.size());
    return bytes;
  }

 private:
  std::string_view bytes_;
};

inline bool NeedsReply(uint32_t opcode) {
  return opcode != FUSE_FORGET && opcode != FUSE_BATCH_FORGET && opcode != FUSE_INTERRUPT &&
         opcode != FUSE_NOTIFY_REPLY;
}

// The arguments of most requests fit without an allocation.
using ArgumentBytes = boost::container::small_vector<char, 128>;

// A message from the kernel. It owns its bytes, so it stays valid across later reads.
struct DeviceMessage {
  // The result is valid until this message is moved or destroyed.
  ArgumentReader GetArguments() const {
    return ArgumentReader({argument_bytes.data(), argument_bytes.size()});
  }

  fuse_in_header header{};
  ArgumentBytes argument_bytes;  // Without `write_data`.
  Buffer write_data;             // Of a WRITE.
  // The read began after this. The kernel drops unread requests of killed callers.
  TimePoint read_time;
};

}  // namespace wutong::fuse
