#include "fuse_linux/connection/keeper_protocol.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include "base/codec.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "host/files.h"

namespace wutong::fuse {
namespace {

using real_runtime::OwnedDescriptor;

// A memfd with the encoded CrashedMount, and then those of SavedMount::ListDescriptors.
using Descriptors = std::array<int, 4>;

// One byte, with Descriptors.
struct DescriptorMessage {
  char byte = 0;
  iovec segment{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Descriptors))> control{};
  msghdr header{.msg_iov = &segment,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

Result<> SendCrashedMount(int connection, const CrashedMount& crashed) {
  const Buffer bytes = EncodeTagged(crashed);
  const OwnedDescriptor file(memfd_create("crashed-mount", MFD_CLOEXEC));
  if (!file || write(file.Get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
    return host::MakeSystemError("save the state of", crashed.mount.mount_point);
  }
  Descriptors descriptors = {file.Get()};
  std::ranges::copy(crashed.mount.ListDescriptors(), descriptors.begin() + 1);
  DescriptorMessage message;
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  *control = {
      .cmsg_len = CMSG_LEN(sizeof(descriptors)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), descriptors.data(), sizeof(descriptors));
  if (sendmsg(connection, &message.header, MSG_NOSIGNAL) == 1) return {};
  return host::MakeSystemError("send the state of", crashed.mount.mount_point);
}

Result<CrashedMount> ReceiveCrashedMount(int connection) {
  DescriptorMessage message;
  const ssize_t size = TEMP_FAILURE_RETRY(recvmsg(connection, &message.header, MSG_CMSG_CLOEXEC));
  const cmsghdr* const control = size == 1 ? CMSG_FIRSTHDR(&message.header) : nullptr;
  if (control == nullptr || control->cmsg_len != CMSG_LEN(sizeof(Descriptors))) {
    return MakeError(ErrorCode::kUnavailable, "the previous watchdog has not sent its state");
  }
  Descriptors descriptors{};
  std::memcpy(descriptors.data(), CMSG_DATA(control), sizeof(descriptors));
  std::vector<OwnedDescriptor> owned(descriptors.begin(), descriptors.end());
  const std::string bytes =
      TRY(host::ReadWholeFile(GetOwnDescriptorPath(owned[0].Get()), SIZE_MAX));
  CrashedMount crashed = TRY(DecodeTagged<CrashedMount>(Buffer::CopyFrom(bytes)));
  crashed.mount.device_fd = owned[1].ReleaseOwnership();
  crashed.mount.watchdog = {.exit_state_fd = owned[2].ReleaseOwnership(),
                            .aborter_pipe_fd = owned[3].ReleaseOwnership()};
  return crashed;
}

}  // namespace wutong::fuse
