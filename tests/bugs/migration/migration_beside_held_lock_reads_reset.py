#!/usr/bin/python3
# Status: fixed
"""A writer migrates on unread ring bytes, while a send from a slow page keeps the agent from the reader's socket. The
reader then reads them and closes, and the writer takes that for a reset.

`control` has the page come first.
"""

import time

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer("c.send(b'unread')")
    need_ring_bytes(reader)
    reader("c.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32768); c.sendall(bytes(30000))\n0")  # which fills the ring
    reader("page, pager = slow_page(); sent = background(lambda: c.send(page)); os.read(pager, 32)\n0")
    CONTROL and reader("os.close(pager)\nsent()")
    nw("lab", "migrate", "vm0", "host1")
    CONTROL or reader("os.close(pager)\nsent()")
    reader("c.recv(99); c.close()\n0")
    time.sleep(0.1)
    print("the writer read", end := writer("drain(c)"))
    return end != "EOF"


run(main)
