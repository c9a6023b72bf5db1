#include "real_runtime/tcp_network.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <map>

#include "real_runtime/tcp_connection.h"

namespace wutong::real_runtime {
namespace {

constexpr Duration kKeepaliveIdleTime = 9s;
constexpr Duration kKeepaliveInterval = 2s;
constexpr Duration kAcceptRetryInterval = 1s;

struct SocketAddress {
  sockaddr* Get() { return reinterpret_cast<sockaddr*>(&storage); }

  HostAndPort Format() {
    std::array<char, NI_MAXHOST> host{};
    std::array<char, NI_MAXSERV> port{};
    CHECK(getnameinfo(Get(), size, host.data(), host.size(), port.data(), port.size(),
                      NI_NUMERICHOST | NI_NUMERICSERV) == 0);
    return {host.data(), static_cast<uint16_t>(std::stoi(port.data()))};
  }

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

// Blocks unless `flags` has AI_NUMERICHOST. The result is not empty.
Result<std::vector<SocketAddress>> ResolveAddress(const HostAndPort& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int status =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &entries);
  if (status != 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot resolve {:?}: {}", address.host,
                     gai_strerror(status));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(addresses.back().Get(), entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  // A node with a host name listens on its IPv4 address, as its etcd member does.
  std::ranges::partition(
      addresses, [](const SocketAddress& entry) { return entry.storage.ss_family == AF_INET; });
  return addresses;
}

// Answers with the last addresses of a name, and refreshes them in the background, one name at a
// time. An outage of DNS then delays no connection to a known peer, and occupies one thread.
class NameCache : public std::enable_shared_from_this<NameCache> {
 public:
  Task<Result<std::vector<SocketAddress>>> ResolveName(EventLoop& loop, HostAndPort target) {
    const Address key = FormatAddress(target);
    if (!addresses_.contains(key)) {
      auto addresses = CO_TRY(co_await RunBlocking([target] { return ResolveAddress(target, 0); }));
      addresses_[key] = std::move(addresses);
    } else if (!std::exchange(is_refreshing_, true)) {
      const auto result = std::make_shared<Result<std::vector<SocketAddress>>>();
      loop.Offload([result, target] { *result = ResolveAddress(target, 0); },
                   [result, key, self = shared_from_this()] {
                     self->is_refreshing_ = false;
                     if (*result) self->addresses_[key] = **result;
                   });
    }
    co_return addresses_[key];
  }

 private:
  std::map<Address, std::vector<SocketAddress>> addresses_;
  bool is_refreshing_ = false;
};

// An accepted socket inherits these options from its listener.
Result<OwnedDescriptor> CreateSocket(const SocketAddress& address) {
  struct Option {
    int level;
    int name;
    int value;
  };
  constexpr std::array<Option, 7> kOptions = {{
      {SOL_SOCKET, SO_REUSEADDR, 1},
      {IPPROTO_TCP, TCP_NODELAY, 1},
      {IPPROTO_TCP, TCP_QUICKACK, 0},  // The last packet of a connect carries the first frame.
      {SOL_SOCKET, SO_KEEPALIVE, 1},
      {IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleTime / 1s},
      {IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveInterval / 1s},
      {IPPROTO_TCP, TCP_USER_TIMEOUT, kDeadPeerTimeout / 1ms},
  }};
  OwnedDescriptor descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsValid()) return MakeErrnoError(ErrorCode::kUnavailable, "socket");
  for (const Option& option : kOptions) {
    if (setsockopt(descriptor.Get(), option.level, option.name, &option.value, sizeof(int)) != 0) {
      return MakeErrnoError(ErrorCode::kUnavailable, "setsockopt");
    }
  }
  return descriptor;
}

class TcpListener final : public Listener {
 public:
  TcpListener(RealEventLoop& loop, DelayedAckRestorer& ack_restorer, OwnedDescriptor socket)
      : loop_(loop),
        ack_restorer_(ack_restorer),
        socket_(std::move(socket)),
        watcher_(loop, socket_.Get()) {}

  Task<std::unique_ptr<Connection>> Accept() override {
    while (true) {
      SocketAddress peer;
      OwnedDescriptor accepted(
          accept4(socket_.Get(), peer.Get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (accepted.IsValid()) {
        co_return std::make_unique<TcpConnection>(loop_, ack_restorer_, std::move(accepted),
                                                  FormatAddress(peer.Format()));
      }
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
        // The socket stays readable, so waiting for it would spin.
        Log(LogLevel::kError, "{}", MakeErrnoError(ErrorCode::kIo, "accept").error().message);
        co_await Sleep(kAcceptRetryInterval);
      } else {
        co_await watcher_.WaitUntilReadable();
      }
    }
  }

  uint16_t GetPort() const override {
    SocketAddress address;
    CHECK(getsockname(socket_.Get(), address.Get(), &address.size) == 0);
    return address.Format().port;
  }

 private:
  RealEventLoop& loop_;
  DelayedAckRestorer& ack_restorer_;
  OwnedDescriptor socket_;
  DescriptorWatcher watcher_;
};

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(RealEventLoop& loop) : loop_(loop), ack_restorer_(loop) {}

  Result<std::unique_ptr<Listener>> Listen(const Address& address) override {
    SocketAddress local = TRY(ResolveAddress(TRY(ParseAddress(address)), 0)).front();
    OwnedDescriptor socket = TRY(CreateSocket(local));
    if (bind(socket.Get(), local.Get(), local.size) != 0 || listen(socket.Get(), SOMAXCONN) != 0) {
      const int error_number = errno;
      return MakeErrnoError(ErrorCode::kUnavailable, "cannot listen on " + address, error_number);
    }
    return std::make_unique<TcpListener>(loop_, ack_restorer_, std::move(socket));
  }

  Task<Result<std::unique_ptr<Connection>>> Connect(Address address) override {
    const HostAndPort target = CO_TRY(ParseAddress(address));
    Result<std::vector<SocketAddress>> candidates = ResolveAddress(target, AI_NUMERICHOST);
    if (!candidates) candidates = co_await names_->ResolveName(loop_, target);
    if (!candidates) co_return std::unexpected(candidates.error());
    Error error;
    for (const SocketAddress& candidate : *candidates) {
      auto socket = (co_await RunWithTimeout(ConnectSocket(candidate), kConnectTimeout))
                        .value_or(MakeErrnoError(ErrorCode::kUnavailable, "connect", ETIMEDOUT));
      if (socket)
        co_return std::make_unique<TcpConnection>(loop_, ack_restorer_, *std::move(socket),
                                                  address);
      error = socket.error();
    }
    co_return std::unexpected(error);
  }

 private:
  Task<Result<OwnedDescriptor>> ConnectSocket(SocketAddress peer) {
    OwnedDescriptor socket = CO_TRY(CreateSocket(peer));
    std::optional<DescriptorWatcher> watcher;
    // Repeating connect reports the outcome of the attempt that is in progress.
    while (connect(socket.Get(), peer.Get(), peer.size) != 0) {
      if (errno != EINPROGRESS && errno != EALREADY) {
        co_return MakeErrnoError(ErrorCode::kUnavailable, "connect");
      }
      if (!watcher) watcher.emplace(loop_, socket.Get());
      co_await watcher->WaitUntilWritable();
    }
    co_return socket;
  }

  RealEventLoop& loop_;
  DelayedAckRestorer ack_restorer_;
  const std::shared_ptr<NameCache> names_ = std::make_shared<NameCache>();
};

}  // namespace

std::unique_ptr<Network> CreateTcpNetwork(RealEventLoop& loop) {
  return std::make_unique<TcpNetwork>(loop);
}

}  // namespace wutong::real_runtime
