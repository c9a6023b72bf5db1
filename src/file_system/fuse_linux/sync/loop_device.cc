#include "fuse_linux/sync/loop_device.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>

#include "host/files.h"

namespace wutong::fuse {
namespace {

using real_runtime::OwnedDescriptor;

// A script may rely on a low index, or on one that `losetup --find` has just printed.
constexpr uint32_t kFirstLoopIndex = 1024;
constexpr uint32_t kMaxLoopDeviceCount = 4096;

// Returns a mount of the kernel's device files that is not attached anywhere.
Result<OwnedDescriptor> MountDeviceFiles() {
  const OwnedDescriptor context(fsopen("devtmpfs", FSOPEN_CLOEXEC));
  if (context && fsconfig(context.Get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    if (OwnedDescriptor mount(fsmount(context.Get(), FSMOUNT_CLOEXEC, 0)); mount) return mount;
  }
  return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot mount devtmpfs");
}

}  // namespace

Result<OwnedDescriptor> AttachEmptyLoopDevice() {
  const OwnedDescriptor directory = TRY(MountDeviceFiles());
  const OwnedDescriptor control(openat(directory.Get(), "loop-control", O_RDWR | O_CLOEXEC));
  if (!control) return host::MakeSystemError("open the device", "loop-control");
  const OwnedDescriptor backing_file(memfd_create("wutong-sync", MFD_CLOEXEC));
  if (!backing_file) return real_runtime::MakeErrnoError(ErrorCode::kIo, "memfd_create failed");
  const loop_config configuration{.fd = static_cast<uint32_t>(backing_file.Get()),
                                  .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  for (uint32_t index = kFirstLoopIndex; index < kFirstLoopIndex + kMaxLoopDeviceCount; ++index) {
    const std::string name = fmt::format("loop{}", index);
    if (host::IsPathPresent(fmt::format("/sys/block/{}/loop", name))) continue;
    if (ioctl(control.Get(), LOOP_CTL_ADD, index) < 0 && errno != EEXIST) {
      return host::MakeSystemError("create the device", name);
    }
    OwnedDescriptor device(openat(directory.Get(), name.c_str(), O_RDWR | O_CLOEXEC));
    if (device && ioctl(device.Get(), LOOP_CONFIGURE, &configuration) == 0) return device;
    // Another node is using, adding or detaching it.
    if (errno != EBUSY && errno != ENOENT && errno != ENXIO) {
      return host::MakeSystemError("configure the device", name);
    }
  }
  return MakeError(ErrorCode::kIo, "{} loop devices from loop{} on are in use", kMaxLoopDeviceCount,
                   kFirstLoopIndex);
}

}  // namespace wutong::fuse
