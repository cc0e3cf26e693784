#!/usr/bin/python3
# Status: fixed
"""A server sends its last words and is killed. Its client reads SO_ERROR, and its VM departs and arrives. Another program takes the
socket, and must read the words or an error. The client itself must then read the words and an end of file.
In `control` the VM does not depart.
"""

from rig.commands import nw
from rig.lab import LAB
from rig.pair import CONTROL, End, run
from scenarios.last_words import READ, WHOLE, client_of_killed_server, is_cut

PIDFD_GETFD = 438


def main():
    client, taker = client_of_killed_server(), End("vm0")
    number = client("c.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)\nc.fileno()")
    for step in () if CONTROL else ("depart", "arrive"):
        nw("vm", step, "vm0", "--state-dir", f"/run/nearwire/labs/{LAB}/hosts/host0")
    taker(READ), taker(f"taken = ctypes.CDLL(None).syscall({PIDFD_GETFD}, os.pidfd_open({client.p.pid}), {number}, 0)\n0")
    print("the taker read", came := taker("read(socket.socket(fileno=taken))"))
    return (came[1] == "EOF" and came != WHOLE) or is_cut("the client read", client("read(c)"))


run(main)
