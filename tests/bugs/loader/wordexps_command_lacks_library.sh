#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
#
# A program with no thread or socket runs a command by `wordexp`. The command must have the library.
#
# `control` makes a socket first.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >expander.c <<'END'
#include <stdio.h>
#include <sys/socket.h>
#include <wordexp.h>
int main(void) {
  wordexp_t words;
  if (CONTROL) socket(AF_INET, SOCK_STREAM, 0);
  if (wordexp("has:$(grep -om1 libnearwire /proc/self/maps; true)", &words, 0) == 0) puts(words.we_wordv[0]);
}
END
gcc -w -DCONTROL=$control expander.c -o expander || exit 2
came=$(run vm1 -- ./expander)
printf 'expected: has:libnearwire\ncame:     %s\n' "$came"
[[ $came == has:* ]] || exit 2
[[ $came == has:libnearwire* ]] || exit 11
