#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.5.0
"""The agent of 0.5.0 is stopped, and this release's is started, as when a pod is replaced. In between a VM's process
ends, while its namespace and programs remain. Its partner must get an error, as it does after any other restart.

`control`: the first agent is of this release too.
"""

import time

from rig.namespaces import CONTROL, ECHO, NEARWIRE, OLD, main, until

WAIT = """
import socket, sys
peer = socket.create_connection((sys.argv[1], 7000))
peer.send(b"hello"), peer.recv(5)
print("connected", flush=True)
try:
    print("result", peer.recv(5))
except OSError as error:
    print("result", type(error).__name__)
"""


def case(rig):
    host = rig.host(command=NEARWIRE if CONTROL else OLD).start()
    web, db, process = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12"), rig.anchor()
    web.add(host), db.add(host, "--pid", process.pid)
    db.python(None, ECHO).said("listening", 10, "the server")
    client = web.python(None, WAIT, db.address)
    client.said("connected", 10, "the client")
    time.sleep(2.5)  # The agent must have seen the VM alive since its programs started.
    host.stop()
    process.kill()
    host.command = NEARWIRE
    host.start()
    came = until(lambda: client.said("result"), 2)
    print(f"expected: result ConnectionResetError\ncame:     {came}")
    return came == "result ConnectionResetError"


main(case)
