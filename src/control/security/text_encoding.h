// A stored structure as one line of text with a checksum, which survives copying and pasting.
#pragma once

#include <string>
#include <string_view>

#include "base/codec.h"

namespace wutong::security {

inline constexpr size_t kMaxTextSize = 16 * kKiB;
inline constexpr std::string_view kTextPrefix = "wutong-";

std::string EncodeText(const Buffer& bytes);
// The error names `description`, and does not repeat the text.
Result<Buffer> DecodeText(std::string_view text, std::string_view description);

}  // namespace wutong::security
