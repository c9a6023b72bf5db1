#include "fuse_linux/connection/device.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <boost/container/small_vector.hpp>
#include <cerrno>

#include "base/safety_rules.h"

namespace wutong::fuse {
namespace {

// Requests are read at this offset, so that the data of a WRITE starts at a page boundary.
constexpr size_t kMessageOffset =
    Buffer::kPageSize - sizeof(fuse_in_header) - sizeof(fuse_write_in);
constexpr size_t kBufferSize = Buffer::kPageSize + kMaxTransferSize;
// Less data is copied, because a slice would keep the whole buffer allocated.
constexpr size_t kMinZeroCopySize = kMaxTransferSize / 4 * 3;

// Newer than Debian 12's <linux/fuse.h>.
constexpr uint64_t kDirectIoAllowMmap = uint64_t{1} << 36;
constexpr uint64_t kHasSyncfs = uint64_t{1} << 44;

// Linux 5.15 offers all of these. With FUSE_ATOMIC_O_TRUNC or FUSE_ASYNC_DIO, the kernel would
// truncate and write without its inode lock, and send writes for which no thread waits.
constexpr uint64_t kRequiredFlags = FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_DONT_MASK |
                                    FUSE_AUTO_INVAL_DATA | FUSE_PARALLEL_DIROPS | FUSE_POSIX_ACL |
                                    FUSE_MAX_PAGES | FUSE_CACHE_SYMLINKS | FUSE_HANDLE_KILLPRIV_V2 |
                                    FUSE_SETXATTR_EXT | FUSE_POSIX_LOCKS | FUSE_FLOCK_LOCKS |
                                    FUSE_EXPORT_SUPPORT;
constexpr uint64_t kOptionalFlags = FUSE_INIT_EXT | kDirectIoAllowMmap | kHasSyncfs;
// Beyond this limit the kernel would hold back RELEASE requests, which end file locks.
constexpr uint16_t kMaxBackgroundRequestCount = UINT16_MAX;
// The number of background requests at which the kernel stops reading ahead.
constexpr uint16_t kCongestionThreshold = 192;

}  // namespace

SavedRequest SaveRequest(const DeviceMessage& message) {
  std::string bytes(reinterpret_cast<const char*>(&message.header), sizeof(message.header));
  bytes.append(message.argument_bytes.data(), message.argument_bytes.size());
  return {std::move(bytes), message.write_data};
}

DeviceMessage RestoreRequest(const SavedRequest& saved) {
  ArgumentReader reader(saved.bytes);
  const auto header = reader.ReadStruct<fuse_in_header>();
  const std::string_view arguments = reader.ReadBytes(saved.bytes.size());
  return {header, ArgumentBytes(arguments.begin(), arguments.end()),
          Buffer::CopyFrom(saved.write_data.GetView())};
}

int WriteMessage(int fd, uint64_t unique, int32_t code, std::span<const iovec> segments) {
  fuse_out_header header{.len = sizeof(header), .error = code, .unique = unique};
  boost::container::small_vector<iovec, 8> message{MakeSegment(header)};
  for (const iovec& segment : segments) {
    header.len += segment.iov_len;
    message.push_back(segment);
  }
  return writev(fd, message.data(), static_cast<int>(message.size())) < 0 ? errno : 0;
}

void ReportReplyError(uint64_t unique, int error) {
  if (error != 0 && error != ENOENT && error != ENODEV) {
    Log(LogLevel::kError, "FUSE reply failed: unique={}: {}", unique, std::strerror(error));
  }
}

bool InvalidateInode(int fd, FuseNodeId node, int64_t offset, int64_t size) {
  const fuse_notify_inval_inode_out message{
      .ino = std::to_underlying(node), .off = offset, .len = size};
  return WriteMessage(fd, 0, FUSE_NOTIFY_INVAL_INODE, {{MakeSegment(message)}}) != ENOENT;
}

Result<real_runtime::OwnedDescriptor> CloneDevice(int fd) {
  real_runtime::OwnedDescriptor clone(open("/dev/fuse", O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!clone || ioctl(clone.Get(), FUSE_DEV_IOC_CLONE, &fd) != 0) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot clone the /dev/fuse descriptor");
  }
  return clone;
}

real_runtime::OwnedDescriptor OpenByNodeId(int mount_fd, FuseNodeId node, uint32_t generation,
                                           int flags) {
  constexpr int kFuseHandleType = 0x81;
  const uint64_t id = std::to_underlying(node);
  // A struct file_handle with the two halves of the node id, and the generation.
  std::array<uint32_t, 5> handle = {3 * sizeof(uint32_t), kFuseHandleType,
                                    static_cast<uint32_t>(id >> 32), static_cast<uint32_t>(id),
                                    generation};
  return real_runtime::OwnedDescriptor(open_by_handle_at(
      mount_fd, reinterpret_cast<file_handle*>(handle.data()), flags | O_CLOEXEC));
}

Device::Device(int fd) : fd_(fd), buffer_(Buffer::AllocateAligned(kBufferSize)) {}

Result<> Device::NegotiateFeatures() {
  Result<DeviceMessage> message = ReadMessage();
  if (!message || message->header.opcode != FUSE_INIT) {
    return MakeError(ErrorCode::kIo, "the kernel did not send FUSE_INIT");
  }
  const auto offer = message->GetArguments().ReadStruct<fuse_init_in>();
  const uint64_t offered_flags = offer.flags | (uint64_t{offer.flags2} << 32);
  if (offer.major != FUSE_KERNEL_VERSION || (offered_flags & kRequiredFlags) != kRequiredFlags) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "FUSE protocol {}.{} lacks the features {:#x}; use Linux 5.15 or later",
                     offer.major, offer.minor, kRequiredFlags & ~offered_flags);
  }
  const uint64_t flags = offered_flags & (kRequiredFlags | kOptionalFlags);
  const fuse_init_out reply{.major = FUSE_KERNEL_VERSION,
                            .minor = FUSE_KERNEL_MINOR_VERSION,
                            .max_readahead = offer.max_readahead,
                            .flags = static_cast<uint32_t>(flags),
                            .max_background = kMaxBackgroundRequestCount,
                            .congestion_threshold = kCongestionThreshold,
                            .max_write = kMaxTransferSize,
                            .time_gran = 1,
                            .max_pages = kMaxTransferSize / Buffer::kPageSize,
                            .flags2 = static_cast<uint32_t>(flags >> 32)};
  if (const int error = WriteMessage(fd_, message->header.unique, 0, {{MakeSegment(reply)}})) {
    return MakeError(ErrorCode::kIo, "the reply to FUSE_INIT failed: {}", std::strerror(error));
  }
  CHECK(fcntl(fd_, F_SETFL, O_NONBLOCK) == 0);
  SetProtocol({offer.minor, offered_flags, flags});
  return {};
}

void Device::SetProtocol(const SavedProtocol& protocol) {
  protocol_ = protocol;
  const auto [minor_version, offered_flags, flags] = protocol;
  constexpr uint32_t kStableNamesVersion = 42;    // Of Linux 6.14.
  constexpr uint32_t kFuseblkSyncfsVersion = 45;  // Of Linux 6.18.
  features_ = {.supports_entry_expiry = (offered_flags & FUSE_HAS_EXPIRE_ONLY) != 0,
               .supports_direct_mappings =
                   (flags & kDirectIoAllowMmap) != 0 && IsRuleEnabled("direct_mappings"),
               .reads_lookup_names_late = minor_version < kStableNamesVersion,
               .sends_syncfs = (flags & kHasSyncfs) != 0,
               .sends_fuseblk_syncfs = minor_version >= kFuseblkSyncfsVersion};
}

Result<DeviceMessage> Device::ReadMessage(std::span<char> prefix) {
  char* const start = buffer_.GetMutableData() + kMessageOffset;
  const std::array<iovec, 2> segments = {
      {{prefix.data(), prefix.size()},
       {start + prefix.size(), kBufferSize - kMessageOffset - prefix.size()}}};
  ssize_t size = 0;
  // ENOENT: the request was withdrawn during the read.
  do {
    size = readv(fd_, segments.data(), segments.size());
  } while (size < 0 && (errno == EINTR || errno == ENOENT));
  if (size < 0) return MakePosixError(errno);
  std::copy_n(prefix.data(), std::min<size_t>(prefix.size(), size), start);
  ArgumentReader reader({start, static_cast<size_t>(size)});
  const auto header = reader.ReadStruct<fuse_in_header>();
  const bool is_write = header.opcode == FUSE_WRITE;
  const std::string_view arguments = reader.ReadBytes(is_write ? sizeof(fuse_write_in) : size);
  return DeviceMessage{
      header, ArgumentBytes(arguments.begin(), arguments.end()),
      is_write ? TakeWriteData(size + kMessageOffset - Buffer::kPageSize) : Buffer()};
}

void Device::FailNextRequest(const std::set<std::string>& interrupted_names) {
  pollfd device{.fd = fd_, .events = POLLIN};
  poll(&device, 1, /*timeout=*/1);
  if (const Result<DeviceMessage> message = ReadMessage()) FailRequest(*message, interrupted_names);
}

void Device::FailRequest(const DeviceMessage& message,
                         const std::set<std::string>& interrupted_names) const {
  const bool is_interrupted = message.header.opcode == FUSE_LOOKUP &&
                              interrupted_names.contains(message.GetArguments().ReadName());
  WriteMessage(fd_, message.header.unique, is_interrupted ? -EINTR : -ENOTCONN, {});
}

std::vector<DeviceMessage> Device::DeferLookupsDuring(const std::future<void>& scan) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 2s;
  std::vector<DeviceMessage> lookups;
  for (Duration interval = 1ms; scan.wait_for(interval) != std::future_status::ready &&
                                std::chrono::steady_clock::now() < deadline;) {
    Result<DeviceMessage> message = ReadMessage();
    interval = message ? 0ms : 1ms;
    if (message && message->header.opcode == FUSE_LOOKUP) {
      lookups.push_back(*std::move(message));
    } else if (message) {
      FailRequest(*message);
    }
  }
  return lookups;
}

Buffer Device::TakeWriteData(size_t size) {
  Buffer data = buffer_.Slice(Buffer::kPageSize, size);
  if (size < kMinZeroCopySize) return Buffer::CopyFrom(data.GetView());
  buffer_ = Buffer::AllocateAligned(kBufferSize);
  return data;
}

}  // namespace wutong::fuse
