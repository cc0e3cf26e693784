#!/usr/bin/python3
# Status: fixed
"""A client streams to a server, leaves one byte unread and migrates. The server keeps the whole pool for that byte,
outside the budget, and does so again after each later stay. `control` ends the channel by a drain instead.
"""

import os
import time
from pathlib import Path

from rig.pair import CONTROL, End, NotSetUp, connect, need_ring_bytes, nw, run

BURST, BLOCK = 900_000, 32768


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    mappings = Path(f"/proc/{server.p.pid}/map_files").iterdir()
    file = os.open(next(each for each in mappings if "nearwire-channel" in os.readlink(each)), os.O_PATH)
    for _ in range(200):
        client.tell(f"c.sendall(bytes({BURST}))")
        time.sleep(0.02)
        server(f"c.recv({BURST}, socket.MSG_WAITALL)"), client.hear()
        if os.fstat(file).st_blocks * 512 > BURST:
            break
    else:
        raise NotSetUp("the pool did not grow")
    connect(client, server)
    client("c.send(b'!')")
    need_ring_bytes(server)
    state = f"/run/nearwire/labs/{os.environ['NEARWIRE_LAB']}/hosts/host0"
    nw("agent", "--state-dir", state, "drain") if CONTROL else nw("lab", "migrate", "vm0", "host1")
    deadline = time.time() + 5
    while (kept := os.fstat(file).st_blocks * 512) > 2 * BLOCK and time.time() < deadline:
        time.sleep(0.05)
    print("the server keeps", kept, "bytes for one")
    return kept > 2 * BLOCK or server("c.recv(9)") != 1


run(main)
