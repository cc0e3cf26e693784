#include "agent/processes/keeper.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>

#include "base/error.hpp"

// glibc's other name for `clone`, which ThreadSanitizer would take for a fork.
extern "C" int clone_unseen(int (*)(void*), void* stack, int flags, void* argument, ...) __asm__("__clone");

namespace nearwire::agent::keeper {
namespace {

std::vector<Process> found;
pid_t own = 0;

struct Start {
  int shared_file;
  pid_t supervisor;
};

// It shares the worker's heap and thread-local storage, so it makes nothing but system calls.
__attribute__((no_sanitize("address", "thread"))) int keep(void* argument) {
  const auto* const start = static_cast<const Start*>(argument);
  syscall(SYS_close_range, 0, start->shared_file - 1, 0);
  syscall(SYS_close_range, start->shared_file + 1, ~0U, 0);
  syscall(SYS_prctl, PR_SET_NAME, "nearwire-keeper");
  struct flock lock {
    F_RDLCK, SEEK_SET, syscall(SYS_getpid), 1, 0
  };
  syscall(SYS_fcntl, start->shared_file, F_SETLK, &lock);
  pollfd supervisor{static_cast<int>(syscall(SYS_pidfd_open, start->supervisor, 0)), POLLIN, 0};
  if (supervisor.fd >= 0) syscall(SYS_poll, &supervisor, 1, -1);
  return 0;
}

// The kernel names any one lock in a range. Each lies at its holder's id.
void find_between(int shared_file, off_t first, off_t end) {
  struct flock lock {
    F_WRLCK, SEEK_SET, first, end - first, 0
  };
  if (first >= end || fcntl(shared_file, F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return;
  found.emplace_back(lock.l_pid);
  find_between(shared_file, first, lock.l_start);
  find_between(shared_file, lock.l_start + 1, end);
}

}  // namespace

void find_earlier(int shared_file) {
  find_between(shared_file, 1, INT32_MAX);
}

const std::vector<Process>& earlier() {
  return found;
}

void replace_earlier(int shared_file) {
  alignas(16) static std::array<std::byte, 65536> stack;
  static Start start{shared_file, getppid()};
  own = base::check(clone_unseen(keep, stack.data() + stack.size(), CLONE_VM | SIGCHLD, &start),
                    "cannot start a process");
  for (const Process& each : std::exchange(found, {}))
    syscall(SYS_pidfd_send_signal, each.pidfd().get(), SIGKILL, nullptr, 0);
}

void stop() {
  if (own > 0) kill(own, SIGKILL);
}

}  // namespace nearwire::agent::keeper
