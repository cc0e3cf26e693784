#!/usr/bin/python3
"""The state folder stalls, and so does the spare one, which by default is on the same file system. `vm add` waits for
10 s and says that no agent answers. Each such call keeps its place at the control socket, so after 256 of them the
agent refuses a crash's report too. A named pipe in the place of each file's draft stands for the stall.

`control`: only the state folder stalls.
"""

import glob
import json
import socket
import time

from hosts import CONTROL, Host, Vm, in_time, need, now, run, sh, told


def stall(file):
    sh(f"until mkfifo {file}.new; do sleep 0.01; done")


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1"), Vm("server", one, "10.0.0.2").add(pid=False)
    new = Vm("new", one, "10.0.0.3")
    server("serve()")
    stall(f"{one.state}/state.json")
    client.add()
    need(client("dial('c', '10.0.0.2', 50)") == "ok", "the connection does not work")
    client("block('c')")
    sh("until ls /run/nearwire/spare/*.json; do sleep 0.01; done")
    if not CONTROL:
        stall(*glob.glob("/run/nearwire/spare/*.json"))
    began = now()
    said = one.nw(f"vm add new --netns {new.path}", False)
    took = now() - began
    request = {"version": 1, "command": "add", "name": "new", "netns": new.path, "addresses": new.addresses}
    for _ in range(260):
        with socket.socket(socket.AF_UNIX) as agent:
            agent.connect(f"{one.state}/control.sock")
            agent.sendall(json.dumps(request).encode() + b"\n")
        time.sleep(0.005)
    time.sleep(1.5)
    crashed = server.crash()
    report = one.nw("vm remove server --crashed", False)
    end = client("outcome('c', 3)")
    print("expected: an incarnation at once, a report that succeeds, and ECONNRESET within 2 s")
    print(f"came:     '{said[:40]}' after {took:.2f} s, '{report[:50]}', and {told(end, crashed)}")
    return said.isdigit() and took < 5 and in_time(end, crashed)


run(case)
