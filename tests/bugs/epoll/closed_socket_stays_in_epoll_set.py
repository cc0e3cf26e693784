#!/usr/bin/python3
# Status: fixed
"""epoll reports a socket that the program has closed, because the agent has borrowed it just then.

A client has 200 connections in an epoll set, and has never forked or duplicated one. Its last bytes are unread in their
rings. Its VM begins to migrate, so the agent borrows each socket for a recall. strace holds the agent in such a loan.
The client closes every connection, the server closes its ends, and the client's empty set reports an event.

`control` lets the agent go on before the closes.
"""

import glob
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from rig.pair import CONTROL, NW, End, NotSetUp, nw, run

COUNT = 200


def links_of(pid):
    links = set()
    for name in glob.glob(f"/proc/{pid}/task/*/fd/*"):
        try:
            links.add(os.readlink(name))
        except OSError:
            pass
    return links


def stop(pid):
    os.kill(pid, signal.SIGSTOP)
    while True:
        try:
            if all(path.read_text().rpartition(") ")[2][0] == "T" for path in Path(f"/proc/{pid}/task").glob("*/stat")):
                return
        except OSError:
            pass


def lengthen_loans(worker):
    options = ["-o", "/dev/null", "-e", "trace=pidfd_getfd", "-e", "inject=pidfd_getfd:delay_exit=20000"]
    tracer = subprocess.Popen(["strace", "-f", *options, "-p", str(worker)], stderr=subprocess.PIPE, text=True)
    if "attached" not in (said := tracer.stderr.readline()):
        raise NotSetUp(said)
    return tracer


def let_go(tracer):
    tracer.kill()
    tracer.wait()


def stop_in_loan(tracer, worker, sockets, migration):
    """With its tracer stopped, the worker makes no further system call."""
    while migration.poll() is None:
        stop(tracer.pid)
        time.sleep(0.01)
        if links_of(worker) & sockets:
            return True
        os.kill(tracer.pid, signal.SIGCONT)
        time.sleep(0.01)
    return False


def main():
    client, server = End("vm0"), End("vm1")
    port = server("l = socket.create_server(('', 0), backlog=512)\nl.getsockname()[1]")
    server.tell(f"every = [l.accept()[0] for _ in range({COUNT})]\n0")
    client(f"every = [socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, {port})) for _ in range({COUNT})]\n0")
    server.hear()
    client("loop = select.epoll()\nfor c in every: loop.register(c, select.EPOLLIN)\n0")
    sockets = set(client("[f'socket:[{os.fstat(c.fileno()).st_ino}]' for c in every]"))
    for _ in range(12):
        server.tell("for _ in range(30):\n for c in every: c.send(c.recv(1))\n0")
        client("for _ in range(30):\n for c in every: c.send(b'x')\n for c in every: c.recv(1)\n time.sleep(.005)\n0")
        server.hear()
        client("for c in every: c.send(b'u')\n0")
        worker = json.loads(nw("status", "--json"))["hosts"][0]["worker_pid"]
        supervisor = int(Path(f"/proc/{worker}/stat").read_text().rpartition(") ")[2].split()[1])
        stop(supervisor)  # or it would replace the worker
        tracer = lengthen_loans(worker)
        migration = subprocess.Popen([NW, "lab", "migrate", "vm0", "host1"])
        if stop_in_loan(tracer, worker, sockets, migration):
            break
        let_go(tracer)
        os.kill(supervisor, signal.SIGCONT)
        nw("lab", "migrate", "vm0", "host0")
        server("for c in every: c.recv(1)\n0")
    else:
        raise NotSetUp("the agent was never seen with a socket")
    if CONTROL:
        let_go(tracer)
        migration.wait()
    client("for c in every: c.close()\n0")
    server("for c in every: c.close()\n0")
    events = client("loop.poll(.2)")
    let_go(tracer)
    migration.wait()
    os.kill(supervisor, signal.SIGCONT)
    print("after every socket was closed, epoll reported", events)
    return events != []


run(main)
