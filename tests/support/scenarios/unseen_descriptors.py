"""A client that changes its descriptors by a `syscall` in libffi's memory, or in the control through libc."""

from rig.c_client import run

SOURCE = r"""
void* ffi_closure_alloc(size_t size, void** code);
void ffi_prep_closure_loc(), *binding = ffi_prep_closure_loc;  // A program that makes no closures would get no rings.
static long (*unseen)(long, long, long, long number);
static long call(long number, long a, long b) { return trigger ? unseen(a, b, 0, number) : syscall(number, a, b, 0); }
static int s, ends[2];
// `s` is on rings with "he peer" unread, and `ends` is an empty pipe.
static void begin(void) {
  pipe2(ends, O_NONBLOCK), s = warm(dial());
  write(s, "the peer", 8), poll(&(struct pollfd){s, POLLIN}, 1, 5000), read(s, (char[1]){}, 1);
}
static void check(const char* way, int file, const char* expected) {
  char got[32] = "";
  if (read(file, got, sizeof got - 1), strcmp(got, expected)) printf("%s gave '%s'\n", way, got);
}
static void steps(void);
static int test(void) {
  close(warm(dial()));
  memcpy(ffi_closure_alloc(64, (void**)&unseen), "\x89\xc8\x0f\x05\xc3", 5);
  return signal(SIGPIPE, SIG_IGN), steps(), puts("done"), 0;
}
"""


def run_steps(source):
    """`source` defines `steps`, which prints nothing if the product is right."""
    run(SOURCE + source, lambda said: said == "done", seconds=60, flags=["-Wl,-z,separate-code", "-l:libffi.so.8"])
