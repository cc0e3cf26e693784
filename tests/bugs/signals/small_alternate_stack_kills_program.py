#!/usr/bin/python3
# Status: fixed
"""A handler on an alternate stack with a guard page writes a byte to a socket. The stack has room for the kernel's frame and 1 KiB more.
The short path probes 2 KiB down, and the fault that should send it to the spare stack cannot be delivered: the process dies.

Control: 8 KiB more.
"""
from rig.c_client import run

run(r"""
static int s;
static char* volatile lowest;
static void measure(int signal) { lowest = __builtin_frame_address(0); }
static void report(int signal) { write(s, "y", 1); }
static void use(void* handler, char* stack, size_t size) {
  sigaltstack(&(stack_t){stack, 0, size}, 0), sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handler, .sa_flags = SA_ONSTACK}, 0), raise(SIGUSR1);
}
static int test(void) {
  setrlimit(RLIMIT_CORE, &(struct rlimit){});
  s = warm(dial());
  char* stack = (char*)mmap(0, 4096 + 65536, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + 4096, c = 0;
  mprotect(stack - 4096, 4096, PROT_NONE);
  use(measure, stack, 65536);
  use(report, stack, stack + 65536 - lowest + (trigger ? 1024 : 9216));
  read(s, &c, 1);
  return printf("got %c\n", c), 0;
}
""", lambda said: said == "got y")
