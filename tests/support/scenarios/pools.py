"""Pools of connections of several users, each of which must get only its own answers."""

import json
import os
import resource
import select
import socket
import time

from rig.own_host import hear, status, tell

CONNECTIONS, ROUNDS, SIZE = 1800, 40, 32  # enough that the two pools share some source ports
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))


def server():
    """A connection's first message names its user. Each message is answered with that name and the sender's own words."""
    listener = socket.create_server(("", 6379), backlog=4096)
    poller, peers = select.epoll(), {}
    poller.register(listener, select.EPOLLIN)
    print("listening")
    while True:
        for number, _ in poller.poll():
            if number == listener.fileno():
                peer = listener.accept()[0]
                peer.setblocking(False)
                peers[peer.fileno()] = [peer, None]
                poller.register(peer, select.EPOLLIN)
                continue
            entry = peers[number]
            try:
                message = entry[0].recv(SIZE)
            except BlockingIOError:
                continue
            except OSError:
                message = b""
            if not message:
                peers.pop(number)[0].close()
                continue
            entry[1] = entry[1] or message
            entry[0].send((b"secret of " + entry[1].strip()).ljust(SIZE))


def client(user, uid, host, port):
    """An ordinary pool of connections. The kernel chooses their ports."""
    socket.getaddrinfo(host, port)
    os.setgid(uid), os.setuid(uid)
    pool = {f"{user}-{index}": socket.create_connection((host, port), 2) for index in range(CONNECTIONS)}
    print(json.dumps([each.getsockname()[1] for each in pool.values()]))
    failed = []
    while input() == "round":
        faults = []
        for name, each in list(pool.items()):
            if len(faults) >= 3:
                break
            try:
                each.sendall(name.encode().ljust(SIZE))
                answer = each.recv(SIZE).decode().strip()
            except OSError as error:
                answer = repr(error)
            if answer != "secret of " + name:
                faults.append(f"{name} (uid {uid}) expected 'secret of {name}' and got '{answer}'")
                failed.append(pool.pop(name))
        print(json.dumps(faults))


def exercise(clients):
    faults, deadline = [], time.time() + 60
    for _ in range(ROUNDS):
        for each in clients:
            tell(each, "round")
            faults += json.loads(hear(each, 50))
        if time.time() > deadline or len(faults) >= 6:
            break
    on_rings = status()["totals"]["shm_connections"]
    print(f"expected: each of {len(clients) * CONNECTIONS} connections gets only its own answers")
    print(
        f"came: {len(faults)} wrong (it stops after a few), with {on_rings} connections on rings",
        *faults[:6],
        sep="\n  ",
    )
    return 1 if faults else 0 if on_rings else 2
