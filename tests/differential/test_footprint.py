"""What the library adds to a program that has no use for it."""

import os
import subprocess

from harness import BUILD, PYTHON

LIBRARY = BUILD / "lib" / "nearwire" / "libnearwire.so"
LIBC = "/lib/x86_64-linux-gnu/libc.so.6"

# Uses everything that Nearwire intercepts except a TCP socket, and then lists what the process holds.
NO_TCP = """
import os, select, signal, socket, subprocess
signal.signal(signal.SIGUSR1, print)
one, other = socket.socketpair()
datagrams = socket.socket(type=socket.SOCK_DGRAM)
epoll = select.epoll()
epoll.register(other, select.EPOLLIN)
epoll.poll(0.001)
select.select([other], [], [], 0.001)
one.send(b"x")
other.recv(1)
subprocess.run("true")
print(sorted(os.listdir("/proc/self/fd")), len(os.listdir("/proc/self/task")))
print([line for line in open("/proc/self/maps") if "memfd" in line])
"""


def exported(library):
    listing = subprocess.check_output(["nm", "-Dj", "--defined-only", library], text=True)
    return {name.partition("@")[0] for name in listing.split()}


def test_exports_only_triggers():
    names = exported(LIBRARY)
    assert {"socket", "pthread_create", "execve"} <= names and not {"close", "poll", "sigaction"} & names
    assert names - exported(LIBC) == {"__asan_default_options", "__gmon_start__"}


def test_needs_no_library():
    headers = subprocess.check_output(["objdump", "-p", LIBRARY], text=True)
    assert "NEEDED" not in headers and "Version References" not in headers


def test_program_without_tcp_gains_no_thread_descriptor_or_shared_memory(lab):
    command = ["vm0", PYTHON, "-c", NO_TCP]
    assert lab.run(*command).stdout == lab.run(*command, plain=True).stdout
    assert LIBRARY.name in lab.run("vm0", "cat", "/proc/self/maps").stdout


def page_faults(environment):
    child = os.posix_spawn("/bin/true", ["true"], environment)
    return os.wait4(child, 0)[2].ru_minflt


def test_loading_touches_few_pages():
    assert page_faults({"LD_PRELOAD": str(LIBRARY)}) - page_faults({}) < 40


# The sockets' records fill 150 pages or more.
FORKS_BESIDE_SOCKETS = """
import os, socket
def faults():
    if (child := os.fork()) == 0:
        os.dup2(os.pipe()[0], 0)
        os.execv("/bin/true", ["true"])
    return os.wait4(child, 0)[2].ru_minflt
socket.socket().detach()
few = min(faults() for _ in range(10))
for _ in range(900):
    socket.socket().detach()
print(min(faults() for _ in range(10)) - few)
"""


def test_child_that_only_executes_copies_no_socket(lab):
    assert int(lab.run("vm0", PYTHON, "-c", FORKS_BESIDE_SOCKETS).stdout) < 60
