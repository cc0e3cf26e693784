#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""A pod's pause process dies, and the runtime reports the pod's end while its containers go on. Their connection must
be kept while they answer, and must fail once their link goes. This has never been seen to go wrong.

`control`: the link goes at once.
"""

import json
import socket
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told


def case():
    one = Host(1, peers=())
    client, pod = Vm("client", one, "10.0.0.1").add(), Vm("pod", one, "10.0.0.2").add(pid=False)
    pod("serve()")
    need(client("dial('c', '10.0.0.2', 50, on_rings=True)") == "ok", "the connection does not work")
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(f"{one.state}/control.sock")
        request = {"version": 1, "command": "remove", "name": "pod", "crashed": True, "ended": True}
        agent.sendall(json.dumps(request).encode() + b"\n"), agent.recv(100)
    time.sleep(0 if CONTROL else 3)
    kept = CONTROL or client("talk('c')") == "ok"
    client("block('c')")
    crashed = pod.crash()
    end = client("outcome('c', 5)")
    print(f"expected: kept, and then ECONNRESET within 2 s\ncame:     {kept}, and {told(end, crashed)}")
    return kept and in_time(end, crashed)


run(case)
