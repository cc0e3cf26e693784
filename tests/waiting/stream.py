"""stream.py PORT [ADDRESS]: reads numbered blocks, or with an address writes them until it has input.

Each end then prints the number of blocks, and the cores that it believes it may use.
"""

import itertools
import os
import select
import socket
import sys

BLOCKS = [bytes([number]) * (1 << 20) for number in range(3)]

port, *address = sys.argv[1:]
count = 0
if address:
    peer = socket.create_connection((address[0], int(port)))
    for block in itertools.cycle(BLOCKS):
        if select.select([sys.stdin], [], [], 0)[0]:
            break
        peer.sendall(block)
        count += 1
    peer.close()
else:
    peer = socket.create_server(("", int(port))).accept()[0]
    incoming, received = peer.makefile("rb"), bytearray(len(BLOCKS[0]))
    for block in itertools.cycle(BLOCKS):
        if not (size := incoming.readinto(received)):
            break
        assert size == len(block) and received == block
        count += 1
print(count, sorted(os.sched_getaffinity(0)))
