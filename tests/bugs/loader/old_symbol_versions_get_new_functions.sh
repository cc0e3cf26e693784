#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: the hook ran posix_spawn: Success|the next field holds 1234
#
# A program that was linked against an older glibc gets the newest version of each function that the library
# exports, not the one that it asked for. posix_spawn@GLIBC_2.2.5 (any build on glibc before 2.15) then
# fails with ENOEXEC for a script with no #! line. timer_create@GLIBC_2.2.5 stores 8 bytes in the caller's
# 4-byte id. It needs no socket, and the glibc that it runs on is a supported one.
#
# `control` binds the current versions.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >old.c <<'END'
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
extern char **environ;
#if CONTROL
typedef timer_t id;
#else
typedef int id;
asm(".symver posix_spawn, posix_spawn@GLIBC_2.2.5; .symver timer_create, timer_create@GLIBC_2.2.5");
#endif
int main(int count, char **arguments) {
  if (!strcmp(arguments[1], "spawn")) {
    pid_t child;
    char *command[] = {"./hook", 0};
    int error = posix_spawn(&child, command[0], 0, 0, command, environ);
    wait(0);
    printf("posix_spawn: %s\n", strerror(error));
  } else {
    struct { id timer; volatile int next; } fields = {0, 1234};
    timer_create(CLOCK_MONOTONIC, 0, (timer_t *)&fields.timer);
    printf("the next field holds %d\n", fields.next);
  }
}
END
gcc -w -DCONTROL=$control old.c -o old || exit 2
echo 'echo the hook ran' >hook && chmod +x hook
compare ./old spawn
compare ./old timer
exit $result
