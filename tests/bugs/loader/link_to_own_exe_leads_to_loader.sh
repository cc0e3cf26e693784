#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs under Nearwire, which needs no ring.
# Prints: started as helper
#
# A static program starts itself under another name, by a symbolic link to /proc/self/exe.
#
# `control` is a dynamic program.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >self.c <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **arguments) {
  char *command[] = {"helper", 0};
  if (count == 1) return printf("started as %s\n", arguments[0]) < 0;
  symlink("/proc/self/exe", "helper");
  if (!strcmp(arguments[1], "at")) return execveat(open(".", O_PATH), "helper", command, environ, 0);
  return execv("helper", command);
}
END
gcc -w "$([ $control = 1 ] && echo -pie || echo -static)" self.c -o self || exit 2
compare ./self path
compare ./self at
exit $result
