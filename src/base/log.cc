#include "base/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdlib>

namespace wutong {
namespace {

spdlog::level::level_enum ToSpdlogLevel(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  return kLevels.at(static_cast<size_t>(level));
}

spdlog::logger& GetLogger() {
  static spdlog::logger logger = [] {
    spdlog::logger result("wutong", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    result.set_pattern("%Y-%m-%dT%H:%M:%S.%f %l %v");
    const char* level_name = std::getenv("WUTONG_LOG");
    result.set_level(spdlog::level::from_str(level_name != nullptr ? level_name : "warning"));
    return result;
  }();
  return logger;
}

}  // namespace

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
