#!/usr/bin/python3
# Status: fixed
"""After exec, the next program reads past the unread ring bytes, with no error.

Part 1: the program reads in an ifunc resolver, before the library has started. Part 2: the program is
dynamically linked but does not use libc, so it is foretold to have a guest and has none that sees its
calls. In the control an ordinary program reads in main.
"""

import os
import socket
import subprocess
import tempfile
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    hear,
    in_ring,
    need_ring,
    run,
    runs,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


CALLS = r"""
static long call(long number, long a, long b, long c) {
  asm volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
  return number;
}
static char bytes[4096];
static void copy(void) {
  for (long count; (count = call(0, 9, (long)bytes, sizeof bytes)) > 0;) call(1, 1, (long)bytes, count);
  call(1, 1, (long)"\n", 1);
}
"""
PROGRAMS = {
    "ordinary": ("int main() { copy(); }", []),
    "ifunc": (
        "static void none(void) {} static void* choose(void) { copy(); return none; }"
        'static void chosen(void) __attribute__((ifunc("choose"))); int main() { chosen(); }',
        [],
    ),
    "no libc": (
        "void _start() { copy(); call(231, 0, 0, 0); }",
        ["-nostdlib", "-pie", "-fno-stack-protector"],
    ),
}


def client(host, port):
    s = connected(host, port)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    s.sendall(b"B" * 500)
    s.shutdown(socket.SHUT_WR)
    wait_to_be_told()


def server(port, program):
    s = accepted(port)
    time.sleep(0.2)
    print("unread", in_ring(s))
    os.dup2(s.fileno(), 9)
    os.execv(program, [program])


def part(port, name):
    with tempfile.TemporaryDirectory() as folder:
        source, options = PROGRAMS[name]
        subprocess.run(
            ["cc", "-w", *options, "-xc", "-", "-o", f"{folder}/next"],
            input=(CALLS + source).encode(),
            check=True,
        )
        expect(reader := start(0, server, port, f"{folder}/next"), "listening")
        writer = start(1, client, address(0), port)
        need_ring(expect(reader, "unread"))
        time.sleep(0.3), tell(writer)
        print(name + ":")
        return verdict("1000 A, 500 B", runs(hear(reader).encode()))


run(lambda: part(7000, "ordinary") if CONTROL else part(7000, "ifunc") | part(7001, "no libc"))
