"""Ends a server's threads while it spawns, and while one of them holds the guest's lock. In the control that one finishes first."""

import ctypes
import os
import signal
import threading

import tracing
from rig.pair import CONTROL, End, connect

CLONE = 56


def do_when_told(act):
    told, tell = os.pipe()
    (thread := threading.Thread(target=lambda: (os.read(told, 1), act(), os.read(told, 1)))).start()
    return thread.native_id, tell


def spawn():
    """With no lock of Python's held."""
    return ctypes.CDLL(None).system(b"true")


def stop_thread_at(number, server, thread, tell):
    tracing.seize(thread)
    os.write(os.open(f"/proc/{server.p.pid}/fd/{tell}", os.O_WRONLY), b"!")
    tracing.run_to_call(thread, lambda call, *rest: call == number)


def server_and_client():
    """The server also gets a thread that is ready to fork."""
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    return server, client, server("from scenarios import orphans; c.set_inheritable(True)\norphans.do_when_told(lambda: os.fork() or os._exit(0))")


def stop_child_of(server):
    return tracing.stop_vfork_child(server.p.pid, lambda: server.tell("orphans.spawn()"), lambda *call: True)


def child_hangs(server, client, forker, child, end_threads, await_end=None):
    handle = os.pidfd_open(child)
    stop_thread_at(CLONE, server, *forker)
    CONTROL and tracing.run_to_call(forker[0], lambda call, *rest: call == 0)
    end_threads()
    tracing.wait_for(forker[0]), (await_end or server.p.wait)()
    tracing.let_go(child)
    print("the client read", end := client("background(lambda: c.recv(1))(10)"))
    if end == "BLOCKED":
        signal.pidfd_send_signal(handle, signal.SIGKILL)
    return end != "EOF"
