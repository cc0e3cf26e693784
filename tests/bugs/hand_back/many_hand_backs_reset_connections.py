#!/usr/bin/python3
# Status: fixed
"""With the agent up and idle, starting a helper resets most of a server's connections, if many have unread
bytes.

A server has 2,000 inheritable connections, each with 100 bytes unread in its ring. It runs /bin/true with
an empty environment. The call stalls for many seconds, and the server then reads ECONNRESET on a large part
of its connections. The helper never touches them. In the control the helper keeps the environment.
"""

import collections
import errno
import resource
import socket
import subprocess
import time

from rig.roles import (
    CONTROL,
    NotSetUp,
    address,
    expect,
    hear,
    in_ring,
    need_ring,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)
from rig.warming import rounds_onto_rings


COUNT = 2000


def raise_limit():
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, 16384), hard))


def client(host):
    raise_limit()
    every = [socket.create_connection((host, 7000)) for _ in range(COUNT)]
    for _ in rounds_onto_rings(every[0], 40, *every[1:]):
        [s.send(b"x") for s in every], [s.recv(1) for s in every]
    time.sleep(0.3)
    [s.sendall(b"A" * 100) for s in every]
    print("sent")
    wait_to_be_told()


def server(control):
    raise_limit()
    listener = socket.create_server(("", 7000), backlog=4096)
    print("listening")
    every = [listener.accept()[0] for _ in range(COUNT)]
    for _ in range(40):
        [s.send(s.recv(1)) for s in every]
    wait_to_be_told()
    print("unread", min(in_ring(s) for s in every[::200]))
    [s.set_inheritable(True) for s in every]
    began = time.time()
    subprocess.run(["/bin/true"], env=None if control else {}, close_fds=False)
    print(f"took {time.time() - began:.1f} s")
    results = collections.Counter()
    for s in every:
        try:
            results[f"read {len(s.recv(1000, socket.MSG_DONTWAIT))} bytes"] += 1
        except OSError as error:
            results["got " + errno.errorcode[error.errno]] += 1
    print("; ".join(f"{count} {what}" for what, count in results.items()))


def case():
    expect(reader := start(0, server, CONTROL), "listening")
    if hear(start(1, client, address(0)), 40) != "sent":
        raise NotSetUp("the client did not finish")
    tell(reader)
    need_ring(expect(reader, "unread"))
    print("the helper", hear(reader, 60))
    return verdict(f"{COUNT} read 100 bytes", hear(reader))


run(case)
