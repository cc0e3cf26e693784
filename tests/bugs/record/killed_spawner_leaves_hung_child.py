#!/usr/bin/python3
"""A threaded server is killed while it spawns, and while another of its threads holds the guest's lock. The vfork child
waits for that lock for ever, and so keeps all the server's sockets open. `control` lets the other thread finish first.
"""

import ctypes
import os
import signal
import threading

import tracing
from pair import CONTROL, End, connect, run

CLONE = 56


def fork_when_told(told):
    (thread := threading.Thread(target=lambda: (os.read(told, 1), os.fork() or os._exit(0), os.read(told, 1)))).start()
    return thread.native_id


def spawn():
    """With no lock of Python's held."""
    return ctypes.CDLL(None).system(b"true")


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    forker, told = server("c.set_inheritable(True); told, tell = os.pipe()\nfork_when_told(told), tell")
    child = tracing.stop_vfork_child(server.p.pid, lambda: server.tell("spawn()"), lambda *call: True)
    handle = os.pidfd_open(child)
    tracing.seize(forker)
    os.write(os.open(f"/proc/{server.p.pid}/fd/{told}", os.O_WRONLY), b"!")
    tracing.run_to_call(forker, lambda call, *rest: call == CLONE)
    CONTROL and tracing.run_to_call(forker, lambda call, *rest: call == 0)
    server.p.kill()
    tracing.wait_for(forker), server.p.wait()
    tracing.let_go(child)
    print("the client read", end := client("background(lambda: c.recv(1))(10)"))
    if end == "BLOCKED":
        signal.pidfd_send_signal(handle, signal.SIGKILL)
    return end != "EOF"


run(main)
