#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""A client under Nearwire keeps opening a pool and closing all of it. `nearwire ss` must not say that the
connections which close while it looks are of a process outside Nearwire.

`control` keeps the first pool open.
"""

import json
import time

from rig.namespaces import CONTROL, NEARWIRE, main

SERVER = """
import select, socket
listener = socket.create_server(("", 7000), backlog=1000)
print("listening", flush=True)
ready, peers = select.epoll(), {}
ready.register(listener, select.EPOLLIN)
while True:
    for number, _ in ready.poll():
        if number == listener.fileno():
            ready.register(peer := listener.accept()[0], select.EPOLLIN)
            peers[peer.fileno()] = peer
        elif peers[number].recv(1):
            peers[number].send(b"x")
        else:
            peers.pop(number).close()
"""
CLIENT = """
import socket, sys, time
while True:
    pool = [socket.create_connection((sys.argv[1], 7000)) for _ in range(900)]
    for peer in pool: peer.send(b"x")
    for peer in pool: peer.recv(1)
    print("used", flush=True)
    time.sleep(float(sys.argv[2]))
    for peer in pool: peer.close()
"""


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    db.python(NEARWIRE, SERVER).said("listening", 10, "the server")
    rig.start("nsenter", f"--net={web.netns}", "sysctl", "net.ipv4.tcp_max_tw_buckets=0").process.wait()
    for client in [web.python(NEARWIRE, CLIENT, db.address, 100 if CONTROL else 0.1) for _ in range(3)]:
        client.said("used", 30, "a pool")
    most, end = 0, time.monotonic() + 4
    while time.monotonic() < end:
        connections = json.loads(host.ask("ss", "--json").stdout)
        most = max(most, sum("not under Nearwire" in each["reason"] for each in connections))
    print(f"expected: at most one for each of the 4 processes, which may be inside a close\ncame:     {most}")
    return most <= 4


main(case)
