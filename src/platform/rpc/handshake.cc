#include "rpc/handshake.h"

#include <openssl/crypto.h>
#include <openssl/rand.h>

#include "rpc/wire_format.h"
#include "runtime/combinators.h"
#include "runtime/hmac.h"

namespace wutong::rpc {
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
  return ComputeHmacSha256(key, fmt::format("wutong {} {}{}{}", role, server.nonce, client.nonce,
                                            client.return_address));
}

Result<> VerifyProof(std::string_view proof, std::string_view expected) {
  if (proof.size() == expected.size() &&
      CRYPTO_memcmp(proof.data(), expected.data(), proof.size()) == 0) {
    return {};
  }
  return MakeError(ErrorCode::kUnauthenticated, "the peer has a different cluster key");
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

Task<Result<>> ExchangeClientFrames(Connection& connection, std::string_view key,
                                    Address return_address) {
  const HelloFrame client{.nonce = GenerateNonce(), .return_address = std::move(return_address)};
  SendFrame(connection, client);
  const HelloFrame server = CO_TRY(co_await ReceiveHello(connection));
  Result<> verified = VerifyProof(server.proof, ComputeProof(key, "server", server, client));
  SendFrame(connection,
            ClientProofFrame{verified ? ComputeProof(key, "client", server, client) : ""});
  co_return verified;
}

Task<Result<Address>> ExchangeServerFrames(Connection& connection, std::string_view key) {
  Result<HelloFrame> client = co_await ReceiveHello(connection);
  HelloFrame server{.nonce = GenerateNonce()};
  if (client) server.proof = ComputeProof(key, "server", server, *client);
  SendFrame(connection, server);  // Also tells a client of another version which one this is.
  if (!client) co_return std::unexpected(std::move(client).error());
  Buffer frame = CO_TRY(co_await connection.Receive(kMaxHandshakeFrameSize));
  const ClientProofFrame answer = CO_TRY(Decode<ClientProofFrame>(std::move(frame)));
  CO_TRY(VerifyProof(answer.proof, ComputeProof(key, "client", server, *client)));
  co_return std::move(client->return_address);
}

template <typename T>
Task<Result<T>> RunHandshake(Task<Result<T>> exchange) {
  std::optional<Result<T>> result = co_await RunWithTimeout(std::move(exchange), kHandshakeTimeout);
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

Task<Result<>> RunClientHandshake(Connection& connection, std::string_view cluster_key,
                                  Address return_address) {
  return RunHandshake(ExchangeClientFrames(connection, cluster_key, std::move(return_address)));
}

Task<Result<Address>> RunServerHandshake(Connection& connection, std::string_view cluster_key) {
  return RunHandshake(ExchangeServerFrames(connection, cluster_key));
}

}  // namespace wutong::rpc
