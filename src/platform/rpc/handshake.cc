#include "rpc/handshake.h"

#include <fmt/format.h>

#include "rpc/refusal.h"
#include "rpc/wire_format.h"
#include "runtime/combinators.h"

namespace wutong::rpc {
namespace {

// Sets `link.wire_version`.
Result<HelloFrame> DecodeHello(const Buffer& frame, PeerLink& link) {
  // The versions are checked first, because the rest may have an unknown layout.
  const auto peer = Decoder(frame).ReadValue<VersionRange>();
  const VersionRange own = SupportedVersions::wire_versions;
  link.wire_version = std::min(own.max, peer.max);
  if (!own.Contains(link.wire_version) || !peer.Contains(link.wire_version)) {
    return MakeRefusal(Refusal::kNoCommonVersion,
                       "the peer has wire versions {} to {}, and this program {} to {}",
                       std::min(peer.min, peer.max), peer.max, own.min, own.max);
  }
  return Decode<HelloFrame>(frame);
}

Result<> ProcessMessage(PeerLink& link, std::string_view peer_message, std::string& next_message) {
  return link.session ? link.session->ProcessMessage(peer_message, next_message) : Result<>();
}

Result<> ProtectConnection(PeerLink& link, const Buffer& client_hello, const Buffer& server_hello) {
  if (!link.session) return {};
  const Buffer transcript = link.tunnel == TunnelFields()
                                ? Encode(client_hello, server_hello)
                                : Encode(client_hello, server_hello, link.tunnel);
  link.connection =
      TRY(link.session->ProtectConnection(std::move(link.connection), transcript.GetView()));
  return {};
}

Task<Result<>> ExchangeClientFrames(PeerLink& link) {
  HelloFrame client{.return_address = link.return_address};
  CO_TRY(ProcessMessage(link, {}, client.authentication));
  SendFrame(*link.connection, client);

  const Buffer server_frame = CO_TRY(co_await link.connection->Receive(kMaxHandshakeFrameSize));
  const HelloFrame server = CO_TRY(DecodeHello(server_frame, link));
  FinishFrame finish{.tunnel = link.tunnel};
  const Result<> verification = ProcessMessage(link, server.authentication, finish.authentication);
  if (server.refusal) {
    co_return MakeRefusal(GetRefusal(*server.refusal).value_or(Refusal::kInvalidHandshake),
                          "the peer answered {:?}", server.refusal->message);
  }
  CO_TRY(verification);
  SendFrame(*link.connection, finish);
  co_return ProtectConnection(link, Encode(client), server_frame);
}

Result<> AnswerHello(PeerLink& link, const Buffer& client_frame, HelloFrame& server) {
  HelloFrame client = TRY(DecodeHello(client_frame, link));
  link.return_address = std::move(client.return_address);
  return ProcessMessage(link, client.authentication, server.authentication);
}

Task<Result<>> ExchangeServerFrames(PeerLink& link) {
  const Buffer client_frame = CO_TRY(co_await link.connection->Receive(kMaxHandshakeFrameSize));
  HelloFrame server;
  const Result<> acceptance = AnswerHello(link, client_frame, server);
  if (!acceptance) server.refusal = acceptance.error();
  SendFrame(*link.connection, server);
  CO_TRY(acceptance);

  Buffer finish_frame = CO_TRY(co_await link.connection->Receive(kMaxHandshakeFrameSize));
  const FinishFrame finish = CO_TRY(Decode<FinishFrame>(std::move(finish_frame)));
  link.tunnel = finish.tunnel;
  std::string unused_message;
  CO_TRY(ProcessMessage(link, finish.authentication, unused_message));
  CO_TRY(ProtectConnection(link, client_frame, Encode(server)));
  if (link.session && !link.session->IsPeerAddress(link.return_address)) {
    link.return_address.clear();
  }
  co_return {};
}

Task<Result<>> RunHandshake(Task<Result<>> exchange) {
  std::optional<Result<>> result = co_await RunWithTimeout(std::move(exchange), kHandshakeTimeout);
  if (!result) {
    co_return MakeError(ErrorCode::kUnavailable, "no handshake within {} s",
                        kHandshakeTimeout / 1s);
  }
  if (*result || result->error().code == ErrorCode::kUnavailable || GetRefusal(result->error())) {
    co_return *std::move(result);
  }
  co_return MakeRefusal(Refusal::kInvalidHandshake, "invalid handshake: {}",
                        result->error().message);
}

}  // namespace

Task<Result<>> RunClientHandshake(PeerLink& link) {
  return RunHandshake(ExchangeClientFrames(link));
}

Task<Result<>> RunServerHandshake(PeerLink& link) {
  return RunHandshake(ExchangeServerFrames(link));
}

}  // namespace wutong::rpc
