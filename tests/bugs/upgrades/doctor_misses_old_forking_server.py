#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""The changelog's second step is "Restart the programs that `nearwire doctor` names". A forking server of 0.5.0 has served a
client on rings before the upgrade. `doctor` must name it, since its later connections all use TCP.

`control` has a server with threads.
"""

import json
from pathlib import Path

from rig.namespaces import ASK, CONTROL, ECHO, NEARWIRE, OLD, install, main, need, until

FORKING = """
import os, signal, socket
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
listener = socket.create_server(("", 7000))
print("listening", flush=True)
while True:
    with listener.accept()[0] as peer:
        if os.fork() == 0:
            try:
                while data := peer.recv(65536):
                    peer.sendall(data)
            finally:
                os._exit(0)
"""


def case(rig):
    host = rig.host(command=install(OLD, rig.folder / "usr")).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    server = db.python(host.command, ECHO if CONTROL else FORKING)
    server.said("listening", 60, "the server")
    client = web.python(host.command, ASK, db.address)
    host.wait_for_rings()
    client.kill()
    children = Path(f"/proc/{server.pid}/task/{server.pid}/children")
    need(until(lambda: not children.read_text(), 60), "the end of the server's child")

    host.ask("agent", "drain")
    install(NEARWIRE, rig.folder / "usr")
    host.ask("agent", "reload"), host.ask("agent", "undrain")
    checks = json.loads(host.ask("doctor", "--json", check=False).stdout)["checks"]
    [detail] = [each["detail"] for each in checks if each["check"] == "restarts"]

    client = web.python(host.command, ASK, db.address)
    client.said("connected", 60, "the later client")
    need(client.is_talking() and host.ring_bytes_in(5) == 0, "the old server's connection on TCP")
    print(f"expected: doctor names pid {server.pid}, which stays on TCP\ncame:     {detail}")
    return f"pid {server.pid}" in detail


main(case)
