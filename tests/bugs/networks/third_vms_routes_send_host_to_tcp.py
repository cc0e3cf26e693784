#!/usr/bin/python3
# Status: fixed
"""Two VMs talk on rings. A third, which has no connection, adds and deletes a thousand routes in its own namespace, again and
again. The others' requests must stay on rings.

`control`: the third VM changes one route at a time.
"""

import sys
import time

from rig.lab import conclude_in_lab
from rig.pair import CONTROL, End, connect, obey, warm

SEGMENTS = "struct.unpack('I', c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[156:])[0]"
CHANGE = """batch = "".join(f"route {verb} blackhole 10.200.{n >> 8}.{n & 255}/32\\n" for verb in ("add", "del") for n in range(%d))
def change():
    while True: subprocess.run(["ip", "-batch", "-"], input=batch.encode()), time.sleep(0.1)
background(change)
0"""


def main():
    client, server, third = End("vm0"), End("vm1"), End("vm2")
    connect(client, server)
    time.sleep(2), warm(client, server, 20)
    third(CHANGE % (1 if CONTROL else 1000))
    before = client(SEGMENTS)
    for _ in range(16):
        time.sleep(0.3), warm(client, server, 1)
    by_tcp = client(SEGMENTS) - before
    print(f"{by_tcp} of 16 requests went by TCP")
    third.kill()
    return int(by_tcp > 2)


if "role" in sys.argv:
    obey()
conclude_in_lab(main, 1, 3)
