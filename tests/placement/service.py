"""service.py PORT [ADDRESS]: a lightly loaded event loop that echoes, or with an address asks.

With BLOCKING in its environment it is a busy blocking thread instead.
Between two turns it evaluates each line of its input, and prints the result.
"""

import os
import select
import socket
import subprocess
import sys
import threading
import time


def own_view():
    return sorted(os.sched_getaffinity(0)), os.sched_getscheduler(0)


def childs_view():
    code = "import os; print((sorted(os.sched_getaffinity(0)), os.sched_getscheduler(0)))"
    return subprocess.check_output([sys.executable, "-c", code], env={}, text=True).strip()


def new_threads_view():
    """From /proc, so that no call of the thread's own can have changed it."""
    done = threading.Event()
    thread = threading.Thread(target=done.wait)
    thread.start()
    with open(f"/proc/self/task/{thread.native_id}/status") as status:
        [cores] = [line.split()[1] for line in status if line.startswith("Cpus_allowed_list")]
    done.set()
    return cores


def pin_a_thread_to_each_core():
    """Returns their ids, in the order of the cores."""
    ids = []
    for core in sorted(os.sched_getaffinity(0)):
        thread = threading.Thread(target=threading.Event().wait, daemon=True)
        thread.start()
        os.sched_setaffinity(thread.native_id, {core})
        ids.append(thread.native_id)
    return ids


def compute_for_ever():
    while True:
        pass


port, *address = sys.argv[1:]
if address:
    peer = socket.create_connection((address[0], int(port)))
    peer.send(b"x")
else:
    peer = socket.create_server(("", int(port))).accept()[0]
if "BLOCKING" in os.environ:
    os.set_blocking(sys.stdin.fileno(), False)
    while byte := peer.recv(1):
        if line := sys.stdin.readline():
            print(eval(line), flush=True)
        done_at = time.perf_counter() + 80e-6  # too long for its peer to spin
        while time.perf_counter() < done_at:
            pass
        peer.send(byte)
watched = select.epoll()
watched.register(peer, select.EPOLLIN)
watched.register(sys.stdin, select.EPOLLIN)
while True:
    for ready, _ in watched.poll():
        if ready == peer.fileno():
            time.sleep(0.002 if address else 0)
            peer.send(peer.recv(1))
        else:
            print(eval(input()), flush=True)
