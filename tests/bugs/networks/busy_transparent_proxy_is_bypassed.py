#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the agent does for the kernel's connections on such a network, which needs no ring.
"""Busy connections through a transparent proxy pass the proof by sequence numbers, and the proxy is bypassed.

A first sequence number is a hash of the addresses and ports plus a clock, with one key for all namespaces.
So the two legs of a proxy that keeps the client's address and port begin only a few thousand apart, which is
less than one unacknowledged message. The links here have jumbo frames, and the proxy takes 2 ms over each
request and masks a secret in each answer. Once paired, the client reads the secret.

Control: the client runs on plain TCP.
"""

import socket
import threading
import time
from contextlib import suppress

from rig.own_host import CONTROL, add_vm, hear, on_a_host_of_its_own, run, start, start_agent, status

SERVER, SIZE, CONNECTIONS = ("10.2.0.10", 7000), 8000, 60


def server():
    def echo(peer):
        while data := peer.recv(SIZE):
            peer.sendall(data)

    listener = socket.create_server(SERVER)
    print("listening")
    while True:
        with listener.accept()[0] as peer:
            try:
                echo(peer)
            except OSError:
                pass


def transparent(address):
    made = socket.socket()
    made.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
    made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    made.bind(address)
    return made


def proxy():
    def carry(source, target, change):
        with suppress(OSError):
            while data := source.recv(SIZE):
                target.sendall(change(data))
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def inspect(request):
        time.sleep(0.002)
        return request

    listener = transparent(SERVER)
    listener.listen()
    print("listening")
    while True:
        near, origin = listener.accept()
        far = transparent(origin)
        far.connect(SERVER)
        threading.Thread(target=carry, args=(near, far, inspect)).start()
        threading.Thread(target=carry, args=(far, near, lambda data: b"*" * len(data))).start()


def client():
    for index in range(CONNECTIONS):
        with socket.create_connection(SERVER, 5) as peer:
            total, deadline = 0, time.time() + 1
            peer.sendall(b"s" * SIZE)
            while time.time() < deadline:
                data = peer.recv(SIZE)
                if b"s" in data:
                    return print(f"connection {index} read the secret after {total} masked bytes")
                total += len(data)
                peer.sendall(b"s" * len(data))
    print("only masked bytes")


def main():
    start_agent()
    run("ip", "link", "add", "br1", "up", "type", "bridge")
    run("ip", "address", "add", "10.1.0.1/16", "dev", "br0")
    run("ip", "address", "add", "10.2.0.1/16", "dev", "br1")
    add_vm("app", "10.1.0.10/16", gateway="10.1.0.1")
    add_vm("db", "10.2.0.10/16", bridge="br1", gateway="10.2.0.1")
    for vm in "app", "db":
        run("ip", "link", "set", "v" + vm, "mtu", "9000")
        run("ip", "-n", vm, "link", "set", "eth0", "mtu", "9000")
    for bridge in "br0", "br1":
        run("ip", "rule", "add", "iif", bridge, "ipproto", "tcp", "lookup", "100")
    run("ip", "route", "add", "local", "default", "dev", "lo", "table", "100")
    assert hear(start("db", server)) == "listening"
    assert hear(start(None, proxy, plain=True)) == "listening"
    came = hear(start("app", client, plain=CONTROL), 90)
    print("expected: only masked bytes\ncame:    ", came, f"({status()['totals']['paired_connections']} paired)")
    return 0 if came == "only masked bytes" else 1 if "secret" in came else 2


on_a_host_of_its_own(main)
