// The two halves of a call to the node, which its blocking and asynchronous clients share.
#pragma once

#include "daemon/admin_client.h"

namespace wutong::daemon {

// Returns the connection from which to read the response. Without `timeout`, it never blocks.
Result<real_runtime::OwnedDescriptor> SendAdminRequest(const host::Path& runtime_directory,
                                                       std::string_view command,
                                                       monitor::Json arguments,
                                                       std::optional<Duration> timeout);

Result<monitor::Json> ParseAdminResponse(const host::Path& runtime_directory,
                                         const std::string& text, std::optional<Duration> timeout);

}  // namespace wutong::daemon
