#include "base/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace wutong {
namespace {

constexpr const char* kLevelVariable = "WUTONG_LOG";

spdlog::level::level_enum ToSpdlogLevel(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  return kLevels.at(static_cast<size_t>(level));
}

spdlog::logger& GetLogger() {
  static spdlog::logger logger = [] {
    spdlog::logger result("wutong", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    result.set_pattern("%Y-%m-%dT%H:%M:%S.%f %l %v");
    const std::optional<LogLevel> level = GetEnvironmentLogLevel();
    result.set_level(ToSpdlogLevel(level.value_or(LogLevel::kWarning)));
    if (!level && std::getenv(kLevelVariable) != nullptr) {
      result.warn("ignoring {}: the value must be debug, info, warning, error or off",
                  kLevelVariable);
    }
    return result;
  }();
  return logger;
}

}  // namespace

std::optional<LogLevel> ParseLogLevel(std::string_view name) {
  constexpr std::array<std::string_view, 5> kNames = {"debug", "info", "warning", "error", "off"};
  const auto* position = std::ranges::find(kNames, name);
  if (position == kNames.end()) return std::nullopt;
  return static_cast<LogLevel>(position - kNames.begin());
}

std::optional<LogLevel> GetEnvironmentLogLevel() {
  const char* name = std::getenv(kLevelVariable);
  return name == nullptr ? std::nullopt : ParseLogLevel(name);
}

void SetLogLevel(LogLevel level) { GetLogger().set_level(ToSpdlogLevel(level)); }

bool IsLogLevelEnabled(LogLevel level) { return GetLogger().should_log(ToSpdlogLevel(level)); }

void WriteLogMessage(LogLevel level, std::string_view message) {
  GetLogger().log(ToSpdlogLevel(level), message);
}

void AbortWithMessage(std::string_view message, std::source_location location) {
  SetLogLevel(LogLevel::kError);
  GetLogger().critical("{}:{}: {}", location.file_name(), location.line(), message);
  std::abort();
}

}  // namespace wutong
