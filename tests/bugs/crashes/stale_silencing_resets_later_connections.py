#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A VM's process ends while its server lives on, and the agent is stopped within 3 ms. A client then connects to that
server. The next agent must leave the new connection alone.

`control`: the agent is stopped 1 s later.
"""

import glob
import random
import time

from rig.hosts import CONTROL, Host, Vm, need, now, run


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2")
    server("serve()")
    end, rounds = now() + 60, 0
    while now() < end:
        rounds += 1
        server.new_process(), server.add()
        client("[dial(n, '10.0.0.2') for n in range(20)]")
        server.process.kill(), server.process.wait()
        time.sleep(1 if CONTROL else random.random() * 0.003)
        one.stop()
        time.sleep(0.1)
        notes = glob.glob("/run/nearwire/live/*/*.silencing")
        old = len(server.sh("ss -Htn state established").splitlines())
        need(client("dial('new', '10.0.0.2')") == "ok", "no new connection")
        one.start()
        time.sleep(0.3)
        if (came := client("talk('new')")) != "ok":
            print(f"expected: ok; came: {came} in round {rounds}. The stop left {len(notes)} notes and {old} old sockets")
            return False
        client("[S.pop(k).close() for k in list(S)]"), server("[S[k].close() for k in list(S)]")
    print(f"came: no reset in {rounds} rounds")
    return True


run(case)
