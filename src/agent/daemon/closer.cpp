#include "agent/daemon/closer.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <vector>

#include "base/error.hpp"
#include "base/files.hpp"
#include "sockets/protocol_name.hpp"

namespace nearwire::agent {
namespace {

void await_death_of(pid_t parent) {
  sigset_t death;
  sigemptyset(&death);
  sigaddset(&death, SIGRTMAX);
  sigprocmask(SIG_BLOCK, &death, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGRTMAX);
  while (getppid() == parent && sigwaitinfo(&death, nullptr) < 0) {
  }
}

// Closing a socket that a guest has sent could linger for hours, unless a signal is pending.
void keep_interrupting_self() {
  std::signal(SIGALRM, [](int) {});
  const itimerval often{{0, 5000}, {0, 5000}};
  setitimer(ITIMER_REAL, &often, nullptr);
}

// Closing one waits for a grace period of the kernel's, and no successor needs it closed. They are in order.
std::vector<unsigned> find_taps() {
  std::vector<unsigned> taps;
  std::error_code error;
  for (std::filesystem::directory_iterator file("/proc/self/fd", error), end; file != end;
       file.increment(error)) {
    const int number = std::stoi(file->path().filename());
    if (sockets::protocol_name(number) == "PACKET") taps.push_back(number);
  }
  return taps;
}

void close_from(unsigned first, const std::vector<unsigned>& spared) {
  for (const unsigned number : spared) {
    if (number > first) close_range(first, number - 1, 0);
    first = std::max(first, number + 1);
  }
  close_range(first, ~0U, 0);
}

[[noreturn]] void close_after(pid_t worker, int highest_of_last) noexcept {
  prctl(PR_SET_NAME, "nearwire-closer");
  await_death_of(worker);
  const std::vector<unsigned> taps = find_taps();
  keep_interrupting_self();
  close_from(highest_of_last + 1, taps);
  close_from(0, taps);
  close_range(0, ~0U, 0);
  _exit(EXIT_SUCCESS);
}

}  // namespace

void start_closer(int shared_file, int last) {
  // Opened anew, so that the lock is this worker's and not the supervisor's.
  const int lock = base::open_file(fmt::format("/proc/self/fd/{}", shared_file), O_RDONLY).release();
  base::check(flock(lock, LOCK_EX), "cannot wait for the previous worker");
  const pid_t worker = getpid();
  if (base::check(syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0), "cannot start a process") == 0)
    close_after(worker, std::max(lock, last));
}

}  // namespace nearwire::agent
