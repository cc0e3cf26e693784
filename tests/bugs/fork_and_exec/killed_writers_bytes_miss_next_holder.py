#!/usr/bin/python3
# Status: open
# Fault: If a writer is killed with bytes unread in its ring, a program that then inherits the reader's socket gets an error in their place.
# Harm: reset
# Rank: 36
# Why: The writer's socket has gone, so nobody can send the bytes over TCP.
"""A server sends its last words and is killed. Its client then starts `cat` with the connection as standard input.
On TCP that reads the words and the end of file. In `control` the server closes the connection first.
"""

from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

CAT = "done = subprocess.run('cat', stdin=c, capture_output=True, text=True)\n[done.stdout, done.returncode]"


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("c.send(b'last words')")
    need_ring_bytes(client)
    CONTROL and server("c.close()")
    server.kill()
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connection's end")
    words, status = client(CAT)
    print(f"cat read {words!r}, and then {'an error' if status else 'a clean end of file'}")
    need(words == "last words" or status != 0, "it missed the bytes in silence, which is a worse bug than this one")
    return status != 0


run(main)
