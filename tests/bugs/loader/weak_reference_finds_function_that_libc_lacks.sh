#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs under Nearwire, which needs no ring.
# Prints: it ran|taken
#
# A program asks by a weak reference whether its libc has `execveat` and `pidfd_getfd`, and makes the system call itself if not.
# musl has neither. The library exports both with any libc, so they must work.
#
# `control` makes the system calls without asking.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >asks.c <<'END'
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
extern char **environ;
__attribute__((weak)) int execveat(int, const char *, char **, char **, int), pidfd_getfd(int, int, unsigned);
#define CALL(name, number, ...) (!CONTROL && name ? name(__VA_ARGS__) : syscall(number, __VA_ARGS__))
int main(int count, char **arguments) {
  char *command[] = {"echo", "it ran", 0};
  long result = count > 1 ? CALL(pidfd_getfd, 438, syscall(434, getpid(), 0), 1, 0)
                          : CALL(execveat, 322, AT_FDCWD, "/bin/echo", command, environ, 0);
  puts(result < 0 ? strerror(errno) : "taken");
}
END
musl-gcc -w -fPIE -pie -DCONTROL=$control asks.c -o asks || exit 2
compare ./asks
compare ./asks take
exit $result
