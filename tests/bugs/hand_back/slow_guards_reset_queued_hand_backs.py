#!/usr/bin/python3
# Status: fixed
"""Each hand-back closes a netfilter socket, which holds up its VM's other hand-backs for a grace period. On a busy
machine, those at the end of a long queue then wait until their connections are reset.

The script counts those sockets, and judges no time. Many programs execute `cat` outside Nearwire at once, and strace
slows each hand-back, so that they queue. The control starts only a few.
"""

import os
import subprocess
import tempfile

from rig.commands import until
from rig.lab import status
from rig.pair import CONTROL, End, nw, run
from rig.verdict import need

COUNT = 8 if CONTROL else 48
MOST_SOCKETS = 36


def start_workers(listener, count):
    go, goes = os.pipe()
    for _ in range(count):
        if os.fork() == 0:
            c = listener.accept()[0]
            while (byte := c.recv(1)) == b"x":
                c.send(byte)
            os.read(go, 1), os.dup2(c.fileno(), 0), os.dup2(0, 1)
            os.execve("/bin/cat", ["cat"], {})
    return goes


def main():
    client, server = End("vm0"), End("vm1")
    goes = server(f"start_workers(socket.create_server(('', 7000), backlog={COUNT}), {COUNT})")
    client(f"all = [socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, 7000)) for _ in range({COUNT})]\n0")
    chat = "for _ in range(20): [c.send(b'x') for c in all], [c.recv(1) for c in all]\n0"
    until(lambda: client(chat) or nw("ss", "vm0").count(" shm ") == COUNT, 60, "rings")
    client(chat), client("for c in all: c.send(b'.the job')\n0")
    with tempfile.NamedTemporaryFile("r") as calls:
        words = ["strace", "-f", f"-o{calls.name}", "-etrace=socket,pread64", "-einject=pread64:delay_enter=50ms"]
        tracer = subprocess.Popen([*words, f"-p{status()['worker_pid']}"], stderr=subprocess.PIPE, text=True)
        need("attached" in tracer.stderr.readline(), "strace does not attach")
        server(f"os.write({goes}, bytes({COUNT}))")
        client("[outcome(lambda: c.recv(99)) for c in all]")
        tracer.terminate(), tracer.wait()
        trace = calls.read()
    begun, opened = trace.count('"the job"'), trace.count("NETLINK_NETFILTER")
    print(f"{begun} hand-backs opened {opened} netfilter sockets")
    need(begun, "no hand-back was made")
    return opened > MOST_SOCKETS


run(main)
