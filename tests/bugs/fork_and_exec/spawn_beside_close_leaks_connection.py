#!/usr/bin/python3
# Status: fixed
"""A thread closes a connection while another's vfork child is readying it for exec, as in any Java server that spawns.
The connection then stays open for ever on one of the guest's descriptors. If the child goes on, it works on a number
that it does not have, and the next program misses the unread bytes.

`control` closes it after the spawn.
"""

import ctypes
import os
import threading
import time

import tracing
from rig.pair import CONTROL, End, connect, need_ring_bytes, run

POLL = 7


def close_when_told(c, told):
    threading.Thread(target=lambda: (os.read(told, 1), c.close())).start()


def spawn_reader(c):
    """With no lock of Python's held."""
    line = f'test "$(timeout 5 head -c6 <&{c.fileno()})" = unread'
    return ctypes.CDLL(None).system(line.encode())


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'unread')")
    need_ring_bytes(server)
    server("later = socket.socket(); later.set_inheritable(True); c.set_inheritable(True)\n0")
    told = server("told, tell = os.pipe(); close_when_told(c, told)\ntell")
    tell = os.open(f"/proc/{server.p.pid}/fd/{told}", os.O_WRONLY)

    def is_wanted(call, *arguments):
        """Its look at the socket just before the recall, when it holds no lock."""
        return call == POLL

    child = tracing.stop_vfork_child(server.p.pid, lambda: server.tell("spawn_reader(c)"), is_wanted)
    CONTROL or os.write(tell, b"!")
    time.sleep(0.3)
    tracing.let_go(child)
    status = server.hear()
    os.write(tell, b"!")
    end = client("background(lambda: c.recv(1))(5)")
    print("the next program ended with", status, "and the client read", end)
    return (status, end) != (0, "EOF")


run(main)
