#include "security/text_encoding.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/checksum.h"

namespace wutong::security {
namespace {

std::string AddChecksum(const std::string& payload) {
  return fmt::format("{}{:08x}-{}", kTextPrefix, ComputeCrc32c(payload), payload);
}

}  // namespace

std::string EncodeText(const Buffer& bytes) {
  return AddChecksum(absl::WebSafeBase64Escape(std::string(bytes.GetView())));
}

Result<Buffer> DecodeText(std::string_view text, std::string_view description) {
  std::string line(text.substr(0, kMaxTextSize));
  absl::StripAsciiWhitespace(&line);
  const std::string payload = line.substr(std::min(line.size(), AddChecksum("").size()));
  std::string bytes;
  if (AddChecksum(payload) != line || !absl::WebSafeBase64Unescape(payload, &bytes)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is incomplete or damaged", description);
  }
  return Buffer::CopyFrom(bytes);
}

}  // namespace wutong::security
