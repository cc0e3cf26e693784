// A program outside Nearwire whose SIGBUS action happens to have the guest's two flags.
#include <signal.h>
#include <unistd.h>

static void complain(int signal) {
  _exit(write(1, "SIGBUS\n", 7) + signal);
}

int main(void) {
  sigaction(SIGBUS, &(struct sigaction){.sa_handler = complain, .sa_flags = SA_NOCLDSTOP | SA_NOCLDWAIT}, 0);
  return execl("/bin/echo", "echo", "executed", NULL);
}
