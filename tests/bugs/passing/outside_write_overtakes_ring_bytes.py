#!/usr/bin/python3
# Status: fixed
"""With no backstop, a program outside Nearwire takes a server's socket. The server writes A to its ring. The taker writes B
and the server C, or the taker only shuts the socket down. The client then reads: by itself, in a child, or through a command.
It must get those bytes in their order or an error, and never a clean end without them.

In `control` the taker runs under Nearwire.
"""

import itertools
import time

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.last_words import READ

PIDFD_GETFD = 438
OUTSIDE = ["sh", "-c", 'shift 3; exec "$@"', "sh"]  # It drops `nearwire run --`.
READS = (
    "read(c)",
    "start_child(lambda: read(c))()",
    "done = subprocess.run('/bin/cat', stdin=c, capture_output=True, text=True)\n[done.stdout, done.returncode or 'EOF']",
)


def is_wrong(written, read):
    client, server, taker = End("vm0"), End("vm1"), End("vm1", () if CONTROL else OUTSIDE)
    connect(client, server), client(READ), taker("0")
    server("c.send(b'A')"), need_ring_bytes(client)
    number = taker(f"ctypes.CDLL(None).syscall({PIDFD_GETFD}, os.pidfd_open({server.p.pid}), {server('c.fileno()')}, 0)")
    taker(f"c = socket.socket(fileno={number})\n0")
    if written == "ABC":
        taker("c.send(b'B')"), server("c.send(b'C')")
    taker("c.shutdown(socket.SHUT_WR)")
    time.sleep(0.01)  # A reader that has called within 4 ms is outside_write_overtakes_busy_reader's.
    came, end = client(read)
    print(f"of {written}, {read!r} gave {came!r}, and then {end}")
    client.kill(), server.kill(), taker.kill()
    return not written.startswith(came) or (end == "EOF" and came != written)


run(lambda: any([is_wrong(*case) for case in itertools.product(("ABC", "A"), READS)]))
