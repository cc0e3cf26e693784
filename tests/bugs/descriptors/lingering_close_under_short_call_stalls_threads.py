#!/usr/bin/python3
# Status: fixed
"""A socket that lingers is closed while a read is copying from its ring. Its linger then holds up every other thread.

The control has no linger.
"""

from pathlib import Path

from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, run

FIN_WAIT_1 = "04"


def is_closing(end, port):
    rows = map(str.split, Path(f"/proc/{end.p.pid}/net/tcp").read_text().splitlines())
    return any(row[1].endswith(f":{port:04X}") and row[3] == FIN_WAIT_1 for row in rows)


def holds_up_others(flags):
    closer, peer = End("vm0"), End("vm1")
    connect(closer, peer)
    closer(f"c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', {not CONTROL}, 100))")
    port = closer("fill(c)\nc.getsockname()[1]")
    peer("c.send(b'ab')"), need_ring_bytes(closer)
    # The first read does whatever is due, so that the second takes the short path unless it has flags.
    closer(f"page, pager = slow_page()\nbackground(lambda: (c.recv(1), c.recv_into(page, 1, {flags})))\nos.read(pager, 32)")
    closer("c.close(), os.close(pager)")
    until(lambda: is_closing(closer, port), 30, "the kernel's close")
    closer.tell("socket.socket().close()")
    is_held_up = closer.is_silent(20)
    print("another thread's socket()", "waits" if is_held_up else "has returned")
    return is_held_up


run(lambda: holds_up_others(0) or holds_up_others("socket.MSG_WAITALL"))
