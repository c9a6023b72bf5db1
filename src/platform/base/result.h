#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <string>
#include <system_error>
#include <utility>

namespace wutong {

// The numeric values are part of the wire format: append only.
enum class ErrorCode : uint8_t {
  kInvalidArgument,
  kNotFound,
  kTimeout,      // No response arrived in time; the request may have been applied.
  kUnavailable,  // The peer is unreachable or not ready; the request may have been applied.
  kFenced,       // The sender's incarnation is fenced; the request was not applied.
  kStaleEpoch,   // The sender's map is too old for this request; it was not applied.
  kConflict,     // A precondition or a compare-and-swap failed.
  kCorrupt,      // A checksum or a format check failed.
  kNoSpace,
  kIo,
  kUnauthenticated,
  kPosix,  // A file operation failed with `Error::posix_errno`.
  kBusy,   // The receiver is overloaded; the request was not applied. From feature level 4 on.
};

struct Error {
  ErrorCode code = ErrorCode::kIo;
  std::string message;
  int32_t posix_errno = 0;  // With another code than kPosix, it only details the cause.
};

template <typename T = void>
using Result = std::expected<T, Error>;

template <typename... Arguments>
std::unexpected<Error> MakeError(ErrorCode code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// A routine outcome of a file operation, such as ENOENT. Allocates nothing.
inline std::unexpected<Error> MakePosixError(int posix_errno) {
  return std::unexpected(Error{ErrorCode::kPosix, {}, posix_errno});
}

inline std::string DescribeError(const Error& error) {
  if (error.code != ErrorCode::kPosix || !error.message.empty()) return error.message;
  return std::generic_category().message(error.posix_errno);
}

}  // namespace wutong

#define WUTONG_UNWRAP(return_keyword, ...)                                                \
  __extension__({                                                                         \
    auto wutong_result = (__VA_ARGS__);                                                   \
    if (!wutong_result) return_keyword std::unexpected(std::move(wutong_result).error()); \
    *std::move(wutong_result);                                                            \
  })

// Yields the value of a Result, or returns its error from the enclosing function or coroutine.
#define TRY(...) WUTONG_UNWRAP(return, __VA_ARGS__)
#define CO_TRY(...) WUTONG_UNWRAP(co_return, __VA_ARGS__)
