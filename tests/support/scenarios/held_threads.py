"""Holds one thread of a `rig.pair` program at a chosen point. A script that uses `Held` imports `on_cue` for its programs."""

import ctypes
import os
import socket
import struct
import threading

import tracing
from rig.commands import until
from rig.pair import outcome

PIDFD_GETFD = 438
ABORTIVE = struct.pack("ii", 1, 0)


def on_cue(call):
    """In a program: a thread that makes the call once `cue` is set. `result` waits for its outcome."""
    cue, came = threading.Event(), []
    thread = threading.Thread(target=lambda: (cue.wait(), came.append(outcome(call))), daemon=True)
    thread.cue, thread.result = cue, lambda seconds=15: (thread.join(seconds), came[0] if came else "BLOCKED")[1]
    thread.start()
    return thread


class Held:
    """A thread that is to evaluate `code`."""

    def __init__(self, end, code):
        self.end, self.name = end, f"held_{id(self)}"
        self.thread = end(f"{self.name} = on_cue(lambda: {code})\n{self.name}.native_id")

    def run_to(self, is_wanted):
        """Stops it as it enters that system call, where it must not have Python's global lock."""
        tracing.seize(self.thread)
        self.end.tell(f"{self.name}.cue.set()")
        tracing.run_to_call(self.thread, is_wanted)
        self.end.hear()

    def finish_system_call(self):
        tracing.run_to_call(self.thread, lambda *_: True)

    def result(self):
        tracing.let_go(self.thread)
        return self.end(f"{self.name}.result()")


def stall_a_write(end):
    """From now on, a thread is copying to the ring of `c` from a page that never comes."""
    end("page, pager = slow_page()\nbackground(lambda: c.send(page))\nos.read(pager, 32)")


def kernels_option(end, level, name, size):
    """Of `c`, which the program itself would not be shown."""
    process = os.pidfd_open(end.p.pid)
    with socket.socket(fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, process, end("c.fileno()"), 0)) as borrowed:
        os.close(process)
        return borrowed.getsockopt(level, name, size)


def await_reset_on_close(end):
    until(lambda: kernels_option(end, socket.SOL_SOCKET, socket.SO_LINGER, 8) == ABORTIVE, 30, "the held options")
