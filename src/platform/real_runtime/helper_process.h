#pragma once

#include <functional>
#include <vector>

namespace wutong::real_runtime {

// Runs `function` in a child process that shares this one's memory, and waits for it. Unlike a
// thread, a child that a hung device blocks does not keep this process from exiting.
//
// The child has only `descriptors`, and uses the calling thread's thread-local storage, so that
// thread must not be one that has to handle signals. The child exits when this process ends,
// and a signal that kills it also ends this process. If no process can be created, or under a
// sanitizer, the calling thread runs `function`.
void RunInHelperProcess(std::vector<int> descriptors, const std::function<void()>& function);

}  // namespace wutong::real_runtime
