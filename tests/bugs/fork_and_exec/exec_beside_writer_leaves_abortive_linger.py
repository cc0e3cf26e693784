#!/usr/bin/python3
# Status: fixed
"""A program that has read every byte executes another while a thread is writing. The next program's exit is a reset.

The peer's shutdown seals the ring on unread bytes. The control has no writing thread.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.held_threads import await_reset_on_close, stall_a_write


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    server("c.set_inheritable(True)")
    CONTROL or stall_a_write(server)
    client("c.send(b'next')"), need_ring_bytes(server)
    client("c.shutdown(socket.SHUT_WR)"), await_reset_on_close(server)
    server.tell("c.recv(4), os.execlp('bash', 'bash', '-c', f'printf answer >&{c.fileno()}')")
    came = [client("c.recv(6, socket.MSG_WAITALL)"), client("c.recv(1)")]
    print("the client's reads gave", came)
    return came != [6, "EOF"]


run(main)
