#!/usr/bin/python3
# Status: open
# Fault: If a writer is killed with bytes unread in its ring, and their reader is killed too, that reader's forked child gets an error in their place.
# Harm: reset
# Rank: 60
# Why: Only the two dead processes had the ring.
"""A server sends its last words and is killed. Its client forks, and is killed too. On TCP the child reads the words.
In `control` the client exits.
"""

from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

FORK = """parent = os.getpid()
if os.fork() == 0:
    while os.getppid() == parent: time.sleep(0.01)
    os.write(1, json.dumps([outcome(lambda: c.recv(99)), outcome(lambda: c.recv(99))]).encode() + b'\\n'), os._exit(0)
0"""


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("c.send(b'last words')")
    need_ring_bytes(client)
    server.kill()
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connection's end")
    client(FORK)
    client.tell("os._exit(0)" if CONTROL else "os.kill(parent, 9)")
    print("the child read", came := client.hear())
    need(came in ([10, "EOF"], ["ECONNRESET", "EOF"]), "that is a worse bug than this one")
    return came[0] != 10


run(main)
