"""A host with 80 idle VMs, whose worker is replaced just before its verdict on another host."""

import os
import signal
import time

from rig.hosts import CONTROL, LAB, Host, Vm, in_time, need, now, sh, told


def errors_are_in_time(peers, next_host):
    """`next_host` gives the host that is to crash, first before a kill and then before a reload."""
    one = Host(1, peers=peers)
    client = Vm("client", one, "10.0.0.1").add()
    for number in range(80):
        sh(f"ip netns add {LAB}-idle{number}")
        one.nw(f"vm add idle{number} --netns /run/netns/{LAB}-idle{number} --address 10.0.1.{number + 1}")
    verdicts = []
    for number, how in ((2, signal.SIGKILL), (3, signal.SIGHUP)):
        other = next_host(number)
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
