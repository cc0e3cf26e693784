#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Runs: 10
# Needs: quiet
"""A server migrates to a host whose uplink has a queue of 3.6 s, in which its announcement waits. The worker of its
client's host is killed meanwhile. In some runs the next one gives the server up before it has the announcement,
and resets the healthy connection.

`control`: the worker is not killed.
"""

import os
import signal
import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

PEERS = (1, 2, 3)


def case():
    one, two, three = Host(1, PEERS), Host(2, PEERS), Host(3, PEERS)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    source, sink = Vm("source", two, "10.0.0.3").add(), Vm("sink", three, "10.0.0.4").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    sh(f"tc -n {two.ns} qdisc add dev wire0 root tbf rate 8mbit burst 4kb limit 8mb")
    sink("""u = socket.socket(2, 2); u.setsockopt(1, 33, 8 << 20); u.bind(('', 9))
def sink():
    while True: u.sendto(b'.', u.recvfrom(2000)[1])
background('u', sink)""")
    source("""u = socket.socket(2, 2); u.setsockopt(1, 32, 16 << 20); u.setsockopt(1, 33, 8 << 20)
u.connect(('10.0.0.4', 9)); u.send(b'.'); u.recv(1)
def source():
    for _ in range(3500): u.send(bytes(1000)), time.sleep(0.0002)
    for _ in range(30000): u.recv(1), u.send(bytes(1000))
background('u', source)""")
    time.sleep(5)
    one.nw("vm depart server")
    server.move_link(two)
    old = server.process
    server.new_process()
    server.arrive()
    old.kill()
    time.sleep(1.7)
    CONTROL or os.kill(one.worker(), signal.SIGKILL)
    end = client("outcome('c', 5)")
    print("expected: no error; came:", end)
    return not end


run(case)
