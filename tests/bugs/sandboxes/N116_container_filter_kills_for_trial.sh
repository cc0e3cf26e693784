#!/bin/bash
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
# Prints: ran
#
# In a container that was started without the wrapper, whose one seccomp filter kills for clone, a
# single-threaded program dies with SIGSYS at its first TCP socket.
#
# `control` makes the filter kill for ptrace instead.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >runtime.c <<'END'
// Stands for a container's runtime: it sets the filter, and executes the container's first program.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **arguments) {
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, CONTROL ? SYS_ptrace : SYS_clone, 0, 1),
                                BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules})) return 2;
  execv(arguments[1], arguments + 1);
}
END
echo 'int main(void) { socket(2, 1, 0); puts("ran"); }' >program.c
gcc -DCONTROL=$control runtime.c -o runtime && gcc -w program.c -o program || exit 2
compare unshare --pid --fork --mount-proc ./runtime ./program
exit $result
