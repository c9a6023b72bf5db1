#include "tls/psk_handshake.h"

#include <openssl/err.h>

#include <array>

#include "tls/byte_casts.h"

namespace wutong::tls {
namespace {

constexpr std::string_view kKeyIdentity = "wutong";
constexpr std::string_view kExporterLabel = "EXPORTER-wutong-frames";
constexpr size_t kSecretSize = 32;

}  // namespace

PskHandshake::PskHandshake(Side side, std::string pre_shared_key)
    : pre_shared_key_(std::move(pre_shared_key)), ssl_(nullptr, SSL_free) {
  static SSL_CTX* const context = CreateContext();
  ssl_.reset(SSL_new(context));
  BIO* const input = BIO_new(BIO_s_mem());
  BIO* const output = BIO_new(BIO_s_mem());
  CHECK(ssl_ && input && output);
  SSL_set_bio(ssl_.get(), input, output);
  SSL_set_app_data(ssl_.get(), this);
  if (side == Side::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    // A server has no certificate and a client trusts none, so every handshake needs the key.
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_.get());
  }
}

Result<std::string> PskHandshake::ProcessFlight(std::string_view peer_flight) {
  BIO_write(SSL_get_rbio(ssl_.get()), peer_flight.data(), peer_flight.size());
  ERR_clear_error();
  const int status = SSL_do_handshake(ssl_.get());
  if (status != 1 && SSL_get_error(ssl_.get(), status) != SSL_ERROR_WANT_READ) {
    const char* const reason = ERR_reason_error_string(ERR_get_error());
    return MakeError(ErrorCode::kUnauthenticated, "the TLS handshake failed: {}",
                     reason != nullptr ? reason : "closed by the peer");
  }
  BIO* const output = SSL_get_wbio(ssl_.get());
  std::string flight(BIO_ctrl_pending(output), '\0');
  BIO_read(output, flight.data(), flight.size());
  return flight;
}

Result<TrafficSecrets> PskHandshake::ExportSecrets(std::string_view context) const {
  if (SSL_is_init_finished(ssl_.get()) != 1) {
    return MakeError(ErrorCode::kUnauthenticated, "the TLS handshake is incomplete");
  }
  std::string material(2 * kSecretSize, '\0');
  CHECK(SSL_export_keying_material(ssl_.get(), CastToBytes(material.data()), material.size(),
                                   kExporterLabel.data(), kExporterLabel.size(),
                                   CastToBytes(context), context.size(),
                                   /*use_context=*/1) == 1);
  TrafficSecrets secrets{material.substr(0, kSecretSize), material.substr(kSecretSize)};
  if (SSL_is_server(ssl_.get()) == 1) std::swap(secrets.send_secret, secrets.receive_secret);
  return secrets;
}

SSL_CTX* PskHandshake::CreateContext() {
  SSL_CTX* const context = SSL_CTX_new(TLS_method());
  CHECK(context && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  CHECK(SSL_CTX_set1_groups_list(context, "X25519") == 1);
  CHECK(SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_psk_use_session_callback(
      context, [](SSL* ssl, const EVP_MD*, const unsigned char** identity, size_t* size,
                  SSL_SESSION** session) {
        *identity = CastToBytes(kKeyIdentity);
        *size = kKeyIdentity.size();
        return CreateSession(ssl, session);
      });
  SSL_CTX_set_psk_find_session_callback(
      context, [](SSL* ssl, const unsigned char*, size_t, SSL_SESSION** session) {
        return CreateSession(ssl, session);
      });
  return context;
}

// Returns 1, OpenSSL's status for success.
int PskHandshake::CreateSession(SSL* ssl, SSL_SESSION** session) {
  constexpr std::array<unsigned char, 2> kAes128GcmSha256 = {0x13, 0x01};
  const std::string& key = static_cast<PskHandshake*>(SSL_get_app_data(ssl))->pre_shared_key_;
  *session = SSL_SESSION_new();
  CHECK(*session != nullptr);
  CHECK(SSL_SESSION_set1_master_key(*session, CastToBytes(key), key.size()) == 1);
  CHECK(SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) == 1);
  CHECK(SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION) == 1);
  return 1;
}

}  // namespace wutong::tls
