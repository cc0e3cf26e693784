#!/usr/bin/python3
# Status: fixed
"""Many programs execute `cat` outside Nearwire at once, each with ring bytes unread. strace slows the agent's sends, so
that the recalls queue. Those at the end of the queue must get their bytes too. The control starts only a few.
"""

import os
import subprocess
import tempfile

from rig.commands import until
from rig.lab import status
from rig.pair import CONTROL, End, nw, run
from rig.verdict import need

COUNT = 8 if CONTROL else 48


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
    client(chat)
    with tempfile.NamedTemporaryFile("r") as calls:
        words = ["strace", "-f", f"-o{calls.name}", "-etrace=sendmsg", "-einject=sendmsg:delay_enter=50ms"]
        tracer = subprocess.Popen([*words, f"-p{status()['worker_pid']}"], stderr=subprocess.PIPE, text=True)
        need("attached" in tracer.stderr.readline(), "strace does not attach")
        client("for c in all: c.send(b'.the job')\n0")
        server(f"os.write({goes}, bytes({COUNT}))")
        until(lambda: "the job" in open(calls.name).read(), 20)
        came = client("[outcome(lambda: c.recv(7, socket.MSG_WAITALL).decode()) for c in all]")
        tracer.terminate(), tracer.wait()
        trace = calls.read()
    print(f"the agent made {trace.count('the job')} recalls, and the answers were {set(came)}")
    need("the job" in trace, "the agent recalled nothing")
    return set(came) != {"the job"}


run(main)
