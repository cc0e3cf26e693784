"""strace holds a hand-back just after its last look for a socket map, before it refills the queues. Both sockets
then enter a map that gives each one's sends to the other. In the control they stay out of it."""

import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path

import harness
from rig.pair import CONTROL, End, connect, need_ring_bytes, nw
from rig.verdict import need

sys.path.append(str(Path(harness.__file__).parents[1] / "rerouting"))
from foreign_map import ForeignMap  # noqa: E402


class Holder:
    """Answers for a program that is inside a call."""

    def __init__(self, end):
        self.pid = end.p.pid
        self.answers = {line: end(line) for line in ("c.fileno()", "c.getsockname()[1], c.getpeername()[1]")}

    def __call__(self, line):
        return self.answers[line]


def await_output(tracer, text):
    said = b""
    while text not in said:
        need(more := tracer.stderr.read(999), f"strace ended with {said!r}")
        said += more
    return said


@contextlib.contextmanager
def held_hand_back(server):
    name = os.readlink(f"/proc/{server.p.pid}/fd/{server('c.fileno()')}")
    worker = next(each["worker_pid"] for each in json.loads(nw("status", "--json"))["hosts"] if each["host"] == "host0")
    hold = "-einject=recvmsg:delay_exit=600s:when=3"
    words = ["strace", "-f", "-P", name, "-etrace=connect,recvmsg", hold, f"-p{worker}"]
    tracer = subprocess.Popen(words, stderr=subprocess.PIPE, bufsize=0)
    try:
        await_output(tracer, b"attached")
        server.tell("subprocess.run(['/usr/bin/head', '-c7'], stdin=c, capture_output=True, env={}).returncode")
        need(b"connect(" in await_output(tracer, b"DELAYED"), "that was not the look after the connect")
        yield
    finally:
        tracer.kill(), tracer.wait()
    server.hear()


def does_client_read_its_request(size, flags=0):
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    holders = Holder(server), Holder(client)
    client("c.send(b'request')"), need_ring_bytes(server), client(f"c.send(bytes({size} - 7), {flags})")
    foreign = ForeignMap("redirect")
    with held_hand_back(server):
        for holder in holders * (not CONTROL):
            foreign.add(holder)
    print("the client read:", came := client("c.recv(7, socket.MSG_DONTWAIT).decode()"))
    return came == "request"
