#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: ran
#
# These run on plain TCP and die under Nearwire: a GCC AddressSanitizer build that defines
# __asan_default_options; a static program that sets GS by `wrgsbase`; and a dynamic program that points FS
# elsewhere for a moment by `wrfsbase`, as emulators and user-level threads do.
#
# `control` leaves out the definition and the two instructions.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >asan.c <<'END'
#include <stdio.h>
#if !CONTROL
const char *__asan_default_options(void) { return "detect_leaks=0"; }
#endif
int main(void) { puts("ran"); }
END
cat >segment.c <<'END'
#include <immintrin.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>
static char area[1 << 16];
int main(int count, char **arguments) {
  int s = socket(AF_INET, SOCK_STREAM, 0);
  unsigned long own = _readfsbase_u64(), other = (unsigned long)area + sizeof area / 2;
  if (!CONTROL) arguments[1][0] == 'g' ? _writegsbase_u64(other) : _writefsbase_u64(other);
  close(s);
  _writefsbase_u64(own);
  puts("ran");
}
END
gcc -DCONTROL=$control -fsanitize=address asan.c -o asan || exit 2
gcc -DCONTROL=$control -mfsgsbase -static segment.c -o static || exit 2
gcc -DCONTROL=$control -mfsgsbase -Wl,-z,now segment.c -o dynamic || exit 2
compare ./asan
compare ./static gs
compare ./dynamic fs
exit $result
