#include "rpc/relay_service.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/combinators.h"

namespace wutong::rpc {
namespace {

constexpr Duration kProbeInterval = 20ms;
constexpr int kProbeBurstSize = 50;
constexpr Duration kProbeTimeout = 1s;
// The ends may encrypt their frames, which adds a tag.
constexpr size_t kMaxTunnelFrameSize = kMaxFrameSize + kKiB;

}  // namespace

RelayService::RelayService(EventLoop& loop, Network& network, ChannelPool& pool,
                           std::function<bool(const Address&)> has_route)
    : loop_(loop),
      network_(network),
      pool_(pool),
      has_route_(std::move(has_route)),
      probe_tokens_(kProbeInterval, kProbeBurstSize),
      scope_(loop) {}

Result<> RelayService::CheckDestination(const Address& destination) {
  if (destination == pool_.GetOwnAddress() ||
      !pool_.GetRelayDirectory().members.contains(destination)) {
    return MakeError(ErrorCode::kUnavailable, "{:?} is no other member of the relay's cluster",
                     destination);
  }
  if (tunnel_count_ >= kMaxTunnelCount) {
    return MakeError(ErrorCode::kUnavailable, "the relay has {} tunnels already", tunnel_count_);
  }
  return {};
}

ResponseTask<RouteProbeRequest> RelayService::AnswerProbe(RouteProbeRequest request) {
  const Address& destination = request.destination;
  if (destination.empty()) co_return std::move(request.padding);
  CO_TRY(CheckDestination(destination));
  if (has_route_(destination)) {
    co_return MakeError(ErrorCode::kUnavailable, "the relay has no direct link to {}", destination);
  }
  const ProbeKey key(destination, !request.padding.empty());
  std::shared_ptr<SharedProbe> probe;
  if (const auto entry = probes_.find(key); entry != probes_.end()) {
    probe = entry->second;
  } else if (probe_tokens_.TryTakeToken(loop_.GetTime())) {
    probe = probes_[key] = std::make_shared<SharedProbe>();
    scope_.Spawn(RunSharedProbe(key, probe));
  } else {
    co_return MakeError(ErrorCode::kUnavailable, "the relay forwards only {} probes a second",
                        1s / kProbeInterval);
  }
  co_await probe->completed.Wait();
  if (probe->is_answered) co_return std::move(request.padding);
  co_return MakeError(ErrorCode::kUnavailable, "{} does not answer the relay", destination);
}

Task<> RelayService::RunSharedProbe(ProbeKey key, std::shared_ptr<SharedProbe> probe) {
  const auto& [destination, is_large] = key;
  probe->is_answered =
      co_await pool_.SendProbe(pool_.GetChannel(destination, Channel::kForeground), {},
                               is_large ? RouteProbeRequest::kLargeSize : 0, kProbeTimeout);
  probes_.erase(key);
  probe->completed.Set();
}

Task<Result<>> RelayService::RunTunnel(PeerLink link) {
  if (link.session) CO_TRY(link.session->AuthorizeFrame(RouteProbeRequest::kMethod));
  CO_TRY(CheckDestination(link.tunnel.destination));
  int64_t& metric = loop_.GetMetrics().GetValue("rpc_tunnels");
  metric = ++tunnel_count_;
  const absl::Cleanup decrement_count = [&] { metric = --tunnel_count_; };
  const std::unique_ptr<Connection> target =
      CO_TRY(co_await network_.Connect(link.tunnel.destination));
  const auto copy_responses = [&]() -> Task<> {
    std::ignore = co_await CopyFrames(nullptr, *target, *link.connection);
  };
  co_return (co_await RunUntil(CopyFrames(link.session.get(), *link.connection, *target),
                               copy_responses()))
      .value_or(MakeError(ErrorCode::kUnavailable, "the destination has ended the tunnel"));
}

Task<Result<>> RelayService::CopyFrames(PeerSession* session, Connection& source,
                                        Connection& target) {
  int64_t& byte_count = loop_.GetMetrics().GetValue("rpc_tunnel_bytes_total");
  const Encoder empty_body;
  for (Encoder encoder;; encoder.Clear()) {
    const Buffer frame = CO_TRY(co_await source.Receive(kMaxTunnelFrameSize));
    if (session != nullptr) CO_TRY(session->AuthorizeFrame(std::nullopt));
    byte_count += std::ssize(frame);
    encoder.AppendBytes(frame);
    target.Send(encoder, empty_body);
  }
}

}  // namespace wutong::rpc
