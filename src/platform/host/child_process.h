#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "host/files.h"

namespace wutong::host {

struct ChildOptions {
  std::vector<std::string> arguments;  // The first is the program, searched for in this PATH.
  // Replaces the environment, unless it is empty.
  std::vector<std::string> environment;
  Path log_path;                 // Receives standard output and standard error, unless it is empty.
  std::vector<int> descriptors;  // Become the child's descriptors from 3 on.
  // If true, the child is killed when the calling *thread* ends. If false, it gets its own session.
  bool dies_with_parent = false;
};

// The child inherits no other file descriptor and no signal mask. The caller reaps it.
Result<pid_t> StartChildProcess(const ChildOptions& options);

}  // namespace wutong::host
