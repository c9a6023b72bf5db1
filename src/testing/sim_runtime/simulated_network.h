#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "sim_runtime/event_queue.h"

namespace wutong::sim_runtime {

struct SimulatedNetworkOptions {
  // One way.
  Duration min_latency = 20us;
  Duration max_latency = 200us;
  // Per frame: a delay of up to `max_spike_delay`, which also holds back the frames behind it.
  double spike_probability = 0;
  Duration max_spike_delay = 500ms;
  // Per frame: its connection is reset at about the time of its arrival, before or after it.
  double reset_probability = 0;
  // Whether all frames of a host share one unbounded queue at its send cap, instead of taking
  // turns.
  bool has_single_send_queue = false;
  // Per connection with stalled frames, when its partition ends.
  double reset_after_partition_probability = 0.25;
  // Stalled frames resume at their next retransmission. As in TCP, each doubles the timeout.
  Duration first_retransmission_timeout = 200ms;
  Duration connect_timeout = kConnectTimeout;
  // A connection fails after its frames have been stalled, or its peer without power, this long.
  Duration dead_peer_timeout = kDeadPeerTimeout;
};

// What happens to a new connection, as with a stateful firewall or a full conntrack table.
enum class ConnectFilter : uint8_t { kAccept, kDrop, kReject };

class SimulatedNetwork;

// The network stack of one machine, reachable as "name:port". It listens on a port regardless of
// the host in the listen address.
class SimulatedHost final : public Network {
 public:
  SimulatedHost(SimulatedNetwork& network, std::string name);
  ~SimulatedHost() override;

  Result<std::unique_ptr<Listener>> Listen(const Address& address) override;
  Task<Result<std::unique_ptr<Connection>>> Connect(Address address) override;

  // Resets every connection; both ends fail.
  void ResetConnections();
  // Closes the listeners and connections of the process. A random prefix of each connection's
  // frames in transit still arrives. After a power loss the peers are not notified, and the host
  // answers nothing until its next Listen or Connect.
  void CloseSockets(bool is_power_loss);
  // Established connections keep working.
  void SetConnectFilters(ConnectFilter incoming, ConnectFilter outgoing) {
    incoming_filter_ = incoming;
    outgoing_filter_ = outgoing;
  }
  // Adds `delay` to every frame to or from this host.
  void SetExtraLatency(Duration delay) { extra_latency_ = delay; }
  // The frames that this host sends from now on leave at `time` or later.
  void DelayFramesUntil(Duration time) { earliest_send_time_ = time; }
  // Each frame to this host is lost with `probability`, and then arrives with its retransmission.
  void SetLossProbability(double probability) { loss_probability_ = probability; }
  // Caps what this host sends and receives; 0 means no cap. Connections share a cap equally.
  void SetBandwidth(uint64_t send_bytes_per_second, uint64_t receive_bytes_per_second) {
    uplink_.bytes_per_second = send_bytes_per_second;
    downlink_.bytes_per_second = receive_bytes_per_second;
  }

 private:
  friend class SimulatedNetwork;
  class Link;
  class Socket;
  class ListeningSocket;

  struct BandwidthLimit {
    // Queues `size` bytes, and returns the time at which they have passed.
    Duration ReserveTransfer(Duration now, size_t size);

    uint64_t bytes_per_second = 0;
    Duration idle_time{};
  };

  SimulatedNetwork& network_;
  std::string name_;
  uint64_t index_;
  bool has_power_ = true;
  ConnectFilter incoming_filter_ = ConnectFilter::kAccept;
  ConnectFilter outgoing_filter_ = ConnectFilter::kAccept;
  Duration extra_latency_{};
  Duration earliest_send_time_{};
  double loss_probability_ = 0;
  BandwidthLimit uplink_;
  BandwidthLimit downlink_;
  uint16_t next_free_port_ = 32768;
  std::map<uint16_t, ListeningSocket*> listeners_;
  uint64_t next_socket_id_ = 0;
  std::map<uint64_t, Socket*> sockets_;
};

// Connects the hosts of a simulation. As with TCP, a partition loses no frame: it stalls the
// connection, which later resumes or fails.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(EventQueue& events) : events_(events) {}

  // May be changed at any time.
  SimulatedNetworkOptions& GetOptions() { return options_; }

  // Stalls or resumes the frames from `source` to `destination`. New connections need both
  // directions.
  void SetBlocked(const SimulatedHost& source, const SimulatedHost& destination, bool is_blocked);
  // Stalls or resumes all frames between `host` and other hosts.
  void SetIsolated(const SimulatedHost& host, bool is_isolated);
  // Stalls each frame above `size` bytes from `source` to `destination`, and those behind it on its
  // connection, as a path with a wrong MTU does.
  void LimitFrameSize(const SimulatedHost& source, const SimulatedHost& destination, size_t size) {
    max_frame_sizes_[MakePairKey(source, destination)] = size;
  }
  // Ends every block, isolation, connect filter and frame size limit.
  void Heal();
  bool IsBlocked(const SimulatedHost& source, const SimulatedHost& destination) const;

  uint64_t GetFrameCount() const { return frame_count_; }
  uint64_t GetByteCount() const { return byte_count_; }

 private:
  friend class SimulatedHost;

  static uint64_t MakePairKey(const SimulatedHost& source, const SimulatedHost& destination) {
    return source.index_ << 32 | destination.index_;
  }
  Duration GenerateLatency(const SimulatedHost& source, const SimulatedHost& destination);
  void ResumeStalledLinks();

  EventQueue& events_;
  SimulatedNetworkOptions options_;
  std::map<std::string, SimulatedHost*> hosts_;
  boost::unordered_flat_set<uint64_t> blocked_pairs_;
  boost::unordered_flat_set<uint64_t> isolated_hosts_;
  std::map<uint64_t, size_t> max_frame_sizes_;
  std::vector<std::pair<std::shared_ptr<SimulatedHost::Link>, int>> stalled_links_;
  uint64_t frame_count_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace wutong::sim_runtime
