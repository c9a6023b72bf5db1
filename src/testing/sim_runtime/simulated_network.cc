#include "sim_runtime/simulated_network.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/container/deque.hpp>
#include <optional>

#include "runtime/sync.h"

namespace wutong::sim_runtime {

// The state of one connection, shared by its two sockets (sides 0 and 1) and its pending events.
class SimulatedHost::Link : public std::enable_shared_from_this<Link> {
 public:
  Link(SimulatedHost& client, SimulatedHost& server) : network_(client.network_) {
    sides_[0].host = &client;
    sides_[1].host = &server;
  }

  // nullopt is the end of the stream.
  void Send(int side, std::optional<Buffer> frame) {
    Side& sender = sides_[side];
    if (sender.error) return;
    Duration latency = network_.GenerateLatency(*sender.host, *sides_[1 - side].host);
    latency +=
        std::max<Duration>(0ns, sender.host->earliest_send_time_ - network_.events_.GetTime());
    const bool is_capped = sender.host->uplink_.bytes_per_second != 0 ||
                           GetHost(1 - side).downlink_.bytes_per_second != 0;
    size_t unsent_size = is_capped && frame ? frame->size() : 0;
    if (network_.options_.has_single_send_queue) {
      const Duration now = network_.events_.GetTime();
      latency += sender.host->uplink_.ReserveTransfer(now, std::exchange(unsent_size, 0)) - now;
    }
    sender.outgoing.push_back(
        {network_.events_.GetTime() + latency, std::move(frame), unsent_size});
    if (!sender.is_transmitting) ScheduleDelivery(side, latency);
  }

  Task<Result<Buffer>> Receive(int side, size_t max_size) {
    Side& receiver = sides_[side];
    while (receiver.incoming.empty()) {
      if (receiver.error) co_return MakeError(ErrorCode::kUnavailable, "{}", receiver.error);
      co_await receiver.readable.Wait();
    }
    Buffer frame = std::move(receiver.incoming.front());
    receiver.incoming.pop_front();
    CO_TRY(ValidateFrameSize(frame.size(), max_size));
    co_return frame;
  }

  void Close(int side) {
    Send(side, std::nullopt);
    Fail(side, "connection closed");
  }

  void Abandon(int side, bool is_power_loss) {
    auto& outgoing = sides_[side].outgoing;
    Random& random = network_.events_.GetRandom();
    if (random.GenerateBool()) outgoing.resize(random.GenerateIndex(outgoing.size() + 1));
    sides_[side].incoming.clear();
    if (!is_power_loss) return Close(side);
    Fail(side, "connection closed");
    network_.events_.ScheduleAfter(
        network_.options_.dead_peer_timeout,
        [link = shared_from_this()] { link->Reset("connection timed out"); });
  }

  void Reset(const char* error = "connection reset") {
    for (const int side : {0, 1}) {
      sides_[side].outgoing.clear();
      Fail(side, error);
    }
  }

  // Returns false if the frames of `side` are still blocked.
  bool TryResume(int side) {
    Side& sender = sides_[side];
    if (!sender.outgoing.empty() && IsBlocked(side)) return false;
    const SimulatedNetworkOptions& options = network_.options_;
    if (network_.events_.GetRandom().GenerateBool(options.reset_after_partition_probability)) {
      Reset();
    }
    const Duration stall_duration = network_.events_.GetTime() - sender.stall_time;
    Duration next_attempt = options.first_retransmission_timeout;
    while (next_attempt < stall_duration) {
      next_attempt = 2 * next_attempt + options.first_retransmission_timeout;
    }
    // Otherwise the connection times out first.
    if (next_attempt < options.dead_peer_timeout) {
      ++sender.resume_count;
      ScheduleDelivery(side, next_attempt - stall_duration);
    }
    return true;
  }

  SimulatedHost& GetHost(int side) const { return *sides_[side].host; }

 private:
  struct Packet {
    Duration arrival_time;
    std::optional<Buffer> frame;
    size_t unsent_size = 0;  // The bytes that have yet to pass the bandwidth limits.
  };
  // Small blocks, because a large simulation has many connections with few frames each.
  template <typename T>
  using Queue =
      boost::container::deque<T, void,
                              boost::container::deque_options_t<boost::container::block_size<4>>>;
  struct Side {
    SimulatedHost* host = nullptr;
    Queue<Packet> outgoing;
    bool is_transmitting = false;  // A delivery is scheduled or stalled.
    Duration stall_time{};
    uint64_t resume_count = 0;
    Queue<Buffer> incoming;
    const char* error = nullptr;
    Condition readable;
  };

  // Whether the first outgoing packet of `side` cannot pass.
  bool IsBlocked(int side) const {
    const auto limit = network_.max_frame_sizes_.find(
        SimulatedNetwork::MakePairKey(GetHost(side), GetHost(1 - side)));
    const std::optional<Buffer>& frame = sides_[side].outgoing.front().frame;
    return (limit != network_.max_frame_sizes_.end() && frame && frame->size() > limit->second) ||
           network_.IsBlocked(GetHost(side), GetHost(1 - side));
  }

  void Fail(int side, const char* error) {
    if (!sides_[side].error) sides_[side].error = error;
    sides_[side].readable.NotifyAll();
  }

  void ScheduleDelivery(int side, Duration delay) {
    sides_[side].is_transmitting = true;
    network_.events_.ScheduleAfter(delay,
                                   [link = shared_from_this(), side] { link->Deliver(side); });
  }

  void Deliver(int side) {
    Side& sender = sides_[side];
    Side& receiver = sides_[1 - side];
    while (!sender.outgoing.empty()) {
      const Duration delay = sender.outgoing.front().arrival_time - network_.events_.GetTime();
      if (delay > 0ns) return ScheduleDelivery(side, delay);
      if (IsBlocked(side)) return Stall(side);
      if (sender.outgoing.front().unsent_size > 0) return TransferSegment(side);
      std::optional<Buffer> frame = std::move(sender.outgoing.front().frame);
      sender.outgoing.pop_front();
      Random& random = network_.events_.GetRandom();
      const bool is_reset = random.GenerateBool(network_.options_.reset_probability);
      if (!frame) {
        Fail(1 - side, "connection closed by the peer");
      } else if (receiver.error) {
        AnswerClosedSocket(side);
      } else if (!is_reset || random.GenerateBool()) {
        receiver.incoming.push_back(*std::move(frame));
        receiver.readable.NotifyAll();
      }
      if (is_reset) Reset();
    }
    sender.is_transmitting = false;
  }

  // One segment at a time, so that the connections of a host take turns.
  void TransferSegment(int side) {
    constexpr size_t kSegmentSize = 64 * kKiB;
    size_t& unsent_size = sides_[side].outgoing.front().unsent_size;
    const size_t size = std::min(unsent_size, kSegmentSize);
    unsent_size -= size;
    const Duration now = network_.events_.GetTime();
    const Duration end_time = std::max(GetHost(side).uplink_.ReserveTransfer(now, size),
                                       GetHost(1 - side).downlink_.ReserveTransfer(now, size));
    ScheduleDelivery(side, end_time - now);
  }

  // A host answers a frame for a closed socket with a reset, which follows its own frames.
  void AnswerClosedSocket(int side) {
    Side& receiver = sides_[1 - side];
    if (!receiver.host->has_power_ || sides_[side].error) return;
    receiver.outgoing.push_back({network_.events_.GetTime(), std::nullopt});
    if (!receiver.is_transmitting) ScheduleDelivery(1 - side, network_.options_.min_latency);
  }

  void Stall(int side) {
    sides_[side].stall_time = network_.events_.GetTime();
    network_.stalled_links_.emplace_back(shared_from_this(), side);
    network_.events_.ScheduleAfter(
        network_.options_.dead_peer_timeout,
        [link = shared_from_this(), side, resume_count = sides_[side].resume_count] {
          if (link->sides_[side].resume_count == resume_count) link->Reset("connection timed out");
        });
  }

  SimulatedNetwork& network_;
  std::array<Side, 2> sides_;
};

class SimulatedHost::Socket final : public Connection {
 public:
  Socket(std::shared_ptr<Link> link, int side)
      : link_(std::move(link)), side_(side), id_(link_->GetHost(side).next_socket_id_++) {
    link_->GetHost(side_).sockets_[id_] = this;
  }
  ~Socket() override {
    link_->GetHost(side_).sockets_.erase(id_);
    link_->Close(side_);
  }

  void Send(const Encoder& header, const Encoder& body) override {
    Buffer frame = Buffer::Allocate(header.GetSize() + body.GetSize());
    body.CopyTo(header.CopyTo(frame.GetMutableData()));
    SimulatedNetwork& network = link_->GetHost(side_).network_;
    ++network.frame_count_;
    network.byte_count_ += frame.size();
    network.events_.AddToTrace(frame.size());
    link_->Send(side_, std::move(frame));
  }
  Task<Result<Buffer>> Receive(size_t max_size) override { return link_->Receive(side_, max_size); }
  Address GetPeerAddress() const override { return link_->GetHost(1 - side_).name_; }

  void Reset() { link_->Reset(); }
  void Abandon(bool is_power_loss) { link_->Abandon(side_, is_power_loss); }

 private:
  std::shared_ptr<Link> link_;
  int side_;
  uint64_t id_;
};

class SimulatedHost::ListeningSocket final : public Listener {
 public:
  ListeningSocket(SimulatedHost& host, uint16_t port) : host_(host), port_(port) {}
  ~ListeningSocket() override {
    std::erase_if(host_.listeners_, [this](const auto& entry) { return entry.second == this; });
  }

  Task<std::unique_ptr<Connection>> Accept() override {
    while (backlog_.empty()) co_await connected_.Wait();
    std::unique_ptr<Connection> connection = std::move(backlog_.front());
    backlog_.pop_front();
    co_return connection;
  }
  uint16_t GetPort() const override { return port_; }

  void Enqueue(std::unique_ptr<Connection> connection) {
    backlog_.push_back(std::move(connection));
    connected_.NotifyAll();
  }

 private:
  SimulatedHost& host_;
  uint16_t port_;
  boost::container::deque<std::unique_ptr<Connection>> backlog_;
  Condition connected_;
};

Duration SimulatedHost::BandwidthLimit::ReserveTransfer(Duration now, size_t size) {
  if (bytes_per_second == 0) return now;
  idle_time = std::max(idle_time, now) + Duration(size * std::nano::den / bytes_per_second);
  return idle_time;
}

SimulatedHost::SimulatedHost(SimulatedNetwork& network, std::string name)
    : network_(network), name_(std::move(name)), index_(network.hosts_.size()) {
  CHECK(network_.hosts_.emplace(name_, this).second);
}

SimulatedHost::~SimulatedHost() { network_.hosts_.erase(name_); }

Result<std::unique_ptr<Listener>> SimulatedHost::Listen(const Address& address) {
  has_power_ = true;
  uint16_t port = TRY(ParseAddress(address)).port;
  if (port == 0) port = next_free_port_++;
  if (listeners_.contains(port)) {
    return MakeError(ErrorCode::kUnavailable, "cannot listen on {}: address in use", address);
  }
  auto listener = std::make_unique<ListeningSocket>(*this, port);
  listeners_[port] = listener.get();
  return listener;
}

Task<Result<std::unique_ptr<Connection>>> SimulatedHost::Connect(Address address) {
  constexpr Duration kRetransmissionInterval = 1s;
  has_power_ = true;
  const HostAndPort target = CO_TRY(ParseAddress(address));
  const auto entry = network_.hosts_.find(target.host);
  SimulatedHost* server = entry == network_.hosts_.end() ? nullptr : entry->second;
  co_await Sleep(2 * network_.GenerateLatency(*this, server ? *server : *this));
  if (!server) co_return MakeError(ErrorCode::kUnavailable, "unknown host {:?}", target.host);
  const Duration deadline = network_.events_.GetTime() + network_.options_.connect_timeout;
  const auto has_filter = [&](ConnectFilter filter) {
    return outgoing_filter_ == filter || server->incoming_filter_ == filter;
  };
  while (!server->has_power_ || has_filter(ConnectFilter::kDrop) ||
         network_.IsBlocked(*this, *server) || network_.IsBlocked(*server, *this)) {
    const Duration remaining = deadline - network_.events_.GetTime();
    if (remaining <= 0ns) co_return MakeError(ErrorCode::kUnavailable, "connect timed out");
    co_await Sleep(std::min(remaining, kRetransmissionInterval));
  }
  const auto listener = server->listeners_.find(target.port);
  if (listener == server->listeners_.end() || has_filter(ConnectFilter::kReject)) {
    co_return MakeError(ErrorCode::kUnavailable, "connection refused");
  }
  const auto link = std::make_shared<Link>(*this, *server);
  listener->second->Enqueue(std::make_unique<Socket>(link, 1));
  co_return std::make_unique<Socket>(link, 0);
}

void SimulatedHost::ResetConnections() {
  for (const auto& [id, socket] : sockets_) socket->Reset();
}

void SimulatedHost::CloseSockets(bool is_power_loss) {
  if (is_power_loss) has_power_ = false;
  listeners_.clear();
  for (const auto& [id, socket] : std::exchange(sockets_, {})) socket->Abandon(is_power_loss);
}

void SimulatedNetwork::SetBlocked(const SimulatedHost& source, const SimulatedHost& destination,
                                  bool is_blocked) {
  if (is_blocked) {
    blocked_pairs_.insert(MakePairKey(source, destination));
  } else if (blocked_pairs_.erase(MakePairKey(source, destination)) > 0) {
    ResumeStalledLinks();
  }
}

void SimulatedNetwork::SetIsolated(const SimulatedHost& host, bool is_isolated) {
  if (is_isolated) {
    isolated_hosts_.insert(host.index_);
  } else if (isolated_hosts_.erase(host.index_) > 0) {
    ResumeStalledLinks();
  }
}

void SimulatedNetwork::Heal() {
  blocked_pairs_.clear();
  isolated_hosts_.clear();
  max_frame_sizes_.clear();
  for (const auto& [name, host] : hosts_) {
    host->SetConnectFilters(ConnectFilter::kAccept, ConnectFilter::kAccept);
  }
  ResumeStalledLinks();
}

bool SimulatedNetwork::IsBlocked(const SimulatedHost& source,
                                 const SimulatedHost& destination) const {
  if (&source == &destination || (blocked_pairs_.empty() && isolated_hosts_.empty())) return false;
  return isolated_hosts_.contains(source.index_) || isolated_hosts_.contains(destination.index_) ||
         blocked_pairs_.contains(MakePairKey(source, destination));
}

Duration SimulatedNetwork::GenerateLatency(const SimulatedHost& source,
                                           const SimulatedHost& destination) {
  Random& random = events_.GetRandom();
  Duration latency = random.GenerateDuration(options_.min_latency, options_.max_latency);
  if (random.GenerateBool(options_.spike_probability)) {
    latency += random.GenerateDuration(0ns, options_.max_spike_delay);
  }
  if (destination.loss_probability_ > 0 && random.GenerateBool(destination.loss_probability_)) {
    latency += options_.first_retransmission_timeout;
  }
  return latency + source.extra_latency_ + destination.extra_latency_;
}

void SimulatedNetwork::ResumeStalledLinks() {
  for (auto& [link, side] : std::exchange(stalled_links_, {})) {
    if (!link->TryResume(side)) stalled_links_.emplace_back(std::move(link), side);
  }
}

}  // namespace wutong::sim_runtime
