#!/usr/bin/python3
# Status: fixed
"""A peek, or FIONREAD, is held up between the ring and the kernel's queue. Meanwhile the writer recalls its ring.
The call must not have those bytes twice. Each round holds it up one system call later. `control` leaves the recall out.
"""

import itertools
import time

import tracing
from rig.pair import CONTROL, End, connect, need_ring_bytes, run

WRITE, OUTPUT = 1, 1
LOOKS = ["c.recv(2000, socket.MSG_PEEK)", "struct.unpack('i', fcntl.ioctl(c, termios.FIONREAD, bytes(4)))[0]"]


def sizes_seen(writer, reader, look):
    for stops in itertools.count(2, 2):
        connect(writer, reader)
        writer("c.send(bytes(1000))")
        need_ring_bytes(reader)
        time.sleep(0.05)  # so that the next read begins with its upkeep
        made = []
        tracing.seize(reader.p.pid)
        reader.tell(look)
        tracing.run_to_call(reader.p.pid, lambda *call: made.append(call[:2]) or len(made) > stops or call[:2] == (WRITE, OUTPUT))
        CONTROL or writer("c.shutdown(socket.SHUT_WR)")
        tracing.let_go(reader.p.pid)
        yield reader.hear()
        if made[-1] == (WRITE, OUTPUT):
            return


def main():
    seen = [list(sizes_seen(End("vm0"), End("vm1"), look)) for look in LOOKS]
    print("of 1000 bytes, the peek and FIONREAD saw", seen)
    return any(size != 1000 for sizes in seen for size in sizes)


run(main)
