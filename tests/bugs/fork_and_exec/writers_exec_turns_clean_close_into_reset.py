#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a writer executes another program, which reads its peer's clean close as a reset.

Each reader is busy while the writer has 1,000 bytes, or one, in its ring. It then reads them and closes, or
is killed on them. The next program runs under Nearwire or outside it. The control leaves the agent running.
"""

import itertools
import os
import socket
import sys
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    in_ring,
    lab,
    need_ring,
    read_to_end,
    role_command,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


def successor(descriptor):
    print("executed")
    print("read", read_to_end(descriptor, 15))


def client(host, port, count, is_outside):
    s = connected(host, port)
    s.sendall(b"A" * (count - 1) + b"Z")
    wait_to_be_told()
    s.set_inheritable(True)
    os.execve(sys.executable, role_command(successor, s.fileno()), {} if is_outside else os.environ)


def server(port, count):
    with accepted(port) as s:
        time.sleep(0.2)
        print("unread", in_ring(s))
        wait_to_be_told()
        came = s.recv(count, socket.MSG_WAITALL)
        print("read", came == b"A" * (count - 1) + b"Z", read_to_end(s.fileno(), 0))


def case():
    pairs, wrong = [], 0
    for port, kind in enumerate(itertools.product((1000, 1), (False, True), (False, True)), 7000):
        count, is_outside, dies = kind
        expect(reader := start(0, server, port, count), "listening")
        pairs.append((reader, start(1, client, address(0), port, count, is_outside), dies))
        need_ring(expect(reader, "unread"))
    CONTROL or lab("pause", "host0")
    for _, writer, _ in pairs:
        tell(writer)
    for reader, writer, dies in pairs:
        expect(writer, "executed")
        reader.kill() if dies else tell(reader)
        wrong |= not dies and verdict("True nothing, then silence", expect(reader, "read"))
        wrong |= verdict(f"nothing, then {'ECONNRESET' if dies else 'EOF'}", expect(writer, "read"))
    return wrong


run(case)
