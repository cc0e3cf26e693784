#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""With `fleet.partition_ms = "patient"`, a server is killed in a download, and its link is deleted a second later. The
hosts are well. The reader stays blocked for a minute.

`control`: the default patience.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, now, run, sh, told

SERVE = """
listener = socket.create_server(("", 7000))
background("w", lambda: listener.accept()[0].sendall(bytes(50_000_000)))
"""
READ = """
reader = socket.socket()
reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
reader.connect(("10.0.0.2", 7000))
def read():
    while reader.recv(16384): time.sleep(0.05)
    return "EOF"
background("c", read)
"""


def case():
    one, two = (Host(n, settings=[] if CONTROL else ["fleet.partition_ms=patient"]) for n in (1, 2))
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server(SERVE), client(READ)
    time.sleep(1.5)
    server.program.kill(), server.program.wait(), server.process.kill()
    time.sleep(1)
    need(client("outcome('c', 0)") is None, "the download was over too soon")
    sh(f"ip -n {two.ns} link del {server.link}")
    gone = now()
    end = client("outcome('c', 20)")
    print("expected: ECONNRESET, long before a minute; came:", told(end, gone))
    return bool(end) and end[0] == "ECONNRESET"


run(case)
