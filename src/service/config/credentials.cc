#include "config/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "host/secrets.h"

namespace wutong::config {
namespace {

constexpr size_t kMaxTextSize = 4 * kKiB;

std::string AddChecksum(const std::string& payload) {
  return fmt::format("wutong-{:08x}-{}", ComputeCrc32c(payload), payload);
}

template <typename T>
std::string EncodeText(const T& value) {
  return AddChecksum(absl::WebSafeBase64Escape(std::string(EncodeTagged(value).GetView())));
}

template <typename T>
Result<T> DecodeText(std::string_view input, std::string_view description) {
  std::string text(input.substr(0, kMaxTextSize));
  absl::StripAsciiWhitespace(&text);
  const std::string payload = text.substr(std::min(text.size(), AddChecksum("").size()));
  std::string bytes;
  if (AddChecksum(payload) != text || !absl::WebSafeBase64Unescape(payload, &bytes)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is incomplete or damaged", description);
  }
  Result<T> value = DecodeTagged<T>(Buffer::CopyFrom(bytes));
  if (value) return value;
  return MakeError(ErrorCode::kInvalidArgument, "{}: {}", description, value.error().message);
}

}  // namespace

uint64_t Credentials::GetClusterId() const {
  uint64_t cluster_id = 0;
  for (const uint8_t byte :
       host::DeriveSecret(cluster_key, "cluster id").substr(0, sizeof(cluster_id))) {
    cluster_id = cluster_id << 8 | byte;
  }
  return cluster_id;
}

std::string Credentials::GetRpcKey() const { return host::DeriveSecret(cluster_key, "rpc"); }

Credentials GenerateCredentials() { return {host::GenerateSecret()}; }

Result<> WriteCredentials(const host::Path& path, const Credentials& credentials) {
  return host::ReplaceFile(path, EncodeText(credentials) + "\n", 0600);
}

Result<Credentials> ReadCredentials(const host::Path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return host::MakeSystemError("read credentials file", path);
  const std::string description = fmt::format("credentials file {:?}", path.string());
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} has mode {:04o}, which gives other users access; run 'chmod 600' on it",
                     description, status.st_mode & ALLPERMS);
  }
  return DecodeText<Credentials>(TRY(host::ReadWholeFile(path, kMaxTextSize)), description);
}

std::string FormatJoinToken(const JoinToken& token) { return EncodeText(token); }

Result<JoinToken> ParseJoinToken(std::string_view text) {
  return DecodeText<JoinToken>(text, "the join token");
}

}  // namespace wutong::config
