#!/usr/bin/python3
# Status: fixed
"""The agent is frozen. Programs with a timer and an unread request each make a call that waits for the agent. Each tick starts
that wait again, so the calls never end. The executed program must get the request once the agent is back.

`control` has no timer.
"""

import ctypes

from rig.pair import End, connect, need_ring_bytes, nw, run
from scenarios.ticks import start_ticks

libc = ctypes.CDLL(None)
SYS_CLONE, NEW_NETWORK = 56, 0x40000000
EXEC = "os.dup2(c.fileno(), 0)\nos.execlp('sh', 'sh', '-c', 'echo 0; exec head -1')"
CALLS = {
    "u, v = socket.socketpair()\nsocket.send_fds(u, [b'x'], [c.fileno()])": 1,
    EXEC: 0,
    "os.waitpid(libc.syscall(SYS_CLONE, NEW_NETWORK | signal.SIGCHLD, 0) or os._exit(0), 0)[1]": 0,
    "libc.unshare(NEW_NETWORK)": 0,
}


def main():
    client, servers = End("vm0"), {call: End("vm1") for call in CALLS}
    client("kept = []\n0")
    for server in servers.values():
        connect(client, server)
        client("kept.append(c), c.send(b'12345\\n')")
        need_ring_bytes(server)
        start_ticks(server, 100_000)
    nw("lab", "pause", "host0")
    for call, server in servers.items():
        server.tell(call)
    came = {call: "no end" if server.is_silent(30) else server.hear() for call, server in servers.items()}
    print(came)
    nw("lab", "resume", "host0")
    return came != CALLS or servers[EXEC].hear() != 12345


run(main)
