// Plain TCP between the hosts of one run.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "bench/workloads.h"

namespace wutong::bench {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

// Accepts connections at `options.address`, and serves them on its own threads until destruction.
class PeerServer {
 public:
  using Handler = std::function<asio::awaitable<void>(Tcp::socket)>;

  ~PeerServer() { context_.stop(); }
  // A barrier. Returns the endpoint of each host's server. The run's directory must exist.
  Result<std::vector<Tcp::endpoint>> Start(const WorkloadOptions& options, size_t thread_count,
                                           Handler handler);

 private:
  asio::io_context context_;
  std::vector<std::jthread> threads_;
};

// Sends `request` and waits for `response`. Connects to `peer` first if `socket` is not open.
// Throws boost::system::system_error.
void CallPeer(Tcp::socket& socket, const Tcp::endpoint& peer, asio::const_buffer request,
              asio::mutable_buffer response);

}  // namespace wutong::bench
