# shellcheck shell=bash
# Makes a jail with /bin/echo, and the launchers `static` and `dynamic`. Each takes some steps, and executes its other
# arguments. `compare_greetings` runs a chain of them that ends in /bin/echo.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >step.c <<'END'
#include <fcntl.h>
#include <seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
// Each letter of the first argument is a step.
int main(int count, char **arguments) {
  char *copy[2] = {0};
  int next = open(arguments[2], O_RDONLY | O_CLOEXEC);
  asprintf(copy, "LD_PRELOAD=%s", getenv("LD_PRELOAD") ?: "");
  for (char *step = arguments[1]; *step; ++step) switch (*step) {
    case 'n': socket(2, 1, 0); break;
    case 'c': if (chroot("jail")) return 2; break;
    case 'f': if (!CONTROL && seccomp_load(seccomp_init(SCMP_ACT_ALLOW))) return 2; break;
    case 'v': setenv("NEARWIRE_SECCOMP_TRIAL", "yes", 1); break;
    case 'x': fexecve(next, arguments + 2, copy); break;
    case 'r': asm volatile("syscall" : : "a"(59), "D"(arguments[2]), "S"(arguments + 2), "d"(copy) : "memory"); break;
  }
  execv(arguments[2], arguments + 2);
}
END
gcc -w -static -DCONTROL=$control step.c -o static -lseccomp && gcc -w -DCONTROL=$control step.c -o dynamic -lseccomp || exit 2
mkdir jail && ldd /bin/echo | grep -o '/[^ ]*' | xargs cp --parents -L -t jail /bin/echo || exit 2
compare_greetings() {
  prints='220 ready' compare "$@" /bin/echo 220 ready
}
