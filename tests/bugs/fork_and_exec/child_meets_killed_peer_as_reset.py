#!/usr/bin/python3
# Status: fixed
"""A server is killed, and another holder of its client's socket writes. On TCP only the second write fails.

That holder is a child that was forked before the kill, one forked after it, or a program that it starts.
In `control` the server closes the connection first.
"""

import json
import os
import select
import subprocess
import sys

from rig.commands import until
from rig.pair import CONTROL, End, connect, outcome, run


def two_writes(c):
    poll = select.poll()
    poll.register(c, 0)
    has_hung_up, first = bool(poll.poll(0)), outcome(lambda: c.send(b"x"))
    poll.poll(20_000)
    return [has_hung_up, first, outcome(lambda: c.send(b"x")) == 1]


def fork(c):
    (go, release), (source, sink) = os.pipe(), os.pipe()
    if os.fork() == 0:
        os.read(go, 1), os.write(sink, json.dumps(two_writes(c)).encode()), os._exit(0)
    return [release, source]


def childs_answer(release, source):
    os.write(release, b"x")
    return json.loads(os.read(source, 99))


def programs_status(c):
    return subprocess.run([sys.executable, "-c", "import os; os.write(1, b'x')"], stdout=c).returncode


def is_right(holder):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    pipes = client("fork(c)") if holder == "earlier child" else None
    CONTROL and server("c.close()")
    server.kill()
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connection's end")
    call = "programs_status(c)" if holder == "program" else f"childs_answer(*{pipes or 'fork(c)'})"
    print(holder, "gives", came := client(call))
    client.kill()
    return came == (0 if holder == "program" else [False, 1, False])


def main():
    return not all([is_right(holder) for holder in ("earlier child", "later child", "program")])


run(main)
