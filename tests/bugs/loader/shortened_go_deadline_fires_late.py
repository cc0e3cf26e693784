#!/usr/bin/python3
# Status: fixed
# Cores: 2
"""In a lightly loaded Go server, a deadline that is moved from an hour to 2 ms fires up to 250 ms late.

No time is judged. The client counts the looks at which the deadline has passed, no answer has come, and every thread
of the server sleeps. A thread that only waits for a core is not asleep. The other requests come singly at first,
and then three at once, for which the runtime asks for several threads.

Control: the connection has no deadline before the short one.
"""

import os
import select
import socket
import sys
import tempfile
import time
from pathlib import Path

from rig.commands import SCRIPT, hear, run, spawn
from rig.lab import conclude_in_lab, in_vm, lab
from rig.verdict import CONTROL, need

PORT, WAITS, MOST_LOOKS = 7000, 60, 25
SERVER = """
package main

import ("fmt"; "net"; "os"; "time")

func serve(peer net.Conn) {
    for request := make([]byte, 1); ; peer.Write(request) {
        peer.SetReadDeadline(time.Time{})
        if os.Args[2] == "idle" { peer.SetReadDeadline(time.Now().Add(time.Hour)) }
        if _, err := peer.Read(request); err != nil { return }
        if request[0] == 'w' {
            peer.SetReadDeadline(time.Now().Add(2 * time.Millisecond))
            peer.Write([]byte("s"))
            peer.Read(request)
        }
    }
}

func main() {
    listener, err := net.Listen("tcp4", ":" + os.Args[1])
    if err != nil { panic(err) }
    for fmt.Println("up"); ; {
        peer, err := listener.Accept()
        if err != nil { panic(err) }
        go serve(peer)
    }
}
"""


def exchange(*peers):
    for peer in peers:
        peer.send(b"x")
    for peer in peers:
        need(peer.recv(1) == b"x", "the server did not echo")
    time.sleep(0.001)


def data_segments(peer):
    return peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]


def connect_on_rings(address):
    peer, before = socket.create_connection((address, PORT)), None
    while before != (before := data_segments(peer)):
        exchange(peer)
    return peer


def sleeps(server):
    return all(path.read_text().rpartition(") ")[2][0] == "S" for path in Path(f"/proc/{server}/task").glob("*/stat"))


def is_overslept(server, waiter, others):
    for _ in range(30):
        exchange(*others)
    waiter.send(b"w")
    need(waiter.recv(1) == b"s", "the server set no deadline")
    time.sleep(0.002)
    looks = 0
    while not select.select([waiter], [], [], 0)[0]:
        exchange(*others)
        looks += sleeps(server)
    need(waiter.recv(1) == b"w", "the server did not answer")
    return looks > MOST_LOOKS


def client(address, server):
    waiter, *others = [connect_on_rings(address) for _ in range(4)]
    print(sum(is_overslept(server, waiter, busy) for busy in (others[:1], others) for _ in range(WAITS)))


def case():
    with tempfile.TemporaryDirectory() as work:
        Path(work, "main.go").write_text(SERVER)
        env = os.environ | {"GOCACHE": f"{work}/cache", "CGO_ENABLED": "0", "GOFLAGS": "", "GOMAXPROCS": "4"}
        run("go", "build", "-o", "server", "main.go", cwd=work, env=env, timeout=240)
        server = spawn(*in_vm("vm0"), f"{work}/server", PORT, "none" if CONTROL else "idle", env=env)
        need(hear(server, 60) == "up", "the server did not start")
        words = [sys.executable, SCRIPT, "client", lab("addr", "vm0"), server.pid]
        overslept = int(run(*in_vm("vm1"), *words, timeout=240).stdout)
    print(f"the server slept through {overslept} of {2 * WAITS} deadlines")
    return overslept >= 3  # A hypervisor that stops the core with the timer can make it look so once.


if sys.argv[1:2] == ["client"]:
    client(*sys.argv[2:])
else:
    conclude_in_lab(case, 1, 2)
