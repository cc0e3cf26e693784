#!/usr/bin/python3
# Status: fixed
"""The agent sends a probe by taking a socket out of repair mode. A tracer holds that call up while the socket is passed on
unread ring bytes. It lets it go in the middle of the hand-back, or after a second. `control` lets it go at once.
"""

import json
import os
import signal
import threading
import time
from pathlib import Path

import tracing
from rig.pair import CONTROL, End, NotSetUp, need_ring_bytes, nw, run, warm

SET_OPTION, TCP, REPAIR, QUEUE_SEQUENCE = 54, 6, 19, 21
MARK_CALLS, FOLLOW_THREADS, OWN_CHILDREN = 1, 8, 0x20000000
PASS_AND_READ = """mine, theirs = socket.socketpair()
socket.send_fds(mine, [b'x'], [c.fileno()])
c = socket.socket(fileno=socket.recv_fds(theirs, 1, 1)[1][0])
c.settimeout(10)
c.recv(6).decode()"""


class Tracer(threading.Thread):
    """Of all the worker's threads. They are free again when it ends."""

    def __init__(self, worker):
        super().__init__(daemon=True)
        self.worker, self.is_attached, self.has_probe, self.gives_up_at = worker, threading.Event(), threading.Event(), None

    def await_option(self, option):
        """Returns a thread that is stopped as it sets that, or None."""
        while self.gives_up_at is None or time.monotonic() < self.gives_up_at:
            thread, status = os.waitpid(-1, tracing.ANY_CHILD | OWN_CHILDREN)
            if not os.WIFSTOPPED(status):
                continue
            call = Path(f"/proc/{thread}/syscall").read_text().split()
            if call[0] == str(SET_OPTION) and call[2:4] == [hex(TCP), hex(option)]:
                return thread
            number = os.WSTOPSIG(status) & 0x7F
            tracing.ptrace(tracing.TO_CALL, thread, 0, 0 if number == signal.SIGTRAP else number)

    def run(self):
        for thread in map(int, os.listdir(f"/proc/{self.worker}/task")):
            tracing.ptrace(tracing.SEIZE, thread, 0, MARK_CALLS | FOLLOW_THREADS)
            tracing.ptrace(tracing.INTERRUPT, thread, 0, 0)
        self.is_attached.set()
        prober = self.await_option(REPAIR)
        self.has_probe.set()
        if not CONTROL:
            self.await_option(QUEUE_SEQUENCE)
        tracing.run_to_call(prober, lambda *call: True)


def main():
    client, server = End("vm0"), End("vm1")
    port = server("l = socket.create_server(('', 0))\nl.getsockname()[1]")
    client(f"c = socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, {port}))\n0"), server("c = l.accept()[0]\n0")
    (tracer := Tracer(json.loads(nw("status", "--json"))["hosts"][0]["worker_pid"])).start()
    tracer.is_attached.wait()
    client.tell("time.sleep(.02)\nfor _ in range(2000): c.recv(1)\n0")
    server("for _ in range(2000): c.send(b'x'); time.sleep(.0005)\n0"), client.hear()
    nw("lab", "exec", "--plain", "vm0", "--", "nft", "add table ip changed")
    if not tracer.has_probe.wait(5):
        raise NotSetUp("the agent sent no probe")
    server("c.send(b'unread')"), need_ring_bytes(client)
    tracer.gives_up_at = time.monotonic() + 1
    print("the passed socket gave", came := client(PASS_AND_READ))
    if came == "unread":
        warm(client, server, 3)
    return came != "unread"


run(main, eager=True)
