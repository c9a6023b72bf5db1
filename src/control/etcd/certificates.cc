#include "etcd/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <utility>
#include <vector>

#include "base/log.h"
#include "host/secrets.h"
#include "host/socket_address.h"

namespace wutong::etcd {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

constexpr const char* kAuthorityName = "wutong authority";

Key MakeKey(const std::string& seed) {
  Key key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr,
                                       reinterpret_cast<const unsigned char*>(seed.data()),
                                       seed.size()),
          EVP_PKEY_free);
  CHECK(key != nullptr);
  return key;
}

void SetCommonName(X509_NAME* name, const char* value) {
  CHECK(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                                   reinterpret_cast<const unsigned char*>(value), -1, -1, 0) == 1);
}

Certificate IssueCertificate(const char* subject, int serial_number, const Key& key,
                             const Key& authority_key,
                             const std::vector<std::pair<int, std::string>>& extensions) {
  Certificate owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  CHECK(X509_set_version(certificate, X509_VERSION_3) == 1);
  CHECK(ASN1_INTEGER_set(X509_get_serialNumber(certificate), serial_number) == 1);
  CHECK(ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1);
  CHECK(ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1);
  CHECK(X509_set_pubkey(certificate, key.get()) == 1);
  SetCommonName(X509_get_subject_name(certificate), subject);
  SetCommonName(X509_get_issuer_name(certificate), kAuthorityName);
  for (const auto& [identifier, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str());
    CHECK(extension != nullptr && X509_add_ext(certificate, extension, -1) == 1);
    X509_EXTENSION_free(extension);
  }
  CHECK(X509_sign(certificate, authority_key.get(), nullptr) > 0);
  return owner;
}

template <typename Writer>
Result<> WritePem(const host::Path& path, Writer writer) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> memory(BIO_new(BIO_s_mem()), BIO_free);
  CHECK(writer(memory.get()) == 1);
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &data);
  return host::ReplaceFile(path, {data, size});
}

}  // namespace

Result<TlsFiles> WriteCertificates(std::string_view cluster_key, const std::string& host,
                                   const host::Path& directory) {
  const Key authority_key = MakeKey(host::DeriveSecret(cluster_key, "etcd certificate authority"));
  const Key key = MakeKey(host::GenerateSecret());
  const Certificate authority = IssueCertificate(
      kAuthorityName, 1, authority_key, authority_key,
      {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}});
  // etcd's JSON gateway presents the server certificate to its own gRPC listener as a client.
  const Certificate certificate =
      IssueCertificate("wutong controller", 2, key, authority_key,
                       {{NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, "serverAuth,clientAuth"},
                        {NID_subject_alt_name, (host::IsIpAddress(host) ? "IP:" : "DNS:") + host}});

  TlsFiles files{directory / "authority.pem", directory / "certificate.pem", directory / "key.pem"};
  TRY(host::CreateDirectories(directory, 0700));
  TRY(WritePem(files.authority, [&](BIO* bio) { return PEM_write_bio_X509(bio, &*authority); }));
  TRY(WritePem(files.certificate,
               [&](BIO* bio) { return PEM_write_bio_X509(bio, &*certificate); }));
  TRY(WritePem(files.private_key, [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return files;
}

}  // namespace wutong::etcd
