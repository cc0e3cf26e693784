"""C for `rig.c_client`: a tracer that stops the client just before the `syscall` of a wait, and sends it SIGUSR1."""

# The tracer follows the client from `be_followed` on, and lets it go `seconds` after the signal. An `epoll_wait` counts
# only with a timeout. A fork ends rings, so `start_stopper` comes first.
STOPPER = r"""
#include <sys/ptrace.h>
#include <sys/user.h>
static volatile struct { int is_wanted, is_traced; }* stopper;
static void be_followed(void) { for (stopper->is_wanted = 1; !stopper->is_traced;) {} }
static void start_stopper(long number, int seconds) {
  struct user_regs_struct r;
  int client = getpid();
  stopper = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (fork()) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL), closefrom(0);
  while (!stopper->is_wanted) usleep(1000);
  ptrace(PTRACE_SEIZE, client, 0, 0), ptrace(PTRACE_INTERRUPT, client, 0, 0);
  while (waitpid(client, 0, __WALL) > 0 && !ptrace(PTRACE_GETREGS, client, 0, &r)) {
    if (r.orig_rax == number && r.rax == -ENOSYS && r.r10 != 0) {
      r.orig_rax = -1, ptrace(PTRACE_SETREGS, client, 0, &r), ptrace(PTRACE_SYSCALL, client, 0, 0), waitpid(client, 0, __WALL);
      r.rax = number, r.rip -= 2, ptrace(PTRACE_SETREGS, client, 0, &r);
      kill(client, SIGUSR1), sleep(seconds), ptrace(PTRACE_DETACH, client, 0, 0);
      break;
    }
    stopper->is_traced = 1, ptrace(PTRACE_SYSCALL, client, 0, 0);
  }
  _exit(0);
}
"""
