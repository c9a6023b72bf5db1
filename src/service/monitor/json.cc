#include "monitor/json.h"

#include <fmt/format.h>

namespace wutong::monitor {

std::string FormatJson(const Json& value, int indentation) {
  return value.dump(indentation, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

std::string EscapeName(std::string_view name) {
  const std::string quoted = fmt::format("{:?}", name);
  return quoted.substr(1, quoted.size() - 2);
}

}  // namespace wutong::monitor
