#!/usr/bin/python3
# Status: fixed
"""A peek, or FIONREAD, is held up between the ring and the kernel's queue. Meanwhile the writer forks with the agent
away, and sends the ring's last byte over TCP. The call then has that byte twice. `control` leaves the fork out.
"""

import termios
import time

import tracing
from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run

POLL, IOCTL = 7, 16
LOOKS = ["c.recv(2000, socket.MSG_PEEK)", "struct.unpack('i', fcntl.ioctl(c, termios.FIONREAD, bytes(4)))[0]"]


def main():
    pairs = [(End("vm0"), End("vm1"), look) for look in LOOKS]
    for writer, reader, look in pairs:
        connect(writer, reader)
        writer("c.send(bytes(1000))")
        need_ring_bytes(reader)
    nw("lab", "pause", "host0")
    time.sleep(0.05)  # so that the next read begins with its upkeep
    seen = []
    for writer, reader, look in pairs:
        tracing.seize(reader.p.pid)
        reader.tell(look)
        if "PEEK" in look:  # It asks the kernel for bytes only if the rings end after it has begun.
            tracing.run_to_call(reader.p.pid, lambda call, *rest: call == POLL)
            writer("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2)")
        tracing.run_to_call(reader.p.pid, lambda call, _, request, *rest: (call, request) == (IOCTL, termios.FIONREAD))
        CONTROL or writer("os.waitpid(os.fork() or os._exit(0), 0)")
        tracing.let_go(reader.p.pid)
        seen.append(reader.hear())
    nw("lab", "resume", "host0")
    print("of 1000 bytes, the peek and FIONREAD saw", seen)
    return seen != [1000, 1000]


run(main)
