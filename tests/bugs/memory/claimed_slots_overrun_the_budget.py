#!/usr/bin/python3
# Status: fixed
"""Under a budget of 256 KiB, eight clients have a channel each to one server, and then open 150 connections each. The shared
memory must stay within the budget.
"""

import selectors
import socket

from rig.commands import nw
from rig.lab import status
from rig.pair import End, connect, run


def serve(listener):
    every = selectors.DefaultSelector()
    every.register(listener, selectors.EVENT_READ)
    while True:
        for key, _ in every.select():
            if key.fileobj is listener:
                every.register(listener.accept()[0], selectors.EVENT_READ)
            else:
                key.fileobj.send(key.fileobj.recv(1))


def use(address):
    pool = [socket.create_connection((address, 7000)) for _ in range(150)]
    for peer in pool * 6:
        peer.send(b"x"), peer.recv(1)
    return pool


def main():
    server = End("vm1", launcher=("prlimit", "--nofile=4096:4096"))
    clients = [End("vm0", launcher=("setpriv", "--no-new-privs")) for _ in range(8)]
    for client in clients:
        connect(client, server)
        server("kept = [*globals().get('kept', []), c]\n0")
    server("l = socket.create_server(('', 7000), backlog=4096)\nbackground(lambda: serve(l))\n0")
    for client in clients:
        client(f"pool = use({nw('lab', 'addr', 'vm1')!r})\n0")
    host = status()
    budget, granted, resident = host["budget_bytes"], host["granted_bytes"], host["totals"]["shm_memory_bytes"]
    print(f"budget {budget}, granted {granted}, resident {resident}, connections {host['totals']['shm_connections']}")
    return max(granted, resident) > budget


run(main, options=("--budget", "256KiB"))
