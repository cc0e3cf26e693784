#!/usr/bin/python3
# Status: fixed
"""A socket on rings is closed or replaced by a `syscall` in libffi's memory. The next file with its number then reads
the old connection's bytes, and what is written to it goes to the old peer. No error comes.

Each way in which a number comes back is tried at once after the socket's last call. A change that the guest cannot see
at all is tried after a pause.

Control: the same calls go through libc.
"""
from rig.c_client import run

run(r"""
#include <sys/eventfd.h>
void* ffi_closure_alloc(size_t size, void** code);
void ffi_prep_closure_loc(), *binding = ffi_prep_closure_loc;  // A program that makes no closures would get no rings.
static long (*unseen)(long, long, long, long number);
static long call(long number, long a, long b) { return trigger ? unseen(a, b, 0, number) : syscall(number, a, b, 0); }
static int ends[2], spare[2], carrier[2], listener, terminal;
static struct sockaddr_in own = {AF_INET};
static int pass(int file) {
  struct { struct cmsghdr head; int file; } rights = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, file};
  struct msghdr message = {0, 0, &(struct iovec){&file, 1}, 1, &rights, sizeof rights};
  sendmsg(carrier[0], &message, 0), recvmsg(carrier[1], &message, 0);
  return rights.file;
}
// Each gives `ends` a file to read and one to write, one of which has the number `s`.
#define WAYS(X) \
  X(open, ends[0] = open(file, O_RDONLY), ends[1] = open(file, O_WRONLY | O_TRUNC)) \
  X(open_to_write, ends[1] = open(file, O_WRONLY | O_TRUNC), ends[0] = open(file, O_RDONLY)) \
  X(pipe, pipe(ends)) \
  X(second_end_of_pipe, close(hole), hole = -1, pipe2(ends, 0)) \
  X(socketpair, socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) \
  X(eventfd, ends[0] = ends[1] = eventfd(0, 0)) \
  X(memfd, ends[1] = memfd_create("", 0), sprintf(text, "/proc/self/fd/%d", s), ends[0] = open(text, O_RDONLY)) \
  X(dup, ends[0] = dup(spare[0]), ends[1] = dup(spare[1])) \
  X(fcntl, ends[1] = fcntl(spare[1], F_DUPFD, s), ends[0] = dup(spare[0])) \
  X(passing, ends[0] = pass(spare[0]), ends[1] = dup(spare[1])) \
  X(pidfd_getfd, ends[1] = syscall(SYS_pidfd_getfd, hole, spare[1], 0), ends[0] = dup(spare[0])) \
  X(accept, ends[0] = accept(listener, 0, 0), ends[1] = dup(caller)) \
  X(terminal, ends[1] = ioctl(terminal, TIOCGPTPEER, O_RDWR | O_NOCTTY), ends[0] = dup(terminal)) \
  X(unseen_pipe, call(SYS_pipe, (long)ends, 0), usleep(50000))
#define REPLACINGS(X) \
  X(dup2, ends[0] = call(SYS_dup2, spare[0], s), ends[1] = dup(spare[1])) \
  X(dup2_to_write, ends[1] = call(SYS_dup2, spare[1], s), ends[0] = dup(spare[0])) \
  X(dup2_of_connection, ends[1] = call(SYS_dup2, caller, s), ends[0] = accept(listener, 0, 0)) \
  X(dup2_after_fork, fork() ? wait(0) : (_exit(0), 0), ends[0] = call(SYS_dup2, spare[0], s), ends[1] = dup(spare[1])) \
  X(close_range, call(SYS_close_range, s, ~0U), pipe(ends))
static int caller, hole, s;
static void begin(void) {
  listener = socket(AF_INET, SOCK_STREAM, 0), listen(listener, 1), getsockname(listener, (void*)&own, &(socklen_t){sizeof own});
  caller = socket(AF_INET, SOCK_STREAM, 0), connect(caller, (void*)&own, sizeof own);
  hole = syscall(SYS_pidfd_open, getpid(), 0);
  s = warm(dial()), write(s, "the peer", 8), poll(&(struct pollfd){s, POLLIN}, 1, 5000), read(s, (char[1]){}, 1);
}
static void check(const char* way) {
  char got[9] = "";
  int is_right = (ends[0] == s || ends[1] == s) && write(ends[1], "new file", 8) == 8 &&
                 poll(&(struct pollfd){ends[0], POLLIN}, 1, 1000) == 1 && read(ends[0], got, 8) == 8 && !strcmp(got, "new file");
  if (!is_right) printf("%s gave '%s'\n", way, got);
  close(ends[0]), close(ends[1]), close(hole), close(caller), close(listener);
}
static int test(void) {
  char file[] = "/tmp/unseen-XXXXXX", text[32];
  close(warm(dial()));
  memcpy(ffi_closure_alloc(64, (void**)&unseen), "\x89\xc8\x0f\x05\xc3", 5);
  signal(SIGPIPE, SIG_IGN), close(mkstemp(file)), pipe(spare), socketpair(AF_UNIX, SOCK_DGRAM, 0, carrier);
  terminal = posix_openpt(O_RDWR), unlockpt(terminal);
#define AFTER_CLOSE(way, ...) begin(), call(SYS_close, s, 0), __VA_ARGS__, check(#way);
#define IN_PLACE(way, ...) begin(), __VA_ARGS__, usleep(50000), check(#way);
  WAYS(AFTER_CLOSE) REPLACINGS(IN_PLACE)
  return unlink(file), puts("done"), 0;
}
""", lambda said: said == "done", seconds=60, flags=["-Wl,-z,separate-code", "-l:libffi.so.8"])
