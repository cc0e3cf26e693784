#!/usr/bin/python3
# Status: fixed
# Runs: 3
"""A parent exits on unread ring bytes, and its child reads them. Both ends then close their directions, and a
child of that child reads. It must get the end of file.
"""

import json
import os
import time

from rig.pair import End, connect, need_ring_bytes, outcome, run


def childs_read(c):
    source, sink = os.pipe()
    if os.fork() == 0:
        os.write(sink, json.dumps(outcome(lambda: c.recv(1))).encode()), os._exit(0)
    return json.loads(os.read(source, 99))


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("c.send(bytes(100))")
    need_ring_bytes(client)
    client("os.fork() and os._exit(0)")
    came = [client("c.recv(100, socket.MSG_WAITALL)")]
    client("c.shutdown(socket.SHUT_WR)")
    came.append(server("c.recv(1)"))
    server("c.close()")
    time.sleep(0.1)
    came.append(client("childs_read(c)"))
    print("expected: [100, 'EOF', 'EOF']\ncame:    ", came)
    return came != [100, "EOF", "EOF"]


run(main)
