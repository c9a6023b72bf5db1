#pragma once

#include <memory>

#include "real_runtime/real_event_loop.h"
#include "runtime/network.h"

namespace wutong::real_runtime {

// Connect resolves host names on another thread; Listen resolves them on the loop.
std::unique_ptr<Network> CreateTcpNetwork(RealEventLoop& loop);

}  // namespace wutong::real_runtime
