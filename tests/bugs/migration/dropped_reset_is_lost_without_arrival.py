#!/usr/bin/python3
# Status: open
# Fault: A peer's reset that comes after `vm depart --images` is lost if the VM runs on and is removed, or its host leaves just after the arrival. Its blocked read then waits for ever.
# Harm: delay
# Rank: 55
"""The agent drops resets from the departure until the dump, and only an arrival draws them again. Here the dump is given up,
and the VM is taken out of Nearwire by `vm remove`. Its read must still fail.

`control` runs `vm arrive` and waits for the error before the removal.
"""

import time

from rig.namespaces import CONTROL, NEARWIRE, main

READ = """
import socket
listener = socket.create_server(("", 7000))
print("listening", flush=True)
peer = listener.accept()[0]
try:
    while byte := peer.recv(1):
        peer.send(byte)
    print("ended with an end of file", flush=True)
except OSError as error:
    print("ended with", error, flush=True)
"""
ABORT = """
import select, socket, struct, sys, time
peer = socket.create_connection((sys.argv[1], 7000))
while not select.select([sys.stdin], [], [], 0.001)[0]:
    peer.send(b"x"), peer.recv(1)
time.sleep(1)  # so that nothing is left to be sent again
peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
peer.close()
print("aborted", flush=True)
input(), input()
"""


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    reader = db.python(NEARWIRE, READ)
    reader.said("listening", 60, "the server")
    client = web.python(NEARWIRE, ABORT, db.address)
    host.wait_for_rings()

    host.ask("vm", "depart", "db", "--images", rig.folder / "images")
    time.sleep(0.5)
    client.tell(), client.said("aborted", 60, "the reset")
    time.sleep(0.5)
    if CONTROL:
        host.ask("vm", "arrive", "db"), reader.said("ended", 60)
    host.ask("vm", "remove", "db")
    came = reader.said("ended", 15)
    print(f"expected: the read ends with ECONNRESET\ncame:     {came or 'it still waits after 15 s'}")
    return bool(came) and "reset" in came


main(case)
