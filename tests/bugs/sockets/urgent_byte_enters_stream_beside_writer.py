#!/usr/bin/python3
# Status: fixed
"""An urgent byte that follows ring bytes is read as part of the stream, if another thread is writing.

The control has no writing thread.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.held_threads import await_reset_on_close, stall_a_write


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    CONTROL or stall_a_write(server)
    client("c.send(b'before ')"), need_ring_bytes(server)
    client("c.send(b'!', socket.MSG_OOB), c.send(b'after.')"), await_reset_on_close(server)
    text = server("text = b''\nwhile not text.endswith(b'.'): text += c.recv(100)\ntext.decode()")
    print("the server read:", text)
    return text != "before after."


run(main)
