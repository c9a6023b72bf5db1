#include "real_runtime/tls_network.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "runtime/hmac.h"

namespace wutong::real_runtime {
namespace {

constexpr std::string_view kKeyIdentity = "wutong";
constexpr size_t kMaxRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
// Limits on a transport frame, which holds a part of the TLS byte stream.
constexpr size_t kMaxHandshakeChunkSize = 4 * kKiB;
constexpr size_t kMaxChunkSize = 256 * kKiB;

// Passes ciphertext between OpenSSL and the frames of the transport, without intermediate buffers.
struct CiphertextStream {
  static const BIO_METHOD* GetBioMethod() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "frames");
      BIO_meth_set_read(created, ReadBytes);
      BIO_meth_set_write(created, WriteBytes);
      BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
        return command == BIO_CTRL_FLUSH ? 1 : 0;
      });
      return created;
    }();
    return method;
  }

  static int ReadBytes(BIO* bio, char* output, int capacity) {
    Buffer& input = static_cast<CiphertextStream*>(BIO_get_data(bio))->input;
    BIO_clear_retry_flags(bio);
    if (input.empty()) {
      BIO_set_retry_read(bio);
      return -1;
    }
    const size_t size = std::min<size_t>(capacity, input.size());
    std::memcpy(output, input.data(), size);
    input = size == input.size() ? Buffer() : input.Slice(size, input.size() - size);
    return size;
  }

  static int WriteBytes(BIO* bio, const char* bytes, int size) {
    auto& stream = *static_cast<CiphertextStream*>(BIO_get_data(bio));
    if (stream.output.size() + size > kMaxChunkSize) stream.SendOutput();
    stream.output.append(bytes, size);
    return size;
  }

  void SendOutput() {
    if (output.empty()) return;
    const auto bytes = std::make_shared<std::string>(std::exchange(output, {}));
    Encoder chunk;
    chunk.Write(Buffer(std::shared_ptr<char[]>(bytes, bytes->data()), bytes->size()));
    transport->Send(chunk, Encoder());
  }

  std::unique_ptr<Connection> transport;
  Buffer input;
  std::string output;
};

class TlsConnection final : public Connection {
 public:
  TlsConnection(SSL_CTX* context, std::unique_ptr<Connection> transport, bool is_server)
      : stream_{std::move(transport)}, ssl_(SSL_new(context), SSL_free) {
    BIO* bio = BIO_new(CiphertextStream::GetBioMethod());
    CHECK(ssl_ && bio);
    BIO_set_data(bio, &stream_);
    BIO_set_init(bio, 1);
    SSL_set_bio(ssl_.get(), bio, bio);
    // A server has no certificate and a client trusts none, so every handshake needs the key.
    if (!is_server) SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    is_server ? SSL_set_accept_state(ssl_.get()) : SSL_set_connect_state(ssl_.get());
  }

  void Send(const Encoder& header, const Encoder& body) override {
    const FrameSize size = header.GetSize() + body.GetSize();
    if (size > kMaxRecordSize) stream_.output.reserve(std::min(size + 4 * kKiB, kMaxChunkSize));
    plaintext_.append(reinterpret_cast<const char*>(&size), sizeof(size));
    for (const Encoder* part : {&header, &body}) {
      part->VisitSegments([this](std::string_view bytes) { plaintext_.append(bytes); },
                          [this](const Buffer& buffer) { AppendBuffer(buffer.GetView()); });
    }
    if (is_established_) SendPlaintext();
  }

  Task<Result<Buffer>> Receive(size_t max_size) override {
    while (!is_established_) {
      ERR_clear_error();
      const int status = SSL_do_handshake(ssl_.get());
      stream_.SendOutput();
      is_established_ = status == 1;
      if (is_established_) {
        SendPlaintext();
      } else {
        CO_TRY(co_await ReceiveCiphertext(status));
      }
    }
    FrameSize size = 0;
    CO_TRY(co_await ReadPlaintext(reinterpret_cast<char*>(&size), sizeof(size)));
    CO_TRY(ValidateFrameSize(size, max_size));
    Buffer frame = Buffer::Allocate(size);
    CO_TRY(co_await ReadPlaintext(frame.GetMutableData(), size));
    co_return frame;
  }

  Address GetPeerAddress() const override { return stream_.transport->GetPeerAddress(); }

 private:
  void AppendBuffer(std::string_view bytes) {
    if (!is_established_) return void(plaintext_.append(bytes));
    Encrypt(std::exchange(plaintext_, {}));
    Encrypt(bytes);
  }

  void SendPlaintext() {
    Encrypt(std::exchange(plaintext_, {}));
    stream_.SendOutput();
  }

  // The stream accepts every write, so this fails only after an error that Receive has reported.
  void Encrypt(std::string_view bytes) {
    if (!bytes.empty()) SSL_write(ssl_.get(), bytes.data(), bytes.size());
  }

  Task<Result<>> ReadPlaintext(char* output, size_t size) {
    for (size_t position = 0; position < size;) {
      ERR_clear_error();
      const int status = SSL_read(ssl_.get(), output + position, size - position);
      if (status > 0) {
        position += status;
      } else {
        CO_TRY(co_await ReceiveCiphertext(status));
      }
    }
    co_return {};
  }

  // `status` is the result of the OpenSSL call that could not finish.
  Task<Result<>> ReceiveCiphertext(int status) {
    if (SSL_get_error(ssl_.get(), status) != SSL_ERROR_WANT_READ) {
      const char* reason = ERR_reason_error_string(ERR_get_error());
      co_return MakeError(ErrorCode::kUnauthenticated, "TLS failed: {}",
                          reason != nullptr ? reason : "closed by the peer");
    }
    Result<Buffer> chunk = Decode<Buffer>(CO_TRY(co_await stream_.transport->Receive(
        is_established_ ? kMaxChunkSize + sizeof(FrameSize) : kMaxHandshakeChunkSize)));
    if (!chunk) co_return MakeError(ErrorCode::kUnauthenticated, "the peer does not use TLS");
    stream_.input = *std::move(chunk);
    co_return {};
  }

  CiphertextStream stream_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  bool is_established_ = false;
  std::string plaintext_;  // Not yet encrypted.
};

class TlsListener final : public Listener {
 public:
  TlsListener(SSL_CTX* context, std::unique_ptr<Listener> transport)
      : context_(context), transport_(std::move(transport)) {}

  Task<std::unique_ptr<Connection>> Accept() override {
    std::unique_ptr<Connection> connection = co_await transport_->Accept();
    co_return std::make_unique<TlsConnection>(context_, std::move(connection), /*is_server=*/true);
  }
  uint16_t GetPort() const override { return transport_->GetPort(); }

 private:
  SSL_CTX* context_;
  std::unique_ptr<Listener> transport_;
};

class TlsNetwork final : public Network {
 public:
  TlsNetwork(std::unique_ptr<Network> transport, std::string_view cluster_key)
      : transport_(std::move(transport)),
        key_(ComputeHmacSha256(cluster_key, "wutong tls")),
        context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
    SSL_CTX* context = context_.get();
    CHECK(context && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
    CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_app_data(context, &key_);
    SSL_CTX_set_psk_use_session_callback(
        context, [](SSL* ssl, const EVP_MD*, const unsigned char** identity, size_t* size,
                    SSL_SESSION** session) {
          *identity = reinterpret_cast<const unsigned char*>(kKeyIdentity.data());
          *size = kKeyIdentity.size();
          return CreateSession(ssl, session);
        });
    SSL_CTX_set_psk_find_session_callback(
        context, [](SSL* ssl, const unsigned char*, size_t, SSL_SESSION** session) {
          return CreateSession(ssl, session);
        });
  }

  Result<std::unique_ptr<Listener>> Listen(const Address& address) override {
    std::unique_ptr<Listener> listener = TRY(transport_->Listen(address));
    return std::make_unique<TlsListener>(context_.get(), std::move(listener));
  }

  Task<Result<std::unique_ptr<Connection>>> Connect(Address address) override {
    std::unique_ptr<Connection> connection = CO_TRY(co_await transport_->Connect(address));
    co_return std::make_unique<TlsConnection>(context_.get(), std::move(connection),
                                              /*is_server=*/false);
  }

 private:
  // Returns 1, OpenSSL's status for success.
  static int CreateSession(SSL* ssl, SSL_SESSION** session) {
    constexpr std::array<unsigned char, 2> kAes128GcmSha256 = {0x13, 0x01};
    const auto& key = *static_cast<std::string*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
    *session = SSL_SESSION_new();
    CHECK(*session != nullptr);
    CHECK(SSL_SESSION_set1_master_key(*session, reinterpret_cast<const unsigned char*>(key.data()),
                                      key.size()) == 1);
    CHECK(SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) == 1);
    CHECK(SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION) == 1);
    return 1;
  }

  std::unique_ptr<Network> transport_;
  std::string key_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
};

}  // namespace

std::unique_ptr<Network> CreateTlsNetwork(std::unique_ptr<Network> transport,
                                          std::string_view cluster_key) {
  return std::make_unique<TlsNetwork>(std::move(transport), cluster_key);
}

}  // namespace wutong::real_runtime
