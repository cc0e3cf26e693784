#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""control.sock is said to refuse oversized numbers. It takes a `pid` of 2^32 + P as the unrelated process
P, whose end then counts as the VM's crash. It also takes `"bytes": 2^64 - 1` as "default", and
`"incarnation": -1` as 2^64 - 1.

Control: the numbers are 2^64, which is refused.
"""

import json
import socket

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    db, bystander = rig.vm("db", "10.77.0.12"), rig.anchor()
    add = {"command": "add", "name": "db", "netns": db.netns, "addresses": [db.address]}
    right = True
    print("expected: an error for each")
    for request, key, number in (
        (add, "pid", 2**32 + bystander.pid),
        (add, "incarnation", -1),
        ({"command": "budget"}, "bytes", 2**64 - 1),
    ):
        with socket.socket(socket.AF_UNIX) as agent:
            agent.connect(str(host.state / "control.sock"))
            agent.sendall(
                json.dumps({"version": 1, **request, key: 2**64 if CONTROL else number}).encode() + b"\n"
            )
            answer = json.loads(agent.makefile().readline())
        print(
            f"came:     {key}: {answer}; VMs: {[(vm['pid'], vm['incarnation']) for vm in host.vms().values()]}"
        )
        right &= "error" in answer
    return right


main(case)
