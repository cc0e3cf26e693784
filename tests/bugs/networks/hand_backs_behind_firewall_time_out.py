#!/usr/bin/python3
# Status: fixed
"""Many processes of one VM execute `cat` outside Nearwire at once, each on a job that ends with a FIN. The
VM's firewall drops each hand-back's made-up segment, and the waits for those use up the others' patience.

`control` leaves the firewall out.
"""

import collections
import os

from rig.pair import CONTROL, End, NotSetUp, nw, run

COUNT = 200
RULES = "type filter hook input priority 0; ct state established accept; ct state new tcp dport 7000 accept; meta l4proto tcp drop;"


def start_workers(listener):
    go, goes = os.pipe()
    for _ in range(COUNT):
        if os.fork() == 0:
            c = listener.accept()[0]
            while (byte := c.recv(1)) == b"x":
                c.send(byte)
            os.read(go, 1), os.dup2(c.fileno(), 0), os.dup2(0, 1), os.close(2)
            os.execve("/bin/cat", ["cat"], {})
    return goes


def main():
    client, server = End("vm0"), End("vm1")
    CONTROL or nw("lab", "exec", "--plain", "vm1", "--", "nft", f"table ip wall {{ chain in {{ {RULES} }}; }}")
    goes = server(f"start_workers(socket.create_server(('', 7000), backlog={COUNT}))")
    client(f"all = [socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, 7000)) for _ in range({COUNT})]\n0")
    for _ in range(100):
        client("for _ in range(20): [c.send(b'x') for c in all], [c.recv(1) for c in all]\n0")
        if nw("ss", "vm0").count(" shm ") == COUNT:
            break
    else:
        raise NotSetUp("the connections are not on rings")
    client("for c in all: c.send(b'x'), c.recv(1), c.send(b'.the job'), c.shutdown(socket.SHUT_WR)\n0")
    server(f"os.write({goes}, bytes({COUNT}))")
    came = collections.Counter(client("[outcome(lambda: c.recv(99)) for c in all]"))
    print("the answers were", dict(came))
    return came[7] != COUNT


run(main)
