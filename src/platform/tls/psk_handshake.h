#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <string_view>

#include "tls/encrypted_connection.h"

namespace wutong::tls {

// One side of a TLS 1.3 handshake with a pre-shared key and an ephemeral X25519 exchange. It has
// three flights, of which the client sends the first and the last. The caller transports them.
class PskHandshake {
 public:
  enum class Side : uint8_t { kClient, kServer };

  PskHandshake(Side side, std::string pre_shared_key);
  PskHandshake(const PskHandshake&) = delete;

  // Returns this side's next flight, given the peer's last, which is empty at the client's start.
  // Fails with kUnauthenticated if the peer has another key, or its flight is not valid.
  Result<std::string> ProcessFlight(std::string_view peer_flight);
  // The two sides get matching secrets only if they pass the same `context`. Fails with
  // kUnauthenticated unless the handshake is complete.
  Result<TrafficSecrets> ExportSecrets(std::string_view context) const;

 private:
  static SSL_CTX* CreateContext();
  static int CreateSession(SSL* ssl, SSL_SESSION** session);

  std::string pre_shared_key_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
};

}  // namespace wutong::tls
