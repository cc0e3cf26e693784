#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A program inherits a seccomp filter that refuses shutdown only for SHUT_RD, which it never asks for. The trial used
# other arguments, so the connection went to rings, and each bell that was to wake the server was refused.
#
# `control` refuses it for SHUT_WR.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >confine.c <<'END'
#include <errno.h>
#include <seccomp.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>
int main(int count, char **arguments) {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  seccomp_rule_add(filter, SCMP_ACT_ERRNO(EPERM), SCMP_SYS(shutdown), 1, SCMP_A1(SCMP_CMP_EQ, CONTROL ? SHUT_WR : SHUT_RD));
  setenv("NEARWIRE_SECCOMP_TRIAL", "yes", 1);
  return seccomp_load(filter) ? 2 : execvp(arguments[1], arguments + 1);
}
END
cat >client.c <<'END'
#include "tail.h"
int main(void) {
  int t = connect_to_peer();
  char byte = 0;
  for (int i = 0; i < 3000; ++i) i % 300 || usleep(100000), write(t, &byte, 1), read(t, &byte, 1);
  read_tail_and_exit(t, read);
}
END
gcc -w -DCONTROL=$control confine.c -o confine -lseccomp && gcc -w client.c -o client || exit 2
compare_tails ./confine ./client
exit $result
