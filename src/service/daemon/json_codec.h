// Carries structures in the encoding of base/codec.h over the administrative socket.
#pragma once

#include <absl/strings/escaping.h>

#include "base/codec.h"
#include "monitor/json.h"

namespace wutong::daemon {

template <typename T>
monitor::Json EncodeAsJson(const T& value) {
  return monitor::Json{{"value", absl::Base64Escape(std::string(Encode(value).GetView()))}};
}

template <typename T>
Result<T> DecodeFromJson(const monitor::Json& message) {
  const auto value = message.find("value");
  std::string bytes;
  if (value == message.end() || !value->is_string() ||
      !absl::Base64Unescape(value->get_ref<const std::string&>(), &bytes)) {
    return MakeError(ErrorCode::kInvalidArgument, "the message has no Base64 string \"value\"");
  }
  return Decode<T>(Buffer::CopyFrom(bytes));
}

}  // namespace wutong::daemon
