#!/usr/bin/python3
# Status: fixed
"""A holder that arrives while another is splicing from the ring makes the connection reset, and its unread
bytes are lost.

A server splices 16 bytes at a time from a connection with 60,000 unread into a pipe. It is stopped by
SIGSTOP at some moment, a process under Nearwire takes the socket with pidfd_getfd and reads 16 bytes, and
the server goes on. Together they should get 60,000 bytes and EOF. It is a race, so up to 40 connections are
tried. In the control the server uses read in place of splice.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import select
import signal
import socket
import sys
import time

from rig.roles import (
    CONTROL,
    address,
    expect,
    in_ring,
    need_ring,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
    warm,
)


ROUNDS = 40


def client(host):
    for _ in range(ROUNDS):
        with warm(socket.create_connection((host, 7000)), True) as s, contextlib.suppress(OSError):
            s.sendall(b"A" * 60000), time.sleep(0.15)  # The shutdown recalls the bytes.
            s.shutdown(socket.SHUT_WR), s.recv(1)


def server(control):
    listener = socket.create_server(("", 7000))
    print("listening")
    for _ in range(ROUNDS):
        with warm(listener.accept()[0], False) as s:
            (out, into), end = os.pipe(), "EOF"
            fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, 1 << 20)
            time.sleep(0.05)
            print("holding", s.fileno(), max(in_ring(s), 0))
            total = 0
            try:
                while (os.write(into, s.recv(16)) if control else os.splice(s.fileno(), into, 16)) > 0:
                    total += len(os.read(out, 4096))
            except OSError as error:
                end = errno.errorcode[error.errno]
            os.set_blocking(out, False)
            with contextlib.suppress(BlockingIOError):
                total += len(os.read(out, 4096))
            print("got", total, end)
            wait_to_be_told()


def taker(pid):
    for line in sys.stdin:
        taken = ctypes.CDLL(None).syscall(438, os.pidfd_open(pid), int(line), 0)  # pidfd_getfd
        print("got", len(os.read(taken, 16)))
        os.close(taken)


def case():
    expect(holder := start(0, server, CONTROL), "listening")
    start(1, client, address(0))
    second, in_rings = start(0, taker, holder.pid), 0
    for attempt in range(ROUNDS):
        descriptor, unread = expect(holder, "holding").split()
        in_rings += int(unread)
        time.sleep(0.001), holder.send_signal(signal.SIGSTOP), time.sleep(0.01)
        second.stdin.write(descriptor.encode() + b"\n")
        if not select.select([second.stdout], [], [], 1)[0]:
            holder.send_signal(signal.SIGCONT)
        taken = int(expect(second, "got"))
        holder.send_signal(signal.SIGCONT)
        total, end = expect(holder, "got").split()
        if (came := f"{int(total) + taken} bytes, then {end}") != "60000 bytes, then EOF":
            break
        tell(holder)
    need_ring(in_rings)
    print("connections tried:", attempt + 1)
    return verdict("60000 bytes, then EOF", came)


run(case)
