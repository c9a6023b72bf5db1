#include "etcd/handshake_limiter.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <tuple>
#include <vector>

namespace wutong::etcd {
namespace {

constexpr std::chrono::seconds kHandshakeTimeout{5};
constexpr size_t kMaxPendingCount = 2048;
// etcd's side of a handshake has its certificate and the name of each controller's authority.
constexpr uint64_t kMaxHandshakeBytes = 16384;

// Returns 0 for an invalid descriptor.
ino_t GetInodeNumber(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 ? status.st_ino : 0;
}

// Returns nullopt unless `socket` is a TCP connection with the local port `port`.
std::optional<uint64_t> CountWrittenBytes(int socket, uint16_t port) {
  sockaddr_in6 address{};  // A sockaddr_in has its port at the same offset.
  socklen_t address_size = sizeof(address);
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  int queued_bytes = 0;
  if (getsockname(socket, reinterpret_cast<sockaddr*>(&address), &address_size) != 0 ||
      ntohs(address.sin6_port) != port ||
      getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &info_size) != 0 ||
      ioctl(socket, SIOCOUTQ, &queued_bytes) != 0) {  // Fails for the listening socket.
    return std::nullopt;
  }
  return info.tcpi_bytes_acked + queued_bytes;
}

}  // namespace

HandshakeLimiter::HandshakeLimiter(pid_t pid, uint16_t port)
    : pid_(pid), port_(port), process_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

real_runtime::OwnedDescriptor HandshakeLimiter::DuplicateDescriptor(int descriptor) const {
  return real_runtime::OwnedDescriptor(
      static_cast<int>(syscall(SYS_pidfd_getfd, process_.Get(), descriptor, 0)));
}

void HandshakeLimiter::CloseStalledConnections() {
  const auto now = std::chrono::steady_clock::now();
  const std::map<ino_t, Progress> previous_sockets = std::exchange(pending_sockets_, {});
  std::vector<std::tuple<uint64_t, ino_t, int>> candidates;  // With the bytes and the descriptor.
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid_), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const int descriptor = std::stoi(entry->path().filename());
    const real_runtime::OwnedDescriptor socket = DuplicateDescriptor(descriptor);
    const std::optional<uint64_t> written_bytes = CountWrittenBytes(socket.Get(), port_);
    if (!written_bytes || *written_bytes > kMaxHandshakeBytes) continue;
    const ino_t inode = GetInodeNumber(socket.Get());
    Progress progress{*written_bytes, now};
    if (const auto previous = previous_sockets.find(inode);
        previous != previous_sockets.end() && previous->second.written_bytes >= *written_bytes) {
      progress = previous->second;
    }
    if (now - progress.write_time >= kHandshakeTimeout) {
      shutdown(socket.Get(), SHUT_RDWR);
      continue;
    }
    pending_sockets_[inode] = progress;
    candidates.emplace_back(*written_bytes, inode, descriptor);
  }
  std::ranges::sort(candidates);
  candidates.resize(candidates.size() - std::min(candidates.size(), kMaxPendingCount));
  for (const auto& [written_bytes, inode, descriptor] : candidates) {
    const real_runtime::OwnedDescriptor socket = DuplicateDescriptor(descriptor);
    if (GetInodeNumber(socket.Get()) == inode) shutdown(socket.Get(), SHUT_RDWR);
  }
}

}  // namespace wutong::etcd
