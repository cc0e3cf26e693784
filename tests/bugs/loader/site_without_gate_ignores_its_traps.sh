#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: gave 1
#
# All the space below a program is mapped, so its exposed sites get no gates. With `sum`, distant code computes a jump
# straight to a `syscall`. With `filter`, a sandbox allows `getppid` only from the address of its `syscall`.
#
# `control` maps nothing there.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >client.c <<'END'
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
long routine(void);
asm(".text; routine: .cfi_startproc; nop; mov $110, %eax; syscall; ret; .cfi_endproc");
static volatile long distance = 6;
static char *volatile place;
static __attribute__((noipa)) void aim(char *start) { place = start + distance; }
int main(int count, char **arguments) {
  char byte;
  if (!CONTROL) mmap((void *)0x10000, 0x3f0000, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  socket(AF_INET, SOCK_STREAM, 0), aim((char *)routine);
  if (*arguments[1] == 's') return !printf("gave %ld\n", ((long (*)(int, ...))place)(open("/dev/zero", O_RDONLY), &byte, 1L));
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getppid, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 8), BPF_JUMP(BPF_JMP | BPF_JEQ, (unsigned)(long)place + 2, 1, 0),
      BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, rules});
  printf("gave %d\n", routine() >= 0);
}
END
gcc -w -no-pie -DCONTROL=$control client.c -o client || exit 2
for way in sum filter; do
  compare ./client "$way"
  [[ $expected == "gave 1 "* ]] || exit 2
done
exit $result
