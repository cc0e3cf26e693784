#!/usr/bin/python3
# Status: fixed
"""Three workers share a channel with a server. It sends one its last words and is killed, and the agent's worker is replaced.
That reader forks and is killed too. On TCP the child reads the words. The others are found before it and after it.

In `control` the reader exits.
"""

import json

from rig.commands import nw, until
from rig.pair import CONTROL, End, connect, need_ring_bytes, run

FORK = """parent = os.getpid()
if os.fork() == 0:
    while os.getppid() == parent: time.sleep(0.01)
    os.write(1, json.dumps([outcome(lambda: c.recv(99)), outcome(lambda: c.recv(99))]).encode() + b'\\n'), os._exit(0)
0"""


def worker():
    return json.loads(nw("status", "--json"))["hosts"][0]["worker_pid"]


def main():
    (older, client, younger), server = [End("vm0") for _ in range(3)], End("vm1")
    for sibling in older, younger:
        connect(sibling, server)
        server("globals().setdefault('kept', []).append(c)")
    connect(client, server)
    server("c.send(b'last words')")
    need_ring_bytes(client)
    server.kill()
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connections' ends")
    client(FORK)
    before = worker()
    nw("lab", "kill-agent", "host0")
    until(lambda: worker() != before, 20, "a new worker")
    client.tell("os._exit(0)" if CONTROL else "os.kill(parent, 9)")
    print("expected: [10, 'EOF']\ncame:    ", came := client.hear())
    return came != [10, "EOF"]


run(main)
