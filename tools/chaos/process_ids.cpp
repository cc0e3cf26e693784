#include "chaos/process_ids.hpp"

#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/error.hpp"

namespace nearwire::chaos {
namespace {

// The parent also collects the orphans that it is given.
void continue_in_child() {
  static pid_t child;
  child = base::check(fork(), "cannot start a process");
  if (child == 0) return void(prctl(PR_SET_PDEATHSIG, SIGTERM));
  for (const int number : {SIGINT, SIGTERM}) {
    if (std::signal(number, [](int caught) { kill(child, caught); }) == SIG_ERR)
      base::fail_errno("cannot handle signals");
  }
  int status = 0;
  while (base::check(wait(&status), "cannot wait for the run") != child) {
  }
  _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
}

}  // namespace

void continue_with_own_process_ids() {
  base::check(unshare(CLONE_NEWPID | CLONE_NEWNS), "cannot make a PID namespace");
  base::check(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), "cannot keep mounts to the run");
  continue_in_child();
  base::check(mount("proc", "/proc", "proc", 0, nullptr), "cannot mount /proc");
  continue_in_child();
}

}  // namespace nearwire::chaos
