#include "rpc/handshake.h"

#include <openssl/crypto.h>
#include <openssl/rand.h>

#include "rpc/wire_format.h"
#include "runtime/combinators.h"
#include "runtime/hmac.h"

namespace wutong {
namespace {

// Nonces do not come from the event loop, whose randomness is predictable. No behaviour depends on
// their values, so simulations stay deterministic.
std::string GenerateNonce() {
  std::string nonce(kNonceSize, '\0');
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(nonce.data()), kNonceSize) == 1);
  return nonce;
}

// `role` differs between the sides, so that a proof cannot be reflected.
std::string ComputeProof(std::string_view key, std::string_view role, const HelloFrame& server,
                         const HelloFrame& client) {
  return ComputeHmacSha256(key, fmt::format("wutong {} {}{}", role, server.nonce, client.nonce));
}

Result<> VerifyProof(std::string_view proof, std::string_view expected) {
  if (proof.size() == expected.size() &&
      CRYPTO_memcmp(proof.data(), expected.data(), proof.size()) == 0) {
    return {};
  }
  return MakeError(ErrorCode::kUnauthenticated, "the peer has a different cluster key");
}

void SendFrame(Connection& connection, const auto& frame) {
  FrameWriter().Send(connection, frame, Encoder());
}

Task<Result<HelloFrame>> ReceiveHello(Connection& connection) {
  const Buffer frame = CO_TRY(co_await connection.Receive(kMaxHandshakeFrameSize));
  // The version is checked first, because another version may have another layout.
  if (const auto version = Decoder(frame).ReadValue<uint32_t>(); version != kWireVersion) {
    co_return MakeError(ErrorCode::kUnauthenticated, "the peer uses wire version {}, expected {}",
                        version, kWireVersion);
  }
  HelloFrame hello = CO_TRY(Decode<HelloFrame>(frame));
  if (hello.nonce.size() != kNonceSize) {
    co_return MakeError(ErrorCode::kCorrupt, "nonce of {} bytes, expected {}", hello.nonce.size(),
                        kNonceSize);
  }
  co_return hello;
}

Task<Result<>> ExchangeClientFrames(Connection& connection, std::string_view key) {
  const HelloFrame server = CO_TRY(co_await ReceiveHello(connection));
  HelloFrame client{.nonce = GenerateNonce()};
  client.proof = ComputeProof(key, "client", server, client);
  SendFrame(connection, client);
  Buffer frame = CO_TRY(co_await connection.Receive(kMaxHandshakeFrameSize));
  const HandshakeResultFrame result = CO_TRY(Decode<HandshakeResultFrame>(std::move(frame)));
  co_return VerifyProof(result.proof, ComputeProof(key, "server", server, client));
}

Task<Result<>> ExchangeServerFrames(Connection& connection, std::string_view key) {
  const HelloFrame server{.nonce = GenerateNonce()};
  SendFrame(connection, server);
  const HelloFrame client = CO_TRY(co_await ReceiveHello(connection));
  Result<> verified = VerifyProof(client.proof, ComputeProof(key, "client", server, client));
  SendFrame(connection,
            HandshakeResultFrame{verified ? ComputeProof(key, "server", server, client) : ""});
  co_return verified;
}

Task<Result<>> RunHandshake(Task<Result<>> exchange) {
  std::optional<Result<>> result = co_await RunWithTimeout(std::move(exchange), kHandshakeTimeout);
  if (!result) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "no handshake within {} s: the peer is stalled, or only it uses TLS",
                        kHandshakeTimeout / 1s);
  }
  if (!*result && result->error().code == ErrorCode::kCorrupt) {
    co_return MakeError(ErrorCode::kUnauthenticated, "invalid handshake: {}",
                        result->error().message);
  }
  co_return *std::move(result);
}

}  // namespace

Task<Result<>> RunClientHandshake(Connection& connection, std::string_view cluster_key) {
  return RunHandshake(ExchangeClientFrames(connection, cluster_key));
}

Task<Result<>> RunServerHandshake(Connection& connection, std::string_view cluster_key) {
  return RunHandshake(ExchangeServerFrames(connection, cluster_key));
}

}  // namespace wutong
