#include "host/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <span>
#include "real_runtime/priority_governor.h"

namespace wutong::host {
namespace {

std::vector<char*> MakePointerArray(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& string : strings) pointers.push_back(const_cast<char*>(string.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// Runs between vfork and exec, so it makes only system calls.
[[noreturn]] void ExecuteChild(char* const* arguments, char* const* environment,
                               std::span<const real_runtime::OwnedDescriptor> descriptors,
                               pid_t required_parent, volatile int& exec_errno) {
  if (required_parent == 0) {
    setsid();
  } else {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != required_parent) _exit(1);
    setpgid(0, 0);  // A terminal's SIGINT must reach only the parent, which stops in order.
  }
  real_runtime::InheritNiceValue(getppid());
  std::signal(SIGTERM, SIG_DFL);  // A stopping node ignores it, and exec would keep that.
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  for (int fd = 0; fd < std::ssize(descriptors); ++fd) dup2(descriptors[fd].Get(), fd);
  close_range(descriptors.size(), ~0U, 0);
  execvpe(arguments[0], arguments, environment);
  exec_errno = errno;
  _exit(1);
}

}  // namespace

Result<pid_t> StartChildProcess(const ChildOptions& options) {
  const real_runtime::OwnedDescriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  if (!input) return MakeSystemError("open", "/dev/null");
  const real_runtime::OwnedDescriptor output(
      options.log_path.empty()
          ? fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)
          : open(options.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0640));
  if (!output) return MakeSystemError("open", options.log_path);
  std::vector<int> sources = {input.Get(), output.Get(), output.Get()};
  sources.insert(sources.end(), options.descriptors.begin(), options.descriptors.end());
  // The copies are above the child's numbers, so that moving one there cannot close another.
  std::vector<real_runtime::OwnedDescriptor> descriptors;
  for (const int source : sources) {
    if (!descriptors.emplace_back(
            fcntl(source, F_DUPFD_CLOEXEC, static_cast<int>(sources.size())))) {
      return MakeSystemError("start", options.arguments[0]);
    }
  }
  const std::vector<char*> arguments = MakePointerArray(options.arguments);
  const std::vector<char*> replacement = MakePointerArray(options.environment);
  char* const* environment = options.environment.empty() ? environ : replacement.data();
  const pid_t required_parent = options.dies_with_parent ? getpid() : 0;

  // posix_spawn cannot set the parent-death signal, and fork would copy the node's page tables.
  volatile int exec_errno = 0;
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) {
    ExecuteChild(arguments.data(), environment, descriptors, required_parent, exec_errno);
  }
  if (pid < 0) return MakeSystemError("start", options.arguments[0]);
  if (exec_errno == 0) return pid;
  waitpid(pid, nullptr, 0);
  errno = exec_errno;
  return MakeSystemError("execute", options.arguments[0]);
}

}  // namespace wutong::host
