#pragma once

#include <cerrno>
#include <optional>

#include "base/result.h"

namespace wutong::rpc {

// Why one side of a handshake did not accept the other. Travels as `Error::posix_errno`.
enum class Refusal : uint8_t {
  kInvalidHandshake = EKEYREJECTED,
  kUnknownKey = EKEYREVOKED,
  kNoCommonVersion = EPROTONOSUPPORT,
  kUnexpectedServerKey = EKEYEXPIRED,
};

template <typename... Arguments>
std::unexpected<Error> MakeRefusal(Refusal refusal, fmt::format_string<Arguments...> format,
                                   Arguments&&... arguments) {
  return std::unexpected(Error{ErrorCode::kUnauthenticated,
                               fmt::format(format, std::forward<Arguments>(arguments)...),
                               std::to_underlying(refusal)});
}

inline std::optional<Refusal> GetRefusal(const Error& error) {
  for (const Refusal refusal : {Refusal::kInvalidHandshake, Refusal::kUnknownKey,
                                Refusal::kNoCommonVersion, Refusal::kUnexpectedServerKey}) {
    if (error.posix_errno == std::to_underlying(refusal)) return refusal;
  }
  return std::nullopt;
}

}  // namespace wutong::rpc
