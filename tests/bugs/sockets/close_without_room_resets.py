#!/usr/bin/python3
# Status: fixed
"""A server's answer is in its ring when the kernel has no memory for it, and its client reads only after the server has ended.
A close or an exit waited 5 s and then reset the connection. The client must read the whole answer and a clean end.
A shutdown, or a close beside a forked child, may wait for the client as the write would have on TCP, and must not give up.

strace stands in for the shortage: it refuses the recall's sends, but for the first. The agent is frozen. In `control` nothing is refused.
"""

import subprocess
import tempfile
from pathlib import Path

from rig.commands import spawn, until
from rig.lab import lab
from rig.pair import CONTROL, End, connect, outcome, run
from rig.verdict import NotSetUp, need
from scenarios.long_replies import grow_rings, sent_by_tcp

# A recall's send takes 128 records at most, so the first leaves some. It has more than the client's window takes.
PIECES, PIECE = 200, 2000
ANSWER = bytes(index % 251 for index in range(PIECES * PIECE))
REFUSALS = 4400  # More than 5 s of naps have, however slow the tracer is.
AT_ONCE = ["c.close()", "c.setblocking(False), c.close()", "os._exit(0)"]
WAITING = ["c.shutdown(socket.SHUT_WR)", "os.waitpid(os.fork() or os._exit(0), 0), c.close()"]


def read_answer(c):
    came = bytearray()
    while (end := outcome(lambda: came.extend(piece := c.recv(65536)) or piece)) and isinstance(end, int):
        pass
    return [came == ANSWER, len(came), end]


def freeze_with_answer_in_ring(client, server):
    for _ in range(20):
        grow_rings(client, server, 2 * len(ANSWER))
        lab("pause", "host0")
        before = sent_by_tcp(server)
        server(f"for at in range(0, len(ANSWER), {PIECE}): c.sendall(ANSWER[at : at + {PIECE}])\n0")
        if sent_by_tcp(server) == before:
            return
        lab("resume", "host0")
        client("c.recv(len(ANSWER), socket.MSG_WAITALL)")
    raise NotSetUp("no answer lay whole in the ring")


def is_wrong(ending):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)")
    freeze_with_answer_in_ring(client, server)
    calls = tempfile.NamedTemporaryFile()
    words = ["strace", f"-o{calls.name}", "-etrace=sendmsg", "-P", f"socket:[{server('os.fstat(c.fileno()).st_ino')}]", f"-p{server.p.pid}"]
    tracer = spawn("timeout", "200", *words, *["-einject=sendmsg:error=EAGAIN:when=2+"] * (not CONTROL), stderr=subprocess.STDOUT)
    need("attached" in str(tracer.stdout.readline()), "cannot trace the writer")
    server.tell(ending)
    has_waited = server.is_silent(6 if ending in WAITING else 30)
    until(lambda: not server.is_silent(0.2) or Path(calls.name).read_bytes().count(b"INJECTED") > REFUSALS, 90, "the refusals")
    tracer.terminate(), tracer.wait()
    print(f"after {ending}, the answer's wholeness, size and end are", came := client("read_answer(c)"))
    lab("resume", "host0")
    return came != [True, len(ANSWER), "EOF"] or (has_waited and ending in AT_ONCE)


run(lambda: any([is_wrong(ending) for ending in AT_ONCE + WAITING]))
