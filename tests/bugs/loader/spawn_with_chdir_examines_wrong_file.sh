#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: posix_spawn: (No such file or directory|Permission denied); the child's status: 0
#
# posix_spawn with a chdir action and a relative path examines the file in the PARENT's folder. If that one
# is static or Go, the loader is started for whatever the child's folder holds. Where that is nothing,
# posix_spawn reports success in place of ENOENT, and the child prints "nearwire: cannot execute" and exits
# with 126. Where it is a file with no execute permission, that file is run, in place of EACCES.
#
# `control` leaves no such file in the parent's folder.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >spawn.c <<'END'
#define _GNU_SOURCE
#include <spawn.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
extern char **environ;
int main(int count, char **arguments) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addchdir_np(&actions, arguments[1]);
  pid_t child;
  char *command[] = {"./tool", 0};
  int status = 0, error = posix_spawn(&child, command[0], &actions, 0, command, environ);
  if (!error) wait(&status);
  printf("posix_spawn: %s; the child's status: %d\n", strerror(error), WEXITSTATUS(status));
}
END
echo 'int main(void) { return !puts("the tool ran"); }' >tool.c
gcc -w spawn.c -o spawn && gcc -w -static tool.c -o tool || exit 2
mkdir empty disabled && install -m 644 tool disabled/
[ $control = 1 ] && rm tool
compare ./spawn empty
compare ./spawn disabled
exit $result
