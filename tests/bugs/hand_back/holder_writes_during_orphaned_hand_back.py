#!/usr/bin/python3
# Status: fixed
"""If a process is killed during its hand-back, bytes that its forked child writes just then vanish from the
stream.

A server with unread ring bytes forks a child that only writes numbered records. The server passes the
socket on with SCM_RIGHTS, and is killed 0 to 2 ms later. On TCP the child is not disturbed. Here the client
finds records missing in the middle of the stream, with no error, or the child gets an error on a healthy
connection. It is a race, so 150 connections are tried. In the control the server is killed 50 ms after the
pass.
"""

import array
import collections
import ctypes
import errno
import os
import signal
import socket
import struct
import time

from rig.roles import CONTROL, address, expect, hear, in_ring, need_ring, run, start, warm


ROUNDS = 150


def client(host):
    for _ in range(ROUNDS):
        with socket.create_connection((host, 7000)) as s:
            for _ in range(2000):
                s.send(b"x"), s.recv(1)
            s.sendall(b"A" * 50000)
            data, end = b"", "EOF"
            s.settimeout(3)
            try:
                while more := s.recv(1 << 20):
                    data += more
            except OSError as error:
                end = errno.errorcode.get(error.errno, "silence")
            numbers = array.array("I", data[: len(data) // 4 * 4])
            wrong = next((place for place, number in enumerate(numbers) if place != number), None)
            print(
                f"whole, then {end}"
                if wrong is None
                else f"a gap of {numbers[wrong] - wrong} records, then {end}"
            )


def writer(s):
    result, until = "all writes succeeded", time.time() + 0.03
    try:
        for number in range(1 << 20):
            s.send(struct.pack("I", number))
            if time.time() > until:
                break
        s.shutdown(socket.SHUT_WR), s.recv(50000, socket.MSG_WAITALL)
    except OSError as error:
        result = "the child got " + errno.errorcode[error.errno]
    os.write(1, f"{result}\n".encode())
    os._exit(0)


def server(control):
    listener = socket.create_server(("", 7000))
    print("listening")
    ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
    for attempt in range(ROUNDS):
        out, into = os.pipe()
        if (parent := os.fork()) == 0:
            s = warm(listener.accept()[0], False, 2000)
            time.sleep(0.01)
            print("unread", in_ring(s))
            if os.fork() == 0:
                writer(s)
            one, other = socket.socketpair()
            time.sleep(0.005), os.write(into, b".")
            socket.send_fds(one, [b"."], [s.fileno()])
            time.sleep(5)
        os.read(out, 1)
        time.sleep(0.05 if control else attempt % 40 * 0.00005)
        os.kill(parent, signal.SIGKILL)
        os.wait(), os.wait(), os.close(out), os.close(into)


def case():
    expect(holder := start(0, server, CONTROL), "listening")
    peer, results, in_rings = start(1, client, address(0)), collections.Counter(), 0
    until = time.time() + 70
    for _ in range(ROUNDS):
        if time.time() > until:
            break
        in_rings += int(expect(holder, "unread"))
        results[f"{hear(holder)}; the client read: {hear(peer)}"] += 1
    need_ring(in_rings)
    print("expected: each time, all writes succeeded; the client read: whole, then EOF")
    for what, count in results.most_common(12):
        print(f"came:     {count} x {what}")
    return int(list(results) != ["all writes succeeded; the client read: whole, then EOF"])


run(case)
