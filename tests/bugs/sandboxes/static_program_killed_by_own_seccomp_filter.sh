#!/bin/bash
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
# Prints: done
#
# A static program installs a seccomp allow-list of the calls that it makes, and is then killed with SIGSYS
# for calls that Nearwire makes: when a handled signal arrives during one of its calls, when it forks, and
# when it opens /proc/1/status or /proc/self/exe. The manual says that such a program runs unharmed on TCP.
# Linked dynamically, it does.
#
# `control` links the same program dynamically.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >sandboxed.c <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_##name, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)
static volatile sig_atomic_t ticks;
static void on_tick(int signal) { ++ticks; }
int main(int count, char **arguments) {
  socket(AF_INET, SOCK_STREAM, 0);
  signal(SIGALRM, on_tick);
  if (!strcmp(arguments[1], "signals")) setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(write), ALLOW(openat), ALLOW(close), ALLOW(clone),
                                ALLOW(set_robust_list), ALLOW(wait4), ALLOW(rt_sigreturn), ALLOW(exit_group),
                                BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof rules / sizeof *rules, rules})) return 2;
  if (!strcmp(arguments[1], "signals")) {
    while (ticks < 1000) close(open("/dev/null", O_RDONLY));
  } else if (!strcmp(arguments[1], "fork")) {
    if (fork() == 0) _exit(0);
    wait(0);
  } else {
    open(arguments[1], O_RDONLY);
  }
  write(1, "done\n", 5);
  _exit(0);
}
END
gcc -w $([ $control = 1 ] || echo -static) sandboxed.c -o sandboxed || exit 2
for work_item in signals fork /proc/1/status /proc/self/exe; do compare ./sandboxed $work_item; done
exit $result
