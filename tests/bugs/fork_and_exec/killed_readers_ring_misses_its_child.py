#!/usr/bin/python3
# Status: fixed
"""A server sends its last words and is killed. Its client forks, and is killed too. On TCP the child reads the words.
The agent's worker is replaced between the two deaths, or not at all. In `control` the client exits.
"""

import json

from rig.commands import nw, until
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

FORK = """parent = os.getpid()
if os.fork() == 0:
    while os.getppid() == parent: time.sleep(0.01)
    came = [outcome(lambda: c.recv(99)), outcome(lambda: c.recv(99)), c.getsockname()[1]]
    os.write(1, json.dumps(came).encode() + b'\\n'), os._exit(0)
c.getsockname()[1]"""


def worker():
    return json.loads(nw("status", "--json"))["hosts"][0]["worker_pid"]


def misses_the_words(replaces_worker):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("c.send(b'last words')")
    need_ring_bytes(client)
    server.kill()
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connection's end")
    port = client(FORK)
    if replaces_worker:
        before = worker()
        nw("lab", "kill-agent", "host0")
        until(lambda: worker() != before, 20, "a new worker")
    client.tell("os._exit(0)" if CONTROL else "os.kill(parent, 9)")
    print("the child read", came := client.hear())
    need(came in ([10, "EOF", port], ["ECONNRESET", "EOF", port]), "that is a worse bug than this one")
    return came[0] != 10


run(lambda: misses_the_words(False) or misses_the_words(True))
