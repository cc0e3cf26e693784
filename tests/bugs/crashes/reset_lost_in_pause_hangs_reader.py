#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""While two readers' VM is paused, their peer on another host aborts one connection. It closes the other behind some last bytes, which
its kernel soon gives up. Neither reader may wait for ever, as both do on plain TCP, and a third connection must go on.
"""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.commands import until
from rig.lab import lab
from rig.pair import outcome
from rig.roles import address, expect, hear, run, start, tell, verdict


def serve():
    Path("/proc/sys/net/ipv4/tcp_orphan_retries").write_text("1")
    listener = socket.create_server(("", 7000))
    print("listening")
    aborted, closed, kept = (listener.accept()[0] for _ in range(3))
    input()
    aborted.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    aborted.close(), closed.send(b"last"), closed.close()
    until(lambda: " 04 " not in Path("/proc/self/net/tcp").read_text(), 60, "the end of FIN_WAIT1")
    print("ended")
    input()
    kept.send(b"on")
    input()


def read(host):
    *ended, kept = (socket.create_connection((host, 7000)) for _ in range(3))
    print("reading")
    print(*ThreadPoolExecutor().map(lambda each: outcome(lambda: each.recv(9)), ended))
    print(outcome(lambda: kept.recv(9)))


def case():
    server = start(0, serve)
    expect(server, "listening")
    reader = start(2, read, address(0))
    expect(reader, "reading")
    time.sleep(2)  # so that the look after the VM's start is over
    lab("pause", "vm2")
    tell(server)
    expect(server, "ended")
    lab("resume", "vm2")
    if verdict("ECONNRESET ECONNRESET", hear(reader, 20)):
        return True
    tell(server)
    return verdict("2", hear(reader, 20))


run(case, 2, 2)
