#!/bin/bash
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
# Prints: 220 ready
#
# A launcher with a seccomp filter starts a service in a chroot, and the linker's "cannot be preloaded" enters the
# service's standard error, which may be a connection. The launcher uses posix_spawn or system, or is static or in Go.
#
# `control` leaves out the filter.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >confine.c <<'END'
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
// Takes each letter of its argument for a step.
int main(int count, char **arguments) {
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  struct sock_fprog filter = {1, &allow};
  char *echo[] = {"/bin/echo", "220 ready", 0}, *copy[2] = {0};
  asprintf(copy, "LD_PRELOAD=%s", getenv("LD_PRELOAD") ?: "");
  for (char *step = arguments[1]; *step; ++step) switch (*step) {
    case 'n': socket(AF_INET, SOCK_STREAM, 0); break;
    case 'f': if (!CONTROL && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 2; break;
    case 'c': if (chroot("jail") || chdir("/")) return 2; break;
    case 'C': if (syscall(SYS_chroot, "jail") || chdir("/")) return 2; break;
    case 'p': posix_spawn(&count, *echo, 0, 0, echo, copy), wait(0); break;
    case 's': system("echo 220 ready"); break;
  }
}
END
cat >confine.go <<'END'
package main

import ("os"; "os/exec"; "syscall"; "unsafe")

func main() {
	allow := syscall.SockFilter{Code: syscall.BPF_RET, K: 0x7fff0000}
	filter := syscall.SockFprog{Len: 1, Filter: &allow}
	if os.Args[1] == "0" {
		syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_SECCOMP, 2, uintptr(unsafe.Pointer(&filter)))
	}
	echo := exec.Command("/bin/echo", "220 ready")
	echo.Stdout, echo.Stderr, echo.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Chroot: "jail"}
	echo.Run()
}
END
gcc -w -DCONTROL=$control confine.c -o dynamic && gcc -w -static -DCONTROL=$control confine.c -o static || exit 2
GOCACHE=$work/cache CGO_ENABLED=0 go build -o go confine.go || exit 2
mkdir jail && ldd /bin/echo | grep -o '/[^ ]*' | xargs cp --parents -L -t jail /bin/echo /bin/sh || exit 2
for command in "dynamic "{cfp,ncfp,nfcp,fCp,cfs,nfcs} "static "{cfp,fcp,fcs} "go $control"; do
  # shellcheck disable=SC2086
  compare ./$command
done
exit $result
