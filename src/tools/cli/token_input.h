#pragma once

#include <istream>

#include "security/join_token.h"

namespace wutong::cli {

// Finds a token in text as editors and mail programs save it: wrapped, quoted, after a byte order
// mark or between other lines. Reads no line after the token, so the writer may keep `input` open.
Result<security::JoinToken> ExtractJoinToken(std::istream& input);

}  // namespace wutong::cli
