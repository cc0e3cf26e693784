#!/usr/bin/python3
# Status: fixed
"""A program that has read every byte exits while another thread is writing, and its peer gets a reset.

The peer's shutdown seals the ring on unread bytes. The control has no writing thread.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.held_threads import await_reset_on_close, stall_a_write


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    CONTROL or stall_a_write(server)
    client("c.send(b'quit')"), need_ring_bytes(server)
    client("c.shutdown(socket.SHUT_WR)"), await_reset_on_close(server)
    server.tell("c.recv(4), os._exit(0)")
    end = client("drain(c)")
    print("the client's stream ended in", end)
    return end != "EOF"


run(main)
