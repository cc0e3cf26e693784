#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
"""Nearwire is uninstalled as documented (leave, stop, remove the files) under a running inetd-style server,
which gives each connection to a new program as its input, output and error. From then on every client gets
"ERROR: ld.so: object '.../libnearwire.so' from LD_PRELOAD cannot be preloaded ..." in front of its answer,
with no error.

Control: the agent leaves and stops, and the files stay.
"""

import shutil

from rig.namespaces import CONTROL, NEARWIRE, install, main


INETD = """
import socket, subprocess
listener = socket.create_server(("", 7000))
print("listening", flush=True)
while True:
    with listener.accept()[0] as peer:
        subprocess.run(["cat"], stdin=peer, stdout=peer, stderr=peer)
"""
CALL = """
import socket, sys
peer = socket.create_connection((sys.argv[1], 7000))
peer.sendall(b"hello")
peer.shutdown(socket.SHUT_WR)
print("answer", peer.makefile("rb").read())
"""


def case(rig):
    command = install(NEARWIRE, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    db.python(command, INETD).said("listening", 10, "the server")
    assert web.python(None, CALL, db.address).said("answer", 10) == "answer b'hello'"

    host.ask("agent", "leave")
    host.stop()
    if not CONTROL:
        shutil.rmtree(rig.folder / "usr")
    answer = web.python(None, CALL, db.address).said("answer", 20)
    print("expected: answer b'hello'")
    print("came:    ", answer)
    return answer == "answer b'hello'"


main(case)
