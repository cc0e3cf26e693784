#!/bin/bash
# Status: fixed
# Ringless: It checks what the library does to a process and its children, with or without rings.
#
# A single-threaded program reserves addresses, frees a page in the middle, forks, and then frees or remaps
# the whole range, as it may on Linux, where fork maps nothing. Under Nearwire its next fork dies of
# SIGSEGV. gVisor's mremap test does this.
#
# `control` frees no page before the fork.
set -u
nw=${NEARWIRE:?the path of the nearwire command}
export NEARWIRE_LAB=${NEARWIRE_LAB:-hole}
control=0
[ "${1:-}" = control ] && control=1
ulimit -c 0
work=$(mktemp -d) && chmod 755 "$work" && cd "$work" || exit 2
"$nw" lab up --hosts 1 --vms 1 >/dev/null || { rm -rf "$work"; exit 2; }
trap '"$nw" lab down; cd /; rm -rf "$work"' EXIT

cat >hole.c <<'END'
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>
static void run_child(void) {
  if (fork() == 0) _exit(0);
  wait(0);
}
static char *map(size_t pages) { return mmap(0, pages * 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
int main(void) {
  socket(AF_INET, SOCK_STREAM, 0);
  for (int i = 0; i < 64; i++) map(1); /* older gaps are used up */
  char *range = map(4);
  if (!CONTROL) munmap(range + 4096, 4096);
  run_child();
  munmap(range, 4 * 4096);
  run_child();
  puts("both children ran");
}
END
gcc -DCONTROL=$control hole.c -o hole || exit 2
run() { timeout -s KILL 10 "$nw" lab exec "$@" vm0 -- ./hole 2>&1 | tr '\n' ' '; echo "(exit status ${PIPESTATUS[0]})"; }
expected=$(run --plain 2>/dev/null) came=$(run 2>/dev/null)
printf 'expected (plain TCP): %s\nunder Nearwire:       %s\n' "$expected" "$came"
[[ $expected == both* ]] || exit 2
[ "$came" = "$expected" ] || exit 11
