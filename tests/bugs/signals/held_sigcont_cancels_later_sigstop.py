#!/usr/bin/python3
# Status: fixed
"""A program with a handler for SIGCONT gets that signal in a read, and a stop just afterwards. The guest sends the SIGCONT to
itself again, which discards the stop. A tracer sets the moment, and the stop is a blocked SIGTSTP, so that the program can look for it.
The same happens with the two signals the other way round.

`control` sends the second signal once the first one's handler has run.
"""

from rig.c_client import run

run(r"""
#include <sys/ptrace.h>
static const int orders[2][2] = {{SIGCONT, SIGTSTP}, {SIGTSTP, SIGCONT}};
static volatile struct { int begun, handled, sent, sender; }* rounds;
static void on_first(int signal, siginfo_t* info, void* context) { rounds->sender = info->si_pid, ++rounds->handled; }
static int sleeps(int process) {
  char text[64], state = 0;
  sprintf(text, "/proc/%d/stat", process);
  FILE* file = fopen(text, "r");
  fscanf(file, "%*d %*s %c", &state), fclose(file);
  return state == 'S';
}
static void send_signals(int reader) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (int round = 0, status; round < 2; rounds->sent = ++round) {
    while (rounds->begun == round || !sleeps(reader)) usleep(1000);
    ptrace(PTRACE_SEIZE, reader, 0, 0), kill(reader, orders[round][0]);
    while (waitpid(reader, &status, __WALL) > 0 && WSTOPSIG(status) != orders[round][0])
      ptrace(PTRACE_CONT, reader, 0, status >> 16 ? 0 : WSTOPSIG(status));
    if (trigger) kill(reader, orders[round][1]);
    ptrace(PTRACE_DETACH, reader, 0, orders[round][0]);
    while (rounds->handled == round) usleep(1000);
    if (!trigger) kill(reader, orders[round][1]);
  }
  _exit(0);
}
static int test(void) {
  rounds = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  int sender = fork();
  if (!sender) send_signals(getppid());
  int s = warm(dial());
  setsockopt(s, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1}, sizeof(struct timeval));
  for (int round = 0; round < 2; ++round) {
    sigset_t second = {0};
    char byte;
    sigaction(orders[round][0], &(struct sigaction){.sa_sigaction = on_first, .sa_flags = SA_SIGINFO}, 0);
    sigaddset(&second, orders[round][1]), sigprocmask(SIG_SETMASK, &second, 0);
    for (++rounds->begun; rounds->handled == round;) read(s, &byte, 1);
    while (rounds->sent == round) usleep(1000);
    int is_pending = sigtimedwait(&second, 0, &(struct timespec){0}) > 0;
    puts(rounds->handled != round + 1 || rounds->sender != sender ? "wrong delivery" : is_pending ? "both came" : "the second was lost");
  }
  return 0;
}
""", lambda said: said == "both came; both came", seconds=120)
