#!/bin/bash
# Status: fixed
#
# With no backstop, a program reads by a `syscall` that it has written into a known generator's memory. It must skip no byte.
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <linux/tcp.h>
#include "tail.h"
void *ffi_closure_alloc(size_t size, void **code);
void ffi_prep_closure_loc(), *binding = ffi_prep_closure_loc;  // A program that makes no closures would get no rings.
static unsigned segments(int s) {
  struct tcp_info info;
  return getsockopt(s, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}), info.tcpi_data_segs_in;
}
int main(void) {
  void *code;
  int s = connect_to_peer();
  char byte = 0;
  // The last exchanges come slowly for as long as a busy machine holds the agent up.
  for (int left = 3000; left > 0; --left) {
    unsigned before = segments(s);
    write(s, &byte, 1), read(s, &byte, 1);
    if (left <= 30 && getenv("LD_PRELOAD") && segments(s) != before) usleep(200000);
  }
  memcpy(ffi_closure_alloc(64, &code), OWN_READ, 5);
  read_tail_and_exit(s, CONTROL ? read : code);
}
END
gcc -w -DCONTROL=$control client.c -o client -Wl,-z,separate-code -l:libffi.so.8 || exit 2
compare_tails ./client
exit $result
