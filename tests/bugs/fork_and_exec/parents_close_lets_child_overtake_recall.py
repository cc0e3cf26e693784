#!/usr/bin/python3
# Status: fixed
"""A server writes to its ring and forks. Its child's first call has the agent recall those bytes, and the agent is held up
before its send. The parent closes its copy meanwhile. The child's write, or its FIN, must still come behind the parent's bytes.

In `control` the parent closes once the recall is over.
"""

import time

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.held_recall import HeldRecall

CALLS = {"c.send(b', and the child')": "the parent, and the child", "c.shutdown(socket.SHUT_WR)": "the parent"}


def is_wrong(call):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    recall = HeldRecall(server, "sendmsg:delay_enter=700ms")
    server("c.send(b'the parent')"), need_ring_bytes(client)
    server(f"os.fork() or ({call}, os._exit(0))")
    recall.await_send()
    CONTROL and time.sleep(3)
    server("c.close()")
    print(f"after the child's {call} came", repr(came := client("c.makefile().read()")))
    recall.end()
    return came != CALLS[call]


run(lambda: any([is_wrong(call) for call in CALLS]))
