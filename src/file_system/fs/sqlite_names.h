#pragma once

#include <optional>
#include <string_view>

namespace wutong::fs {

// Returns the name of the SQLite database whose rollback journal or write-ahead log has `name`.
inline std::optional<std::string_view> GetSqliteDatabaseName(std::string_view name) {
  if (!name.ends_with("-journal") && !name.ends_with("-wal")) return std::nullopt;
  return name.substr(0, name.rfind('-'));
}

}  // namespace wutong::fs
