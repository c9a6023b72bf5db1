// The framing of the FUSE protocol on /dev/fuse.
#pragma once

#include <future>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/result.h"
#include "fuse/kernel_connection.h"
#include "fuse/message.h"
#include "fuse_linux/connection/saved_mount.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// No inode or alias has an id from this one up. See SentinelFile.
inline constexpr uint64_t kFirstSentinelNode = UINT64_MAX - 3;

SavedRequest SaveRequest(const DeviceMessage& message);
// Its `read_time` is the earliest, because the caller may have been killed since.
DeviceMessage RestoreRequest(const SavedRequest& saved);

// Writes a reply, or with a `unique` of 0 a notification. Returns 0 or an errno.
int WriteMessage(int fd, uint64_t unique, int32_t code, std::span<const iovec> segments);
// Logs such a result, unless it is 0 or means that the connection was aborted.
void ReportReplyError(uint64_t unique, int error);

// Invalidates the attributes of `node`, and unless `offset` is negative, its pages. Only the latter
// can block. Returns false if the kernel does not have the inode.
bool InvalidateInode(int fd, FuseNodeId node, int64_t offset = -1, int64_t size = 0);
// Returns a non-blocking descriptor of the same connection, with its own requests in progress.
Result<real_runtime::OwnedDescriptor> CloneDevice(int fd);
// Needs CAP_DAC_READ_SEARCH. Fails with ESTALE in errno if the kernel does not have the inode.
real_runtime::OwnedDescriptor OpenByNodeId(int mount_fd, FuseNodeId node, uint32_t generation,
                                           int flags);

// Reads the requests of a mounted FUSE connection. Does not own `fd`.
class Device {
 public:
  explicit Device(int fd);

  // Answers the INIT request, and makes the descriptor non-blocking.
  Result<> NegotiateFeatures();
  // Replaces that for a connection of the node's previous process.
  void SetProtocol(const SavedProtocol& protocol);
  const SavedProtocol& GetProtocol() const { return protocol_; }
  // Fails with the errno of read(2): EAGAIN if no request is waiting, ENODEV after an unmount.
  // The kernel writes the first bytes of the message to `prefix`.
  Result<DeviceMessage> ReadMessage(std::span<char> prefix = {});
  // Waits up to 1 ms for a request, and answers it with ENOTCONN.
  // A LOOKUP of one of `interrupted_names` gets EINTR instead.
  void FailNextRequest(const std::set<std::string>& interrupted_names = {});

  // Does the same for `message`.
  void FailRequest(const DeviceMessage& message,
                   const std::set<std::string>& interrupted_names = {}) const;
  // Waits up to 2 s for `scan`, which reads /proc and so can wait for a process that waits for this
  // mount. Meanwhile it fails all requests but lookups, which it returns unanswered.
  std::vector<DeviceMessage> DeferLookupsDuring(const std::future<void>& scan);

  // No request may be read afterwards.
  void FreeBuffer() { buffer_ = Buffer(); }

  int GetDescriptor() const { return fd_; }
  const KernelFeatures& GetFeatures() const { return features_; }

 private:
  Buffer TakeWriteData(size_t size);

  int fd_;
  SavedProtocol protocol_;
  KernelFeatures features_;
  Buffer buffer_;
};

}  // namespace wutong::fuse
