#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A switch keeps `db` on TCP. A second container asks for that name too, gets `db-2`, and uses rings.

`control` starts no container before it.
"""

from rig.box import CONTROL, NEARWIRE, PYTHON, main, run

SERVER = """import socket
peer = socket.create_server(('', 7000)).accept()[0]
while data := peer.recv(100): peer.sendall(data)"""
CLIENT = """import socket, time
while (peer := socket.socket()).connect_ex(('10.88.0.10', 7000)): time.sleep(0.05)
for turn in range(100000):
    peer.sendall(b'x'), peer.recv(1), time.sleep(0.001)
    if turn == 500: print('talked')"""


def case(host):
    host.use_podman()
    host.start_agent()
    run(NEARWIRE, "agent", "tcp", "--vm", "db")
    is_marked = "db on TCP (no such VM now)" in run(NEARWIRE, "status").stdout
    if not CONTROL:
        host.podman_run("-d", "--name=db", command=["sleep", "100"])
    host.podman_run("-d", "--ip=10.88.0.10", "--annotation=nearwire/name=db", command=[*PYTHON, SERVER])
    host.podman_run("-d", "--name=client", command=[*PYTHON, CLIENT])
    host.await_log("client", "talked")
    listing = run(NEARWIRE, "ss", "client").stdout
    print(f"expected: no ring bytes, for the operator's switch\ncame:     {host.ring_bytes('client')}\n{listing}")
    return host.ring_bytes("client") == 0 and "operator's switch" in listing and (is_marked or CONTROL)


main(case)
