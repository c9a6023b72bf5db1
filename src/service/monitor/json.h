#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace wutong::monitor {

using Json = nlohmann::ordered_json;

// Replaces invalid UTF-8 instead of throwing.
std::string FormatJson(const Json& value, int indentation = -1);

// Returns printable UTF-8 that identifies the bytes of a file name or path. Backslashes, double
// quotes, invalid UTF-8, and control and formatting characters become escapes such as \n and \xff.
std::string EscapeName(std::string_view name);

}  // namespace wutong::monitor
