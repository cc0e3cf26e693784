#!/usr/bin/python3
"""A host crashes, and the partner's worker is killed or reloaded just before its verdict. That worker had a tap in
each of its 80 VMs. Its successor waited while the kernel closed them one by one, and the error came after over 2 s.

`control`: the worker is left alone.
"""

import os
import signal
import time

from hosts import CONTROL, LAB, Host, Vm, in_time, need, now, run, sh, told


def case():
    one = Host(1, peers=(1, 2, 3))
    client = Vm("client", one, "10.0.0.1").add()
    for number in range(80):
        sh(f"ip netns add {LAB}-idle{number}")
        one.nw(f"vm add idle{number} --netns /run/netns/{LAB}-idle{number} --address 10.0.1.{number + 1}")
    verdicts = []
    for number, how in ((2, signal.SIGKILL), (3, signal.SIGHUP)):
        other = Host(number, peers=(1, number))
        server = Vm(f"server{number}", other, f"10.0.0.{number}").add()
        server("serve()")
        need(client(f"dial({number}, '10.0.0.{number}')") == "ok", "no connection")
        client(f"block({number})")
        time.sleep(2.5)
        other.crash()
        crashed = now()
        server.crash()
        if not CONTROL:
            time.sleep(max(0, crashed + 0.9 - now()))
            os.kill(one.worker() if how == signal.SIGKILL else one.agent.pid, how)
        end = client(f"outcome({number}, 8)")
        print(f"{how.name}: expected ECONNRESET within 2 s of the host's crash; came:", told(end, crashed))
        verdicts.append(in_time(end, crashed))
    return all(verdicts)


run(case)
