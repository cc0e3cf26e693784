#!/bin/bash
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
# Prints: allowed: 1
#
# A sandbox allows `getppid` only from one address, as Chromium's and rr's do for their own calls.
# With `tight`, a short instruction comes before the `syscall`. With `mdwe`, a long one does, under PR_SET_MDWE.
#
# `control` has the long one, and allows writable code.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >client.c <<'END'
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
long tight(long), wide(long);
asm(".text; .p2align 4; tight: endbr64; mov %edi, %eax; syscall; cltq; ret; .p2align 4;"
    "wide: endbr64; mov $110, %eax; syscall; ret; .p2align 4");
int main(int count, char **arguments) {
  long (*volatile call)(long) = *arguments[1] == 't' ? tight : wide;
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getppid, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 8), BPF_JUMP(BPF_JMP | BPF_JEQ, (unsigned)(long)call + (call == tight ? 8 : 11), 1, 0),
      BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  socket(AF_INET, SOCK_STREAM, 0);
  if (*arguments[1] == 'm') prctl(65, 1, 0, 0, 0);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, rules});
  printf("allowed: %d\n", call(SYS_getppid) >= 0);
}
END
gcc -w client.c -o client || exit 2
ways=(tight mdwe)
((control)) && ways=(wide)
for way in "${ways[@]}"; do
  compare ./client "$way"
done
exit $result
