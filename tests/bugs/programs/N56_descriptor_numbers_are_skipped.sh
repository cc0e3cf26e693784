#!/bin/bash
# A program with a connection on rings opens 5,000 files. Each should get the lowest free number, but those of the
# guest's own descriptors were skipped.
#
# `control` opens 1,000.
# shellcheck source=tail.sh
. "$(dirname "$0")/tail.sh"

cat >client.c <<'END'
#include "tail.h"
int main(int count, char **arguments) {
  closefrom(3);
  int last = warm_connection();
  for (int left = atoi(arguments[1]); left > 0; --left)
    if (dup(0) != ++last) return !puts("a number was skipped");
  puts("each was the lowest");
}
END
gcc -w client.c -o client && ulimit -n 8192 || exit 2
compare ./client $((control ? 1000 : 5000))
[[ $expected == "each was the lowest"* ]] || exit 2
exit $result
