// Carries structures in the encoding of base/codec.h over the administrative socket.
#pragma once

#include <boost/beast/core/detail/base64.hpp>

#include "base/codec.h"
#include "daemon/admin_client.h"

namespace wutong {

template <typename T>
Json EncodeAsJson(const T& value) {
  namespace base64 = boost::beast::detail::base64;
  const Buffer bytes = Encode(value);
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return Json{{"value", std::move(text)}};
}

template <typename T>
Result<T> DecodeFromJson(const Json& message) {
  const auto value = message.find("value");
  if (value == message.end() || !value->is_string()) {
    return MakeError(ErrorCode::kInvalidArgument, "the message has no string \"value\"");
  }
  const auto& text = value->get_ref<const std::string&>();
  Buffer bytes = Buffer::Allocate(text.size());
  return Decode<T>(bytes.Slice(
      0, boost::beast::detail::base64::decode(bytes.GetMutableData(), text.data(), text.size())
             .first));
}

}  // namespace wutong
