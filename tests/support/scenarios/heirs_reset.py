"""While no agent runs, a reader exits on unread ring bytes, and their writer is killed. The reader's child begins a
`splice`, and the writer's child then resets the connection."""

import os
import signal
import time
from pathlib import Path

import tracing
from rig.commands import until
from rig.lab import status
from rig.pair import End, connect, need_ring_bytes

CONNECT, NO_ADDRESS_SIZE, SPLICE = 42, 16, "275 "
SPLICER = """import errno, json, os
try:
    print(os.splice(0, os.pipe()[1], 100))
except OSError as error:
    print(json.dumps(errno.errorcode[error.errno]))
"""


def result_of_splice(is_outside_nearwire):
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    agent = status()
    os.kill(agent["pid"], signal.SIGSTOP), os.kill(agent["worker_pid"], signal.SIGSTOP)
    # The worker first, since it dies with its supervisor.
    os.kill(agent["worker_pid"], signal.SIGKILL), os.kill(agent["pid"], signal.SIGKILL)
    writer("c.send(bytes(100))")
    need_ring_bytes(reader)
    splicer = reader("os.fork() and os._exit(0)\nos.getpid()")
    heir = writer("os.fork() and os.kill(os.getpid(), signal.SIGKILL)\nos.getpid()")
    reader.p.wait(), writer.p.wait()
    if is_outside_nearwire:
        reader.tell(f"os.dup2(c.fileno(), 0), os.execve(sys.executable, ['python3', '-c', {SPLICER!r}], {{}})")
    else:
        reader.tell("os.splice(c.fileno(), os.pipe()[1], 100)")
    until(lambda: Path(f"/proc/{splicer}/syscall").read_text().startswith(SPLICE), 20, "the splice")
    tracing.seize(heir)
    writer.tell("c.send(b'x')")
    # The splice has time to meet whatever the child sends ahead of its reset.
    tracing.run_to_call(heir, lambda call, *words: call == CONNECT and words[2] == NO_ADDRESS_SIZE)
    time.sleep(0.2)
    tracing.let_go(heir)
    print("expected: ECONNRESET\ncame:    ", came := reader.hear())
    return came
