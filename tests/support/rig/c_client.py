"""Runs a client (C, or any command) in vm1 against a small server in vm0, on plain TCP and then under Nearwire.

The client gets ADDRESS and TRIGGER (0 or 1) as arguments. The server echoes, except for these single bytes:
S stops reading for good, L is echoed 2.5 s late, and F is answered by 2,000,000 bytes and a close.
After DRAIN it reads slowly and answers nothing, until RESET on another connection has it reset this one.
"""

import subprocess
import tempfile

from rig.lab import conclude_in_lab, in_vm, lab
from rig.verdict import CONTROL, need

COMPILER = "cc"
SERVER = r"""
import socket, struct, threading, time
reset = threading.Event()
def serve(c):
    c.setsockopt(6, socket.TCP_NODELAY, 1)
    try:
        while data := c.recv(65536):
            if data == b"RESET": reset.set()
            if data[:5] == b"DRAIN":
                c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)), c.settimeout(5)
                while not reset.wait(0.001): c.recv(65536)
                break
            if data[:1] == b"S": time.sleep(1000)
            if data[:1] == b"L": time.sleep(2.5)
            if data[:1] == b"F": c.sendall(b"." * 2000000); break
            c.sendall(data)
    except OSError: pass
    c.close()
l = socket.create_server(("", 7000), backlog=1024)
print("up", flush=True)
while True: threading.Thread(target=serve, args=(l.accept()[0],), daemon=True).start()
"""
PRELUDE = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static const char* address;
static int trigger;
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static int dial(void) {
  struct sockaddr_in to = {AF_INET, htons(7000), {inet_addr(address)}};
  int s = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  if (connect(s, (void*)&to, sizeof to)) puts("SETUP: connect"), exit(2);
  setsockopt(s, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return s;
}
static unsigned segments(int s) { struct tcp_info i; socklen_t n = sizeof i; getsockopt(s, IPPROTO_TCP, TCP_INFO, &i, &n); return i.tcpi_data_segs_in; }
// Under Nearwire, until 30 answers in a row have come with no TCP segment.
static int warm(int s) {
  for (int round = 0; round < 2000; ++round) {
    unsigned before = segments(s);
    for (int i = 0; i < 30; ++i) { char c = 'x'; write(s, &c, 1); read(s, &c, 1); }
    if (segments(s) == before || (!getenv("LD_PRELOAD") && round == 5)) return s;
    usleep(5000);
  }
  puts("SETUP: not on rings"), exit(2);
}
static long write_for_long(int s) { return send(s, mmap(0, 1 << 30, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1 << 30, MSG_NOSIGNAL); }
static int test(void);
int main(int n, char** v) { setbuf(stdout, 0); address = v[1]; trigger = atoi(v[2]); return test(); }
"""
# A tracer that stops the thread which calls `be_traced` as it enters a system call for the nth time, until `tracer->go`.
# `finish_stopped_call` moves that stop to the call's end. A fork ends rings, so `start_tracer` comes first.
TRACER = r"""
#include <sys/ptrace.h>
#include <sys/user.h>
static volatile struct { int thread, traced, stopped, finish, go; }* tracer;
static void be_traced(void) { for (tracer->thread = gettid(); !tracer->traced;) usleep(1000); }
static int is_stopped_within(double seconds) { for (double end = now() + seconds; !tracer->stopped && now() < end;) usleep(1000); return tracer->stopped; }
static void finish_stopped_call(void) { for (tracer->finish = tracer->stopped; tracer->finish;) usleep(1000); }
static void start_tracer(long number, int nth) {
  struct user_regs_struct r = {0};
  tracer = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (fork()) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL), closefrom(0);
  while (!tracer->thread) usleep(1000);
  ptrace(PTRACE_SEIZE, tracer->thread, 0, 0), ptrace(PTRACE_INTERRUPT, tracer->thread, 0, 0);
  while (waitpid(tracer->thread, 0, __WALL) > 0 && !ptrace(PTRACE_GETREGS, tracer->thread, 0, &r) &&
         (nth -= r.orig_rax == number && r.rax == -ENOSYS))
    tracer->traced = 1, ptrace(PTRACE_SYSCALL, tracer->thread, 0, 0);
  for (tracer->stopped = nth == 0; !tracer->go; usleep(1000))
    if (tracer->finish) ptrace(PTRACE_SYSCALL, tracer->thread, 0, 0), waitpid(tracer->thread, 0, __WALL), tracer->finish = 0;
  _exit(0);
}
"""


def trial(plain, command, trigger, seconds):
    def start(vm, *words, **more):
        return subprocess.Popen([*in_vm(vm, plain), *words], stdout=subprocess.PIPE, text=True, **more)

    server = start("vm0", "/usr/bin/python3", "-c", SERVER)
    try:
        server.stdout.readline()
        client = start("vm1", *command, lab("addr", "vm0"), str(int(trigger)), stderr=subprocess.STDOUT)
        try:
            said = client.communicate(timeout=seconds)[0]
        except subprocess.TimeoutExpired:
            client.kill()
            said = client.communicate()[0] + f"HANG for {seconds} s"
    finally:
        server.kill(), server.wait()
    said = "; ".join(said.strip().splitlines())[:1500]
    if "SETUP" in said:
        raise RuntimeError(said)
    return said + (f" (exit status {client.returncode})" if client.returncode else "")


def run(source, is_right, suffix=".c", interpreter=(), seconds=25, flags=(), ways=()):
    """Each of `ways` is one more flag, with which the client is built and tried once."""

    def shows(*way):
        with tempfile.TemporaryDirectory() as work:
            path = f"{work}/Client{suffix}"
            with open(path, "w") as file:
                file.write(PRELUDE * (suffix == ".c") + source)
            command = [*interpreter, path]
            if suffix == ".c":
                command = [f"{work}/client"]
                subprocess.run([COMPILER, "-O1", "-w", "-pthread", "-Wl,-z,now", path, "-o", command[0], *flags, *way], check=True)
            expected, came = (trial(plain, command, not CONTROL, seconds) for plain in (1, 0))
        print(f"expected (plain TCP): {expected}\ncame (Nearwire):      {came}")
        need(is_right(expected), "plain TCP is not right")
        return not is_right(came)

    conclude_in_lab(lambda: any(map(shows, ways)) if ways else shows(), 2, 2)
