#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
#
# A program with no thread or socket runs a command by `pidfd_spawn` or `pidfd_spawnp`. The command must have the library.
# They came with glibc 2.39, so a small library stands in for them. As glibc's do, they spawn by a call inside libc.
# Where no library has them, a weak reference must find none.
#
# `control` makes a socket first.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >newer.c <<'END'
#include <dlfcn.h>
#define INSIDE_LIBC(name) \
  int pidfd_##name(void* a, void* b, void* c, void* d, void* e, void* f) { \
    return ((int (*)())dlsym(dlopen("libc.so.6", RTLD_LAZY), "posix_" #name))(a, b, c, d, e, f); \
  }
INSIDE_LIBC(spawn)
INSIDE_LIBC(spawnp)
END
cat >spawner.c <<'END'
#include <errno.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/wait.h>
extern char** environ;
__attribute__((weak)) int SPAWN();
int main(void) {
  char* words[] = {"grep", "-om1", "libnearwire", "/proc/self/maps", 0};
  int child;
  if (CONTROL) socket(AF_INET, SOCK_STREAM, 0);
  int error = SPAWN ? SPAWN(&child, "/bin/grep", NULL, NULL, words, environ) : ENOSYS;
  wait(0);
  puts(error == 0 ? "started" : !SPAWN ? "missing" : "failed");
}
END
gcc -w -shared -fPIC newer.c -o libnewer.so || exit 2
for function in pidfd_spawn pidfd_spawnp; do
  gcc -w -DCONTROL=$control -DSPAWN=$function spawner.c -Wl,--no-as-needed "$PWD/libnewer.so" -o spawner || exit 2
  gcc -w -DCONTROL=$control -DSPAWN=$function spawner.c -o alone || exit 2
  came=$(run vm1 -- ./spawner)
  alone=$(run vm1 -- ./alone)
  echo "$function gave: $came, and with libc alone: $alone"
  [[ $came == *started* ]] || exit 2
  [[ $came == libnearwire* && ($alone == missing* || $alone == libnearwire*) ]] || exit 11
done
