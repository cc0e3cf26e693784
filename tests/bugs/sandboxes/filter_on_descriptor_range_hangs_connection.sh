#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A program inherits a seccomp filter that refuses shutdown, or kills for it, only on descriptors that are higher than
# any of its own. The trial passed it, and each bell that was to wake the server then met the filter.
#
# `control` has the same filters for a call that nobody makes.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >confine.c <<'END'
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **arguments) {
  struct sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, CONTROL ? SYS_syncfs : SYS_shutdown, 0, 4),
      BPF_STMT(BPF_LD | BPF_ABS, offsetof(struct seccomp_data, args)),
      BPF_JUMP(BPF_JMP | BPF_JGE, 100, 0, 2),
      BPF_JUMP(BPF_JMP | BPF_JGE, 100000, 1, 0),
      BPF_STMT(BPF_RET, *arguments[1] == 'k' ? SECCOMP_RET_KILL_PROCESS : SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  setenv("NEARWIRE_SECCOMP_TRIAL", "yes", 1);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof steps / sizeof *steps, steps})) return 2;
  execv(arguments[2], arguments + 2);
}
END
cat >client.c <<'END'
#include "tail.h"
int main(void) {
  int s = connect_to_peer();
  char byte = 0;
  for (int i = 0; i < 3000; ++i) i % 300 || usleep(100000), write(s, &byte, 1), read(s, &byte, 1);
  read_tail_and_exit(s, read);
}
END
gcc -w -DCONTROL=$control confine.c -o confine && gcc -w client.c -o client || exit 2
seconds=60
compare_tails ./confine kills ./client
((result)) || compare_tails ./confine refuses ./client
exit $result
