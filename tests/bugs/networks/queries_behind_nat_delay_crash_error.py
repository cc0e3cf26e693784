#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
# Needs: quiet
"""A client has 10,000 idle connections to a server through its host's masquerade, and its agent is reloaded. The
server's agent compares each query with every socket on the server's port, on the thread that also resets that VM's sockets.
A third VM crashes 4 s later, when both agents are up, and the server's error is late.

`control`: the agent is not reloaded. `direct`: there is no masquerade.
"""

import os
import resource
import signal
import sys
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, sh, told

COUNT = int(os.environ.get("COUNT", 10000))


def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    one, two = Host(1), Host(2)
    server, third = Vm("server", two, "10.0.0.2").add(), Vm("third", two, "10.0.0.3").add()
    client = Vm("client", one, "10.0.0.1" if "direct" in sys.argv else "172.17.0.2").add()
    if "direct" not in sys.argv:
        client.sh("ip route add default via 172.17.0.1")
        sh(
            f"set -e; ip -n {one.ns} addr add 10.0.0.254/24 dev hub0; ip -n {one.ns} addr add 172.17.0.1/24 dev hub0;"
            f"ip netns exec {one.ns} sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'; ip netns exec {one.ns} nft "
            "'table ip n { chain out { type nat hook postrouting priority 100; ip saddr 172.17.0.2 masquerade; }; }'"
        )
    third("serve()")
    need(server("dial('c', '10.0.0.3')") == "ok", "no connection")
    server("block('c')")
    server("l = socket.create_server(('', 7001), backlog=4096)\ndef loop():\n    while True: S[len(S)] = l.accept()[0]\nbackground('l', loop)")
    time.sleep(3)
    client(f"for k in range({COUNT}): S[k] = socket.create_connection(('10.0.0.2', 7001)); S[k].send(b'x')\n")
    time.sleep(1)
    need(server("len(S)") > COUNT, "not all were accepted")
    if not CONTROL:
        one.agent.send_signal(signal.SIGHUP)
    time.sleep(4)
    crashed = third.crash()
    end = server("outcome('c', 60)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
