#pragma once

#include <fmt/core.h>

#include <optional>
#include <source_location>
#include <string_view>

namespace wutong {

enum class LogLevel { kDebug, kInfo, kWarning, kError, kOff };

// Accepts debug, info, warning, error and off.
std::optional<LogLevel> ParseLogLevel(std::string_view name);
// The level that the environment variable WUTONG_LOG names, if it is set and valid.
std::optional<LogLevel> GetEnvironmentLogLevel();

// Messages go to standard error. The initial level is GetEnvironmentLogLevel(), or else kWarning.
// Thread-safe.
void SetLogLevel(LogLevel level);
bool IsLogLevelEnabled(LogLevel level);
void WriteLogMessage(LogLevel level, std::string_view message);

// Format file names with "{:?}", which quotes them and escapes control characters.
template <typename... Arguments>
void Log(LogLevel level, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (IsLogLevelEnabled(level)) {
    WriteLogMessage(level, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

[[noreturn]] void AbortWithMessage(std::string_view message,
                                   std::source_location location = std::source_location::current());

}  // namespace wutong

// An invariant check that stays enabled in optimized builds.
#define CHECK(...) \
  ((__VA_ARGS__) ? static_cast<void>(0) : ::wutong::AbortWithMessage("check failed: " #__VA_ARGS__))
