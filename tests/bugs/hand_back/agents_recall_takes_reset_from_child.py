#!/usr/bin/python3
# Status: fixed
"""A client has a request unread in its ring, and a forked child begins to read. So the agent recalls the request. Just before its
send, the server gives half an answer and resets the connection. That send takes the socket's one error. The child must still read
a reset behind the half, and no clean end. So must a command outside Nearwire.

In `control` the reset comes after the recall.
"""

import time

from rig.pair import CONTROL, PLAIN, End, connect, need_ring_bytes, run
from scenarios.held_recall import HeldRecall

READERS = {
    "a child": "os.write(1, b'\"%s\"\\n' % drain(c).encode())",
    "a command": "os.dup2(c.fileno(), 0), os.execve('/bin/sh', ['sh', '-c', COMMAND], {})",
}
COMMAND = """sleep 2; cat >/dev/null && echo '"EOF"' || echo '"ECONNRESET"'"""


def end_seen_by(reader):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server("c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))")
    recall = None if PLAIN else HeldRecall(client, "sendmsg:delay_enter=900ms")
    client("c.send(b'request')"), need_ring_bytes(server)
    client(f"os.fork() or (time.sleep(0.1), {READERS[reader]}, os._exit(0))")
    recall and recall.await_send()
    CONTROL and time.sleep(1.5)
    server("c.send(b'half'), c.close()")
    print(f"{reader} reads to", came := client.hear())
    recall and recall.end()
    return came


run(lambda: set(map(end_seen_by, READERS)) != {"ECONNRESET"})
