#include "bench/remote_reader.h"

#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "bench/peer_server.h"

namespace wutong::bench {
namespace {

// A worker index and a file index. The response repeats the request.
using Message = std::array<uint64_t, 2>;

asio::awaitable<void> AnswerRequests(RemoteReader::VerifyFunction verify, Tcp::socket socket) {
  for (Message message{};;) {
    co_await asio::async_read(socket, asio::buffer(message), asio::use_awaitable);
    verify(message[0], message[1]);
    asio::write(socket, asio::buffer(message));
  }
}

class TcpRemoteReader final : public RemoteReader {
 public:
  explicit TcpRemoteReader(FileVerifier& verifier) : verifier_(verifier) {}

  Result<> Start(const WorkloadOptions& options, size_t worker_count, VerifyFunction verify) {
    const auto hosts = TRY(
        server_.Start(options, worker_count, std::bind_front(AnswerRequests, std::move(verify))));
    peer_ = hosts[(options.host_index + 1) % hosts.size()];
    while (sockets_.size() < worker_count) sockets_.emplace_back(context_);
    return {};
  }

  void VerifyFile(size_t worker_index, uint64_t file_index) override {
    Message message = {worker_index, file_index};
    try {
      CallPeer(sockets_[worker_index % sockets_.size()], peer_, asio::buffer(message),
               asio::buffer(message));
    } catch (const boost::system::system_error& error) {
      verifier_.ReportError("read-back on", peer_.address().to_string(), error.code().value());
    }
  }

 private:
  FileVerifier& verifier_;
  PeerServer server_;
  Tcp::endpoint peer_;
  asio::io_context context_;
  std::vector<Tcp::socket> sockets_;
};

}  // namespace

Result<std::unique_ptr<RemoteReader>> StartRemoteReader(const WorkloadOptions& options,
                                                        FileVerifier& verifier, size_t worker_count,
                                                        RemoteReader::VerifyFunction verify) {
  auto reader = std::make_unique<TcpRemoteReader>(verifier);
  TRY(reader->Start(options, worker_count, std::move(verify)));
  return reader;
}

}  // namespace wutong::bench
