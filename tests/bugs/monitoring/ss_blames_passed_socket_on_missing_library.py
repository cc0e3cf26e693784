#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""A server passes each connection to a worker, and keeps its own copy. Both are under Nearwire, but `ss` says that
the worker is not. Or it says `pairing`, whenever the worker has just offered the socket again.

Control: the worker has also written to a connection of its own.
"""

import json

from rig.namespaces import ASK, CONTROL, NEARWIRE, main, until

CLUSTER = """
import os, socket, sys
primary, worker = socket.socketpair()
if os.fork() == 0:
    if sys.argv[1] == "True":
        own = socket.create_server(("127.0.0.1", 0))
        socket.create_connection(own.getsockname()).send(b"x")
    peer = socket.socket(fileno=socket.recv_fds(worker, 1, 1)[1][0])
    while data := peer.recv(65536):
        peer.sendall(data)
listener = socket.create_server(("", 7000))
print("listening", flush=True)
with listener.accept()[0] as peer:
    socket.send_fds(primary, [b"x"], [peer.fileno()])
    os.wait()
"""


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    db.python(NEARWIRE, CLUSTER, CONTROL).said("listening", 10, "the server")
    web.python(NEARWIRE, ASK, db.address)

    def ends():
        return [each for each in json.loads(host.ask("ss", "--json").stdout) if "10.77." in each["local"]]

    def reasons():
        return [each["reason_code"] for each in ends()]

    until(lambda: any(each["tcp_sent"] > 2_000_000 for each in ends()), 60, "traffic")
    until(lambda: reasons() == ["shared", "shared"], 3)
    of_worker = {
        each["reason_code"] for _ in range(300) for each in host.call("connections", name="db") if "10.77." in each["local"]
    }
    came = reasons(), of_worker
    print(f"expected: (['shared', 'shared'], {{'shared'}})\ncame:     {came}")
    return came == (["shared", "shared"], {"shared"})


main(case)
