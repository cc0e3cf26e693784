"""service.py PORT [ADDRESS]: a lightly loaded event loop that echoes, or with an address asks.

With BLOCKING in its environment it is a busy blocking thread instead.
Between two turns it evaluates each line of its input, and prints the result. The blocking thread does so at
each turn until that is not False.
"""

import json
import os
import select
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from policies import choose_slice, policy_of  # noqa: E402, F401


def own_view():
    return sorted(os.sched_getaffinity(0)), os.sched_getscheduler(0)


def own_policy():
    return json.dumps(policy_of(0))


def childs_view():
    code = "import os; print((sorted(os.sched_getaffinity(0)), os.sched_getscheduler(0)))"
    return subprocess.check_output([sys.executable, "-c", code], env={}, text=True).strip()


def cores_of(thread):
    """From /proc, so that no call can have changed them."""
    with open(f"/proc/{thread}/status", "rb", buffering=0) as status:
        return status.read().partition(b"Cpus_allowed_list:")[2].split()[0].decode()


def new_threads_view():
    done = threading.Event()
    thread = threading.Thread(target=done.wait)
    thread.start()
    cores = cores_of(thread.native_id)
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


def answer_from_new_threads(count):
    def answer():
        peer.send(peer.recv(1))
        watched.poll()

    for _ in range(count):
        thread = threading.Thread(target=answer)
        thread.start()
        thread.join()


def go_on_without_rings():
    peer.close()
    listener = socket.create_server(("127.0.0.1", 0))
    near, far = socket.create_connection(listener.getsockname()), listener.accept()[0]
    while near.send(b"x") and far.recv(1):
        time.sleep(0.002)


def only_core():
    return (cores := cores_of("self")).isdigit() and cores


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
    line = ""
    while byte := peer.recv(1):
        line = line or sys.stdin.readline()
        if line and (result := eval(line)) is not False:
            print(result, flush=True)
            line = ""
        time.sleep(30e-6)  # so that its peer has gone to sleep, even if that had lost its core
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
