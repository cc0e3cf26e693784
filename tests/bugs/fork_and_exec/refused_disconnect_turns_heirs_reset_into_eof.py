#!/usr/bin/python3
# Status: fixed
"""A writer forks and is killed with words in its ring, while no agent runs. Its child must reset the
connection. The kernel refuses to disconnect a socket that has its TLS layer, so a FIN went out in place of the reset, and
the reader's child read a clean end and no words. It must get the words or an error.

strace stands in for the layer. In `control` the disconnect works.
"""

import os
import signal
import subprocess

from rig.commands import spawn
from rig.lab import status
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

CHILD = """source, sink = os.pipe()
os.fork() or (os.write(sink, json.dumps(outcome(lambda: c.recv(99))).encode()), os._exit(0))
json.loads(os.read(source, 99))"""


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    agent = status()
    os.kill(agent["pid"], signal.SIGSTOP), os.kill(agent["worker_pid"], signal.SIGSTOP)
    os.kill(agent["worker_pid"], signal.SIGKILL), os.kill(agent["pid"], signal.SIGKILL)
    writer("c.send(b'some words')"), need_ring_bytes(reader)
    socket = f"socket:[{writer('os.fstat(c.fileno()).st_ino')}]"
    heir = writer("os.fork() and os.kill(os.getpid(), signal.SIGKILL)\nos.getpid()")
    writer.p.wait()
    faults = ["-einject=connect:error=EOPNOTSUPP"] * (not CONTROL)
    tracer = spawn("strace", "-o/dev/null", "-P", socket, *faults, f"-p{heir}", stderr=subprocess.STDOUT)
    need("attached" in str(tracer.stdout.readline()), "cannot trace the child")
    writer.tell("c.send(b', and more')")
    need(not writer.is_silent(120), "the child's write does not return")
    sent, came = writer.hear(), reader(CHILD)
    print(f"the child's write gave {sent}, and the reader's child got {came}")
    return came not in (len("some words"), "ECONNRESET")


run(main)
