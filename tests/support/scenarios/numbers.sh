# shellcheck shell=bash
# Makes the programs `dynamic` and `static`. With a connection on rings, each sets its limit to 8,192, opens as many
# files as its argument says, and tells whether each got the lowest free number.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <sys/resource.h>
#include "tail.h"
int main(int count, char **arguments) {
  closefrom(3);
  int last = warm_connection();
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){8192, 8192});
  for (int left = atoi(arguments[1]); left > 0; --left)
    if (dup(0) != ++last) return !puts("a number was skipped");
  puts("each was the lowest");
}
END
gcc -w client.c -o dynamic && gcc -w -static client.c -o static && ulimit -n 8192 || exit 2
compare_numbers() {
  prints='each was the lowest' compare "$@"
}
