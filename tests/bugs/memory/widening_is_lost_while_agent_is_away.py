#!/usr/bin/python3
# Status: fixed
"""A writer that cannot widen its own send buffer asks the agent to. If the worker dies on that request, the
write stays blocked for good, with less taken than its ring alone should hold.

Here the writer cannot, since it has no CAP_NET_ADMIN and no descriptor to spare. Before Linux 6.18 any unprivileged one cannot.
`control` only pauses the agent.
"""

import resource
import select

from rig.pair import CONTROL, End, connect, nw, run
from rig.verdict import Missed

SIZE = 600_000


def main():
    a, b = End("vm0", ["setpriv", "--bounding-set=-net_admin"]), End("vm1")
    connect(a, b)
    a("import resource\nresource.prlimit(0, resource.RLIMIT_NOFILE, (4, 4096))")
    b("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)")
    nw("lab", "pause", "host0")
    a.tell("c.send(bytes(%d))" % SIZE)
    if select.select([a.p.stdout], [], [], 1)[0]:
        raise Missed("the write did not need the agent")
    resource.prlimit(a.p.pid, resource.RLIMIT_NOFILE, (4096, 4096))
    if not CONTROL:
        nw("lab", "kill-agent", "host0")
    nw("lab", "resume", "host0")
    sent = a.hear() if select.select([a.p.stdout], [], [], 15)[0] else "HANG"
    print("the write gave", sent)
    return sent != SIZE


run(main)
