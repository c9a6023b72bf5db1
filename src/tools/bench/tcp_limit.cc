// The round trips of `publish` over plain TCP, with no file system, disk or authentication: an
// upper limit that the network and the processors set. The mounts serve only to coordinate the
// hosts.
#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <mutex>
#include <thread>

#include "bench/distributions.h"
#include "bench/peer_server.h"
#include "bench/publish_results.h"
#include "bench/workloads.h"

namespace wutong::bench {
namespace {

// A request is zeros and a final 1.
constexpr size_t kMessageSize = 64;
constexpr size_t kRecordSize = 4096;

asio::awaitable<void> AnswerRequests(Tcp::socket socket) {
  std::array<char, 2 * kRecordSize> bytes{};
  while (true) {
    const size_t size = co_await socket.async_read_some(asio::buffer(bytes), asio::use_awaitable);
    const bool is_complete = std::ranges::count(bytes.begin(), bytes.begin() + size, 1) > 0;
    if (is_complete) asio::write(socket, asio::buffer(bytes.data(), kMessageSize));
  }
}

// Blocking round trips, one at a time, on a connection that is opened at the first. Thread-safe.
class RoundTripClient {
 public:
  RoundTripClient(asio::io_context& context, Tcp::endpoint peer)
      : socket_(context), peer_(std::move(peer)) {}

  void CallPeer(size_t request_size) {
    const std::lock_guard lock(mutex_);
    std::array<char, kRecordSize> bytes{};
    bytes[request_size - 1] = 1;
    bench::CallPeer(socket_, peer_, asio::buffer(bytes, request_size),
                    asio::buffer(bytes, kMessageSize));
  }

 private:
  std::mutex mutex_;
  Tcp::socket socket_;
  Tcp::endpoint peer_;
};

// A name costs a round trip to a server of its directory, one at a time per directory as in the
// kernel. A log record costs one to the next host.
PublishResults RunRoundTrips(const WorkloadOptions& options, FileVerifier& verifier,
                             const std::vector<Tcp::endpoint>& hosts, Clock::time_point start) {
  asio::io_context context;
  std::deque<RoundTripClient> name_clients;
  for (const Tcp::endpoint& host : hosts) name_clients.emplace_back(context, host);
  std::vector<std::mutex> directory_mutexes(options.directory_count);
  const ZipfDistribution directory_distribution(options.directory_count);
  const auto look_up_name = [&](uint64_t key) {
    const size_t directory_index = directory_distribution.SampleIndex(key);
    const size_t first_server = HashWords(options.seed, directory_index) % hosts.size();
    const size_t server_index = first_server + HashWords(key, 1) % options.server_count;
    const std::lock_guard lock(directory_mutexes[directory_index]);
    name_clients[server_index % hosts.size()].CallPeer(kMessageSize);
  };

  std::mutex results_mutex;
  PublishResults results;
  const auto run_worker = [&](size_t thread_index, Histogram& latency) {
    RoundTripClient log_client(context, hosts[(options.host_index + 1) % hosts.size()]);
    const uint64_t first_index = options.host_index * options.threads_per_mount + thread_index;
    for (uint64_t index = first_index; GetSecondsSince(start) < options.seconds &&
                                       (options.file_count == 0 || index < options.file_count);
         index += options.threads_per_mount * options.host_count) {
      const Clock::time_point operation_start = Clock::now();
      try {
        look_up_name(HashWords(options.seed + 1, index));
        log_client.CallPeer(kRecordSize);
      } catch (const boost::system::system_error& error) {
        return verifier.ReportError("TCP round trip from", options.address, error.code().value());
      }
      const double seconds = GetSecondsSince(operation_start);
      latency.RecordSeconds(seconds);
      const std::lock_guard lock(results_mutex);
      if (index == first_index) results.first_latency.RecordSeconds(seconds);
      results.AddToTimeline(GetSecondsSince(start), seconds);
    }
  };
  std::this_thread::sleep_until(start);
  results.phase = RunPhase(options.threads_per_mount, run_worker);
  results.phase.seconds = GetSecondsSince(start);
  return results;
}

}  // namespace

Result<Report> RunTcpLimit(const WorkloadOptions& options, FileVerifier& verifier) {
  TRY(MakeRunDirectory(options));
  PeerServer server;
  const auto hosts = TRY(server.Start(options, /*thread_count=*/1, AnswerRequests));
  PublishResults results = RunRoundTrips(options, verifier, hosts, TRY(AgreeOnStartTime(options)));
  TRY(results.CombineOverHosts(options));
  Report report;
  results.AddToReport(report);
  report.AddValue("total_error_count",
                  TRY(SumOverHosts(options, "errors", {verifier.GetErrorCount()}))[0]);
  if (options.host_count == 1) RemoveTree(options.GetRoot(0));
  return report;
}

}  // namespace wutong::bench
