"""A server's answer is in its ring when the kernel has no memory for it. A script imports `ANSWER` and `read_answer` for its programs.

strace stands in for the shortage: it refuses the recall's sends for a while, but for the first. The agent is frozen. In `control` nothing is refused.
"""

import subprocess
import tempfile
from pathlib import Path

from rig.commands import spawn
from rig.lab import lab
from rig.pair import CONTROL, End, connect, outcome
from rig.verdict import NotSetUp, need
from scenarios.long_replies import grow_rings, sent_by_tcp

# A recall's send takes 128 records at most, so the first leaves some. It has more than the client's window takes.
PIECES, PIECE = 200, 2000
ANSWER = bytes(index % 251 for index in range(PIECES * PIECE))
REFUSALS = 10000  # They outlast 5 s of naps, however slow the tracer is.
WHOLE = [True, len(ANSWER), "EOF"]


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


def end_without_room(ending):
    """Returns whether the server went on trying, and what the client then read."""
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)")
    freeze_with_answer_in_ring(client, server)
    calls = tempfile.NamedTemporaryFile()
    words = ["strace", f"-o{calls.name}", "-etrace=sendmsg", "-P", f"socket:[{server('os.fstat(c.fileno()).st_ino')}]", f"-p{server.p.pid}"]
    refusals = [f"-einject=sendmsg:error=EAGAIN:when=2..{REFUSALS}"] * (not CONTROL)
    tracer = spawn("timeout", "400", *words, *refusals, stderr=subprocess.STDOUT)
    need("attached" in str(tracer.stdout.readline()), "cannot trace the writer")
    server.tell(ending)
    # A send that strace is refusing as it lets go would fail with ENOSYS.
    need(not server.is_silent(300), "the call has not returned")
    tracer.terminate(), tracer.wait()
    print(f"after {ending}, the answer's wholeness, size and end are", came := client("read_answer(c)"))
    lab("resume", "host0")
    return Path(calls.name).read_bytes().count(b"INJECTED") > 100, came
