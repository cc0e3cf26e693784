#!/usr/bin/python3
# Status: fixed
# Ringless: MPTCP stays on the network.
# Needs: debian-kernel
"""A VM crashes after it has sent on MPTCP connections, whose reader is slow. The agent's reset drops the bytes
that had arrived. One connection has a few bytes, one a full buffer, and one also a blocked writer.

`control`: the reader is prompt.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told

SERVER = """
l = socket.socket(2, 1, 262); l.bind(('', 7000)); l.listen()
def fill(k, size):
    c = S[k] = l.accept()[0]
    c.recv(1), c.setblocking(False)
    for _ in range(5):
        try:
            while size: size -= c.send(bytes(min(size, 65536)))
        except BlockingIOError: time.sleep(0.1)
"""
CLIENT = """
def call(k):
    S[k] = socket.socket(2, 1, 262); S[k].connect(('10.0.0.2', 7000)); S[k].send(b'x')
def arrived(k):  # by the subflow's count, since the socket's own leaves out what waits in the subflow
    import subprocess, re
    said = subprocess.check_output(['ss', '-Htin', 'sport', str(S[k].getsockname()[1])], text=True)
    return int(re.search(r'bytes_received:(\\d+)', said)[1])
def flood(k):
    while True: S[k].send(bytes(65536))
def drain(k):
    S[k].settimeout(2)
    count = 0
    try:
        while data := S[k].recv(65536): count += len(data)
        return [count, 'EOF']
    except OSError as e: return [count, name_of(e)]
"""
SIZES = {"few": 1000, "full": 1 << 30, "writer": 1000}


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server(SERVER), client(CLIENT)
    for key, size in SIZES.items():
        client(f"call({key!r})"), server(f"fill({key!r}, {size})")
    client("background('writer', lambda: flood('writer'))")
    time.sleep(1)
    arrived = {key: client(f"arrived({key!r})") for key in SIZES}
    need(client("outcome('writer', 0)") is None, "the writer is not blocked")
    crashed = server.crash()
    end = None if CONTROL else client("outcome('writer', 3)")
    time.sleep(0 if CONTROL else 2)
    read = {key: client(f"drain({key!r})") for key in SIZES}
    end = end or client("outcome('writer', 3)")
    print("expected:", arrived, "and errors; came:", read, "and to the writer", told(end, crashed))
    errors = ("ECONNRESET", "EPIPE", "ENOTCONN")
    return in_time(end, crashed) and all(read[k][0] == arrived[k] and read[k][1] in errors for k in SIZES)


run(case)
