#include "bench/peer_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "bench/host_exchange.h"

namespace wutong::bench {
namespace {

asio::awaitable<void> AcceptConnections(Tcp::acceptor acceptor, PeerServer::Handler handler) {
  while (true) {
    Tcp::socket socket = co_await acceptor.async_accept(asio::use_awaitable);
    socket.set_option(Tcp::no_delay(true));
    asio::co_spawn(acceptor.get_executor(), handler(std::move(socket)), asio::detached);
  }
}

Result<std::vector<Tcp::endpoint>> ExchangeEndpoints(const WorkloadOptions& options,
                                                     const Tcp::endpoint& own) {
  HostRecord record;
  record.WriteValue((uint64_t{own.address().to_v4().to_uint()} << 16) | own.port());
  const auto concatenate = [](std::vector<HostRecord> records) {
    HostRecord all;
    for (HostRecord& host : records) all.WriteValue(host.ReadValue());
    return all;
  };
  const HostRecord all = TRY(CombineRecords(options, "endpoints", record, concatenate));
  std::vector<Tcp::endpoint> endpoints;
  for (const uint64_t value : all.GetValues()) {
    endpoints.emplace_back(asio::ip::address_v4(value >> 16), static_cast<uint16_t>(value));
  }
  return endpoints;
}

Result<Tcp::acceptor> ListenOnAddress(asio::io_context& context, const std::string& address) {
  const size_t colon_index = address.find(':');
  const std::string port = colon_index == std::string::npos ? "0" : address.substr(colon_index + 1);
  try {
    const auto flags = Tcp::resolver::numeric_host | Tcp::resolver::numeric_service;
    const auto endpoints =
        Tcp::resolver(context).resolve(Tcp::v4(), address.substr(0, colon_index), port, flags);
    return Tcp::acceptor(context, endpoints.begin()->endpoint());
  } catch (const boost::system::system_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot listen on --address {:?}: {}", address,
                     error.code().message());
  }
}

}  // namespace

Result<std::vector<Tcp::endpoint>> PeerServer::Start(const WorkloadOptions& options,
                                                     size_t thread_count, Handler handler) {
  Tcp::acceptor acceptor = TRY(ListenOnAddress(context_, options.address));
  const Tcp::endpoint endpoint = acceptor.local_endpoint();
  asio::co_spawn(context_, AcceptConnections(std::move(acceptor), std::move(handler)),
                 asio::detached);
  while (threads_.size() < thread_count) threads_.emplace_back([this] { context_.run(); });
  return ExchangeEndpoints(options, endpoint);
}

void CallPeer(Tcp::socket& socket, const Tcp::endpoint& peer, asio::const_buffer request,
              asio::mutable_buffer response) {
  if (!socket.is_open()) {
    socket.connect(peer);
    socket.set_option(Tcp::no_delay(true));
  }
  asio::write(socket, request);
  asio::read(socket, response);
}

}  // namespace wutong::bench
