#!/usr/bin/python3
# Status: fixed
"""A peer's reset that arrives during the hand-back of a half-closed socket is lost, and the reader waits
for ever.

A client sends a request, shuts the connection for writing, and has the start of the answer unread in its
ring. It passes the socket on with SCM_RIGHTS. At about that time the server closes, with the request
unread. On TCP the reader gets ECONNRESET. Here the socket stays in FIN-WAIT-2 with no peer and no timer,
and its read never returns. The window is under a millisecond, so 200 connections are tried, with the close
0 to 2 ms after the start of the pass. In the control the server closes after the pass. It shows most often
on one core (`taskset -c 0`), and may not show on several quiet ones.
"""

import collections
import os
import socket
import time

from rig.roles import (
    CONTROL,
    address,
    expect,
    hear,
    in_ring,
    lab,
    need_ring,
    read_to_end,
    run,
    start,
    verdict,
    wait_to_be_told,
)
from rig.warming import rounds_onto_rings


COUNT = 200


def client(host, signals, control):
    every = [socket.create_connection((host, 7000)) for _ in range(COUNT)]
    for _ in rounds_onto_rings(every[0], 60, *every[1:]):
        [s.send(b"x") for s in every], [s.recv(1) for s in every]
    for s in every:
        s.sendall(b"request")
    time.sleep(0.5)
    for s in every:
        s.shutdown(socket.SHUT_WR)
    print("unread", min(map(in_ring, every[::20])))
    (one, other), passed = socket.socketpair(), []
    for s in every:
        control or os.write(signals, b".")
        socket.send_fds(one, [b"."], [s.fileno()]), s.close()
        passed += socket.recv_fds(other, 1, 1)[1]
        control and os.write(signals, b".")
        time.sleep(0.02)
    time.sleep(10)
    results = collections.Counter(read_to_end(each, 0.01).split("then ")[1] for each in passed)
    print("; ".join(f"{count} {what}" for what, count in sorted(results.items())))
    wait_to_be_told()


def server(signals):
    listener = socket.create_server(("", 7000), backlog=COUNT)
    print("listening")
    every = [listener.accept()[0] for _ in range(COUNT)]
    for _ in range(60):
        [s.send(s.recv(1)) for s in every]
    time.sleep(0.2)
    [s.sendall(b"A" * 100) for s in every]
    for index, s in enumerate(every):
        os.read(signals, 1)
        time.sleep(index % 40 * 0.00005)
        s.close()


def case():
    out, into = os.pipe()
    expect(start(0, server, out, pass_fds=[out]), "listening")
    reader = start(1, client, address(0), into, CONTROL, pass_fds=[into])
    need_ring(expect(reader, "unread"))
    result = verdict(f"{COUNT} ECONNRESET", hear(reader, 60))
    for vm in "vm0", "vm1":
        left = lab("exec", "--plain", vm, "--", "ss", "-Htno").splitlines()
        print(f"{len(left)} connections are left in {vm}", *left[:1])
        if result:
            print(lab("exec", "--plain", vm, "--", "nstat", "-as"))
    return result


run(case)
