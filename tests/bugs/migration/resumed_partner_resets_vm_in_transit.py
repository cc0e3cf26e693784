#!/usr/bin/python3
# Status: fixed
"""A server migrates and is not announced, while its client is paused. The client resumes, and its kernel takes a while
to reach the server: its link has a carrier before it runs, or its last ARP request was lost in a pause whose end the
agent did not see. Each connection is healthy, and must be kept.

`control`: the servers are announced.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

# The next request comes a second later.
LOSE_ARP_REQUEST = "socket.socket(2, 2).sendto(b'.', (S['c'].getpeername()[0], 9))"


def link_runs_late(client, go_missing):
    port = f"ip -n {client.host.ns} link set {client.link}"
    sh(f"{port} mode dormant"), client.sh("ip link set eth0 mode dormant")
    go_missing(), time.sleep(2)
    client.plug(True), time.sleep(2)
    sh(f"{port} state up"), client.sh("ip link set eth0 state up")


def agent_is_held_up(client, go_missing):
    go_missing(), time.sleep(2)
    agent = f"{client.host.agent.pid} {client.host.worker()}"
    sh(f"kill -STOP {agent}"), time.sleep(1.2)
    client.sh("ip neighbour flush all nud all"), client(LOSE_ARP_REQUEST)
    client.plug(True)
    sh(f"kill -CONT {agent}", False)  # the supervisor may replace its worker at once


def pause_ends_early(client, go_missing):
    client.sh("ip neighbour flush all nud all"), client(LOSE_ARP_REQUEST), time.sleep(0.57)
    go_missing(), time.sleep(0.47)
    client.plug(True)


def case():
    one, two = Host(1), Host(2)
    said = {}
    for n, resume in enumerate((link_runs_late, agent_is_held_up, pause_ends_early)):
        client, server = Vm(f"client{n}", one, f"10.0.{n}.1").add(), Vm(f"server{n}", one, f"10.0.{n}.2").add()
        server("serve()")
        need(client(f"dial('c', '10.0.{n}.2')") == "ok", "no connection")
        one.nw(f"vm depart {server.name}")
        client.plug(False), server.move_link(two)
        old = server.process
        if CONTROL:
            server.new_process(), server.arrive()
        resume(client, old.kill)
        time.sleep(2)
        said[resume.__name__] = client("talk('c')")
    print("expected: ok each time; came:", said)
    return set(said.values()) == {"ok"}


run(case)
